package dev.pulsecache.grpcshop;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.grpc.ProtobufCodec;
import dev.pulsecache.grpc.PulseGrpc;
import io.grpc.stub.StreamObserver;

/** Keeps prices in the built-in store. */
final class CatalogService extends CatalogGrpc.CatalogImplBase {
  private static final Amount INITIAL_PRICE = Amount.newBuilder().setCents(100).build();
  private static final Table<Amount> PRICES =
      Table.of("prices", byte[].class, ProtobufCodec.of(Amount.parser()));

  private final PulseGrpc pulse;

  CatalogService(PulseGrpc pulse) {
    this.pulse = pulse;
  }

  @Override
  public void getPrice(Product product, StreamObserver<Amount> observer) {
    Key<Amount> key = PRICES.getKey(product.getId());
    observer.onNext(pulse.getReadContext().getStore().get(key).orElse(INITIAL_PRICE));
    observer.onCompleted();
  }

  @Override
  public void raisePrice(Product product, StreamObserver<Amount> observer) {
    StoreWriter store = pulse.createWriteContext().getStore();
    Key<Amount> key = PRICES.getKey(product.getId());
    Amount current;
    Amount raised;
    do {
      current = store.get(key).orElse(null);
      int cents = (current == null ? INITIAL_PRICE : current).getCents();
      raised = Amount.newBuilder().setCents(cents + 1).build();
    } while (!store.compareAndSet(key, current, raised));
    observer.onNext(raised);
    observer.onCompleted();
  }
}
