package dev.pulsecache.grpcshop;

import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Sends 85% reads and 15% price changes to the storefront, both for 10,000 products with a Zipf
 * exponent of 1. The arguments are its port, and the ids of the processes whose CPU time counts
 * together with that of their children.
 */
public final class ChainBenchmark {
  private static final int PRODUCT_COUNT = 10_000;
  private static final double READ_SHARE = 0.85;
  private static final int THREAD_COUNT = 32;
  private static final Duration ROUND_DURATION = Duration.ofSeconds(25);
  private static final int ROUND_COUNT = 6;

  private ChainBenchmark() {}

  public static void main(String[] arguments) {
    ManagedChannel channel =
        ManagedChannelBuilder.forAddress("127.0.0.1", Integer.parseInt(arguments[0]))
            .usePlaintext()
            .build();
    var storefront = StorefrontGrpc.newBlockingStub(channel);
    List<ProcessHandle> servers =
        Stream.of(arguments)
            .skip(1)
            .map(id -> ProcessHandle.of(Long.parseLong(id)).orElseThrow())
            .flatMap(process -> Stream.concat(Stream.of(process), process.children()))
            .toList();
    for (int round = 1; round <= ROUND_COUNT; round++) {
      ClosedLoop result =
          ClosedLoop.measureCalls(
              THREAD_COUNT,
              ROUND_DURATION,
              () -> servers.stream().mapToLong(ClosedLoop::getCpuTimeNs).sum(),
              () -> sendRequest(storefront));
      System.out.println("Round " + round + ": " + result);
    }
    channel.shutdownNow();
  }

  private static void sendRequest(StorefrontGrpc.StorefrontBlockingStub storefront) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    Product product =
        Product.newBuilder().setId((int) Math.pow(PRODUCT_COUNT, random.nextDouble())).build();
    if (random.nextDouble() < READ_SHARE) {
      storefront.getOffer(product);
    } else {
      storefront.raisePrice(product);
    }
  }
}
