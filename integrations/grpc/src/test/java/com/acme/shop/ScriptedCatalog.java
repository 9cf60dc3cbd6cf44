package com.acme.shop;

import com.google.protobuf.ByteString;
import dev.pulsecache.api.Table;
import dev.pulsecache.grpc.ProtobufCodec;
import dev.pulsecache.grpc.PulseGrpc;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.lang.reflect.Field;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** A service whose behavior the request selects: its id is {@code ACTION/ARGUMENT}. */
final class ScriptedCatalog extends CatalogGrpc.CatalogImplBase {
  static final Table<Product> PRODUCTS =
      Table.of("products", byte[].class, ProtobufCodec.of(Product.parser()));
  static final Metadata.Key<byte[]> DETAIL =
      Metadata.Key.of("detail-bin", Metadata.BINARY_BYTE_MARSHALLER);
  private static final Product TEMPLATE = Product.newBuilder().addTags("shared").build();
  private static final Product.Builder SHARED_BUILDER = Product.newBuilder();

  final AtomicInteger runCount = new AtomicInteger();

  /** The context of each call of the action "wait", which never responds. */
  final BlockingQueue<Context> waitingCalls = new LinkedBlockingQueue<>();

  /** Runs before each write. */
  volatile Runnable writeGate = () -> {};

  private final PulseGrpc pulse;
  private final CatalogGrpc.CatalogBlockingStub callee;
  private final CatalogGrpc.CatalogFutureStub futureCallee;
  private final CatalogGrpc.CatalogBlockingStub plainCallee;
  private long mutableCents;

  ScriptedCatalog(PulseGrpc pulse, Channel calleeChannel, Channel plainChannel) {
    this.pulse = pulse;
    this.callee = CatalogGrpc.newBlockingStub(calleeChannel);
    this.futureCallee = CatalogGrpc.newFutureStub(calleeChannel);
    this.plainCallee = CatalogGrpc.newBlockingStub(plainChannel);
  }

  static ProductRequest createRequest(String id) {
    return ProductRequest.newBuilder().setId(id).build();
  }

  @Override
  public void getListedProduct(ProductRequest request, StreamObserver<Product> observer) {
    getProduct(request, observer);
  }

  @Override
  public void getProduct(ProductRequest request, StreamObserver<Product> observer) {
    runCount.incrementAndGet();
    String[] parts = request.getId().split("/", 2);
    switch (parts[0]) {
      case "throw" -> throw new AssertionError("an intended failure");
      case "empty" -> observer.onCompleted();
      case "wait" -> waitingCalls.add(Context.current());
      case "partial" -> sendPartialProductWhenCancelled(observer);
      case "thread" -> Thread.startVirtualThread(() -> sendProduct(observer, TEMPLATE));
      default -> {
        try {
          sendProduct(observer, computeProduct(parts[0], parts[1], request));
        } catch (StatusRuntimeException e) {
          observer.onError(e);
        } catch (InterruptedException | ExecutionException e) {
          observer.onError(Status.fromThrowable(e).asException());
        }
      }
    }
  }

