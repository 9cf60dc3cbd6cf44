import module java.base;

/**
 * Measures closed-loop goodput (successful requests within 100 ms) with 1% writes and Zipf-like
 * product ids, then the latency of single requests.
 */
final class Benchmark {
  private static final int PRODUCT_COUNT = 10_000;
  private static final int CONNECTION_COUNT = 32;
  private static final long LATENCY_LIMIT_NS = 100_000_000;

  private final AtomicInteger nextCents = new AtomicInteger(2000);

  void main(String[] arguments) throws IOException {
    var client = new ShopClient(arguments[0]);
    measureGoodput(client, "warm-up", 60);
    for (int run = 1; run <= 3; run++) {
      measureGoodput(client, "run " + run, 5);
    }
    measureLatency(client, "small", 1, 500);
    measureLatency(client, "1 MiB", 0, 60);
  }

  private void measureGoodput(ShopClient client, String label, int durationS) {
    var goodCount = new LongAdder();
    var hitCount = new LongAdder();
    var badCount = new LongAdder();
    long endNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationS);
    Runnable sendRequests =
        () -> {
          for (long startNs = System.nanoTime(); startNs < endNs; startNs = System.nanoTime()) {
            try {
              hitCount.add(sendRandomRequest(client) ? 1 : 0);
              (System.nanoTime() - startNs <= LATENCY_LIMIT_NS ? goodCount : badCount).increment();
            } catch (IOException _) {
              badCount.increment();
            }
          }
        };
    try (var executor = Executors.newFixedThreadPool(CONNECTION_COUNT)) {
      Collections.nCopies(CONNECTION_COUNT, sendRequests).forEach(executor::execute);
    }
    System.out.printf(
        "%s: goodput %d/s, hits %d/s, late or failed %d/s%n",
        label, goodCount.sum() / durationS, hitCount.sum() / durationS, badCount.sum() / durationS);
  }

  /** Returns whether the request was a hit. Reads are log-uniform and writes are uniform. */
  private boolean sendRandomRequest(ShopClient client) throws IOException {
    var random = ThreadLocalRandom.current();
    if (random.nextInt(100) == 0) {
      client.setCents(1 + random.nextInt(PRODUCT_COUNT), "price", nextCents.incrementAndGet());
      return false;
    }
    return client.getOffer((int) Math.pow(PRODUCT_COUNT, random.nextDouble())).isHit();
  }

  private void measureLatency(ShopClient client, String label, int id, int sampleCount)
      throws IOException {
    long[] writeNs = new long[sampleCount];
    long[] firstReadNs = new long[sampleCount];
    long[] repeatedReadNs = new long[sampleCount];
    for (int index = 0; index < sampleCount; index++) {
      long startNs = System.nanoTime();
      client.setCents(id, "price", nextCents.incrementAndGet());
      writeNs[index] = System.nanoTime() - startNs;
      LockSupport.parkNanos(5_000_000); // The barrier is released asynchronously.
      firstReadNs[index] = timeRead(client, id);
      repeatedReadNs[index] = timeRead(client, id);
    }
    System.out.printf(
        "%s: median write %.2f ms, first read %.2f ms, repeated read %.2f ms%n",
        label, getMedianMs(writeNs), getMedianMs(firstReadNs), getMedianMs(repeatedReadNs));
  }

  private static long timeRead(ShopClient client, int id) throws IOException {
    long startNs = System.nanoTime();
    client.getOffer(id);
    return System.nanoTime() - startNs;
  }

  private static double getMedianMs(long[] samplesNs) {
    Arrays.sort(samplesNs);
    return samplesNs[samplesNs.length / 2] / 1e6;
  }
}
