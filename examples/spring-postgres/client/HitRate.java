import module java.base;

/** Reads 100 products while other rows of the same tables are written five times a second. */
final class HitRate {
  private static final int READ_ID_COUNT = 100;
  private static final int READS_PER_SECOND = 100;
  private static final int WRITES_PER_SECOND = 5;
  private static final int DURATION_S = 20;
  private static final double MIN_HIT_RATE = 0.95;

  private record Read(String label, int port, IntFunction<String> target) {}

  private static final List<Read> READS =
      List.of(
          new Read("entity by key, eager join and lazy list", 8082, id -> "/products/" + id),
          new Read("page of entities", 8082, id -> "/brands/1/products?size=5&page=" + id % 20),
          new Read("join on keys, and a Feign call", 8081, id -> "/promotions/" + id),
          new Read("calls to both services", 8080, id -> "/offers/" + id));

  void main(String[] arguments) throws Exception {
    String baseUrl = "http://" + arguments[0] + ":";
    for (int index = 0; index < 3 * READ_ID_COUNT; index++) {
      sendReads(baseUrl, index, new int[READS.size()]);
    }
    var storefront = new ShopClient(baseUrl + 8080);
    int[] hitCounts = new int[READS.size()];
    int readCount = DURATION_S * READS_PER_SECOND;
    long startNs = System.nanoTime();
    for (int index = 0; index < readCount; index++) {
      LockSupport.parkNanos(startNs + index * 1_000_000_000L / READS_PER_SECOND - System.nanoTime());
      int writeInterval = READS_PER_SECOND / WRITES_PER_SECOND;
      if (index % writeInterval == 0) {
        storefront.setCents(1000 + index, index / writeInterval % 2 == 0 ? "price" : "discount", 7);
      }
      sendReads(baseUrl, index, hitCounts);
    }
    for (int index = 0; index < READS.size(); index++) {
      System.out.printf(
          "%.1f%% hits in %d reads: %s%n",
          100.0 * hitCounts[index] / readCount, readCount, READS.get(index).label);
    }
    System.exit(IntStream.of(hitCounts).allMatch(count -> count >= MIN_HIT_RATE * readCount) ? 0 : 1);
  }

  private static void sendReads(String baseUrl, int roundIndex, int[] hitCounts) throws IOException {
    for (int index = 0; index < READS.size(); index++) {
      Read read = READS.get(index);
      String target = read.target.apply(1 + roundIndex % READ_ID_COUNT);
      hitCounts[index] += new ShopClient(baseUrl + read.port).sendRequest("GET", target).isHit() ? 1 : 0;
    }
  }
}