  private Product computeProduct(String action, String argument, ProductRequest request)
      throws InterruptedException, ExecutionException {
    ProductRequest next = createRequest(argument);
    return switch (action) {
      case "echo" -> TEMPLATE.toBuilder().setImage(request.toByteString()).build();
      case "large" ->
          Product.newBuilder()
              .setImage(ByteString.copyFrom(new byte[Integer.parseInt(argument)]))
              .build();
      case "status" -> throw createFailure(Integer.parseInt(argument));
      case "user" -> Product.newBuilder().setId(EchoInterceptor.USER.get()).build();
      case "row" ->
          pulse
              .getReadContext()
              .getStore()
              .get(PRODUCTS.getKey(argument))
              .orElseThrow(Status.NOT_FOUND::asRuntimeException);
      case "fields" -> readAllFieldTypes(argument);
      case "call" -> callee.withDeadlineAfter(1, TimeUnit.MINUTES).getProduct(next);
      case "listed" -> callee.getListedProduct(next);
      case "future" -> futureCallee.getProduct(next).get();
      case "fallback" -> callWithFallback(next, 60_000);
      case "timeout" -> callWithFallback(next, 50);
      case "write" -> callee.putProduct(Product.newBuilder().setId(argument).build());
      case "plain" -> plainCallee.getProduct(next);
      case "clock" -> Product.newBuilder().setCents(System.nanoTime()).build();
      case "field" -> Product.newBuilder().setCents(mutableCents++).build();
      case "builder" -> SHARED_BUILDER.build();
      case "cancellation" ->
          Product.newBuilder().setId("" + Context.current().isCancelled()).build();
      case "deadline" -> Product.newBuilder().setId("" + Context.current().getDeadline()).build();
      default -> throw Status.INVALID_ARGUMENT.asRuntimeException();
    };
  }

  /**
   * Responds after {@code isCancelled()} has become true, and before the call's own listener runs.
   * A method that polls does that by chance. A listener of the cancellable ancestor runs first.
   */
  private static void sendPartialProductWhenCancelled(StreamObserver<Product> observer) {
    var cancellation = new CompletableFuture<Boolean>();
    var response = new CompletableFuture<Boolean>();
    getCancellableAncestor()
        .addListener(
            _ -> {
              cancellation.complete(true);
              var _ = response.completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
            },
            Runnable::run);
    var _ = cancellation.join();
    sendProduct(observer, Product.newBuilder().setId("partial").build());
    response.complete(true);
  }

  private static Context getCancellableAncestor() {
    try {
      Field field = Context.class.getDeclaredField("cancellableAncestor");
      field.setAccessible(true);
      return (Context) field.get(Context.current());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Context has no field cancellableAncestor", e);
    }
  }

  private static Product readAllFieldTypes(String id) {
    Product product =
        Product.newBuilder()
            .putLabels("id", id)
            .putVariants("template", TEMPLATE)
            .setCategory(Product.Category.FOOD)
            .setCountry("NZ")
            .build();
    String origin =
        switch (product.getOriginCase()) {
          case COUNTRY -> product.getCountry();
          case FACTORY_ID, ORIGIN_NOT_SET -> "";
        };
    return product.toBuilder()
        .setId(product.getLabelsMap().get("id") + origin + product.getCategory().getNumber())
        .addAllTags(product.getVariantsOrThrow("template").getTagsList())
        .setCents(product.equals(Product.getDefaultInstance()) ? 0 : product.toByteArray().length)
        .build();
  }

  private static StatusRuntimeException createFailure(int code) {
    var trailers = new Metadata();
    trailers.put(DETAIL, new byte[] {0, -1, '\r', '\n'});
    return Status.fromCodeValue(code)
        .withDescription(" 100% + \t\r\n\u263a \ud83d\ude08 ")
        .asRuntimeException(trailers);
  }

  private Product callWithFallback(ProductRequest request, long timeoutMs) {
    try {
      return callee.withDeadlineAfter(timeoutMs, TimeUnit.MILLISECONDS).getProduct(request);
    } catch (StatusRuntimeException e) {
      return Product.newBuilder().setId("fallback for " + e.getStatus().getCode()).build();
    }
  }

  @Override
  public void putProduct(Product product, StreamObserver<Product> observer) {
    writeGate.run();
    pulse.createWriteContext().getStore().put(PRODUCTS.getKey(product.getId()), product);
    sendProduct(observer, product);
  }

  @Override
  public StreamObserver<Product> echoProducts(StreamObserver<Product> observer) {
    waitingCalls.add(Context.current());
    return observer;
  }

  private static void sendProduct(StreamObserver<Product> observer, Product product) {
    observer.onNext(product);
    observer.onCompleted();
  }
}
