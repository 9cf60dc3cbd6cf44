package com.acme.shop;

import static com.acme.shop.EchoInterceptor.createKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.store.StoreCluster;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Everything that a client observes of one call of GetListedProduct. */
final class Exchange extends ClientCall.Listener<Product> {
  final CompletableFuture<Status> status = new CompletableFuture<>();
  final ClientCall<ProductRequest, Product> call;
  final List<Product> products = new ArrayList<>();
  Metadata headers;
  Metadata trailers;

  Exchange(Channel channel, ProductRequest request, Metadata metadata, CallOptions options) {
    call = channel.newCall(CatalogGrpc.getGetListedProductMethod(), options);
    call.start(this, metadata);
    call.sendMessage(request);
    call.halfClose();
    call.request(2);
  }

  /** Waits for a call with {@code metadata}, which alternates between names and values. */
  static Exchange fetch(Channel channel, String id, String... metadata) {
    var exchange =
        new Exchange(
            channel,
            ScriptedCatalog.createRequest(id),
            createMetadata(metadata),
            CallOptions.DEFAULT);
    exchange.status.join();
    return exchange;
  }

  static Exchange fetchUntilHit(Channel channel, String id, String... metadata) {
    return await()
        .atMost(StoreCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(5))
        .until(
            () -> fetch(channel, id, metadata),
            exchange -> "pulse; hit".equals(exchange.getCacheStatus()));
  }

  static Metadata createMetadata(String... namesAndValues) {
    var metadata = new Metadata();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      String name = namesAndValues[index];
      String value = namesAndValues[index + 1];
      if (name.endsWith("-bin")) {
        metadata.put(Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER), value.getBytes(UTF_8));
      } else {
        metadata.put(createKey(name), value);
      }
    }
    return metadata;
  }

  String getCacheStatus() {
    return trailers.get(createKey("cache-status"));
  }

  Product getProduct() {
    if (!status.join().isOk()) {
      throw status.join().asRuntimeException();
    }
    return products.getFirst();
  }

  @Override
  public void onHeaders(Metadata received) {
    headers = received;
  }

  @Override
  public void onMessage(Product product) {
    products.add(product);
  }

  @Override
  public void onClose(Status received, Metadata receivedTrailers) {
    trailers = receivedTrailers;
    status.complete(received);
  }
}
