package dev.pulsecache.grpcshop;

import com.google.protobuf.ByteString;
import dev.pulsecache.grpc.PulseGrpc;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.ServerBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * Compares one plain call with a miss and a hit, between the instances {@code offers-0} and {@code
 * catalog-0} of a cluster file. Both run in this JVM, so the CPU time covers caller and callee.
 */
public final class CallBenchmark {
  private static final Duration DURATION = Duration.ofSeconds(3);

  /** The first rounds warm up. */
  private static final int ROUND_COUNT = 5;

  /** Returns 1 MiB for a negative id, and otherwise 100 bytes. */
  private static final class ImageService extends ImagesGrpc.ImagesImplBase {
    private static final Image SMALL = createImage(100);
    private static final Image LARGE = createImage(1 << 20);

    private static Image createImage(int byteCount) {
      return Image.newBuilder().setContent(ByteString.copyFrom(new byte[byteCount])).build();
    }

    @Override
    public void getImage(Product product, StreamObserver<Image> observer) {
      observer.onNext(product.getId() < 0 ? LARGE : SMALL);
      observer.onCompleted();
    }
  }

  private CallBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path clusterFile = Path.of(arguments[0]);
    PulseGrpc caller = PulseGrpc.start(CallBenchmark.class, clusterFile, "offers-0");
    PulseGrpc callee = PulseGrpc.start(CallBenchmark.class, clusterFile, "catalog-0");
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var credentials = InsecureChannelCredentials.create();
    String plainTarget = startServer(NettyServerBuilder.forAddress(address));
    String cachingTarget =
        startServer(callee.newServerBuilder(address, InsecureServerCredentials.create()));
    ManagedChannel plain = Grpc.newChannelBuilder(plainTarget, credentials).build();
    ManagedChannel cached = caller.newChannelBuilder("catalog", cachingTarget, credentials).build();
    var nextId = new AtomicInteger(1);
    for (int sign : new int[] {1, -1}) {
      for (int round = 1; round <= ROUND_COUNT; round++) {
        for (int threadCount : new int[] {1, 8}) {
          String name =
              "%s, round %d, %d threads"
                  .formatted(sign < 0 ? "1 MiB" : "100 B", round, threadCount);
          IntSupplier newIds = () -> sign * nextId.incrementAndGet();
          System.out.println(name + ", plain: " + measureCalls(plain, threadCount, newIds));
          System.out.println(name + ", miss:  " + measureCalls(cached, threadCount, newIds));
          System.out.println(name + ", hit:   " + measureCalls(cached, threadCount, () -> sign));
        }
      }
    }
    System.exit(0);
  }

  private static ClosedLoop measureCalls(ManagedChannel channel, int threadCount, IntSupplier ids) {
    var images = ImagesGrpc.newBlockingStub(channel);
    return ClosedLoop.measureCalls(
        threadCount,
        DURATION,
        () -> ClosedLoop.getCpuTimeNs(ProcessHandle.current()),
        () -> images.getImage(Product.newBuilder().setId(ids.getAsInt()).build()));
  }

  /** Returns the server's target. */
  private static String startServer(ServerBuilder<?> builder) throws IOException {
    return "127.0.0.1:" + builder.addService(new ImageService()).build().start().getPort();
  }
}
