import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.testing.integration.TestServiceImpl;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;

/** Serves grpc-java's test service on a loopback port, and marks its responses as cacheable. */
public final class InteropServer implements ServerInterceptor {
  public static void main(String[] arguments) throws Exception {
    var service = new TestServiceImpl(Executors.newSingleThreadScheduledExecutor());
    NettyServerBuilder.forAddress(
            new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[0])))
        .maxInboundMessageSize(16 << 20)
        .addService(ServerInterceptors.intercept(service, TestServiceImpl.interceptors()))
        .intercept(new InteropServer())
        .build()
        .start()
        .awaitTermination();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void close(Status status, Metadata trailers) {
            trailers.put(Metadata.Key.of("pulse-cacheable", Metadata.ASCII_STRING_MARSHALLER), "1");
            super.close(status, trailers);
          }
        },
        headers);
  }
}
