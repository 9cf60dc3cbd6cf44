import module java.base;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One writer for each product only increases its price and discount. A read is stale if either
 * branch of the diamond returns less than a write that completed before the read began.
 */
final class ConsistencyCheck {
  private static final int PRODUCT_COUNT = 4;
  private static final int READER_COUNT = 4;
  private static final int ROUND_COUNT = 50;

  private final AtomicIntegerArray prices = new AtomicIntegerArray(PRODUCT_COUNT + 1);
  private final AtomicIntegerArray discounts = new AtomicIntegerArray(PRODUCT_COUNT + 1);
  private final LongAdder readCount = new LongAdder();
  private final LongAdder hitCount = new LongAdder();
  private final LongAdder staleCount = new LongAdder();

  void main(String[] arguments) throws Exception {
    var client = new ShopClient(arguments[0]);
    List<Future<?>> writers = new ArrayList<>();
    List<Future<?>> readers = new ArrayList<>();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int id : IntStream.rangeClosed(1, PRODUCT_COUNT).toArray()) {
        writers.add(executor.submit(() -> runWriter(client, id)));
      }
      for (int index = 0; index < READER_COUNT; index++) {
        readers.add(executor.submit(() -> runReader(client, writers)));
      }
    }
    for (Future<?> task : Stream.concat(writers.stream(), readers.stream()).toList()) {
      task.get();
    }
    System.out.printf(
        "%d writes, %d reads, %d hits, %d stale reads%n",
        2 * ROUND_COUNT * PRODUCT_COUNT, readCount.sum(), hitCount.sum(), staleCount.sum());
    System.exit(staleCount.sum() == 0 && hitCount.sum() > 0 ? 0 : 1);
  }

  private Void runWriter(ShopClient client, int id) throws Exception {
    for (int round = 1; round <= ROUND_COUNT; round++) {
      client.setCents(id, "price", 1000 + 2 * round);
      prices.set(id, 1000 + 2 * round);
      checkOffer(client, id);
      client.setCents(id, "discount", round);
      discounts.set(id, round);
      checkOffer(client, id);
      Thread.sleep(50);
    }
    return null;
  }

  private Void runReader(ShopClient client, List<Future<?>> writers) throws IOException {
    while (!writers.stream().allMatch(Future::isDone)) {
      checkOffer(client, 1 + ThreadLocalRandom.current().nextInt(PRODUCT_COUNT));
    }
    return null;
  }

  private void checkOffer(ShopClient client, int id) throws IOException {
    int minPrice = prices.get(id);
    int minDiscount = discounts.get(id);
    ShopClient.Response response = client.getOffer(id);
    JsonNode offer = JsonMapper.shared().readTree(response.body());
    int discount = offer.at("/promotion/discountCents").intValue();
    int promotionPrice = offer.at("/promotion/discountedCents").intValue() + discount;
    int catalogPrice = offer.at("/product/cents").intValue();
    readCount.increment();
    hitCount.add(response.isHit() ? 1 : 0);
    if (discount < minDiscount || Math.min(catalogPrice, promotionPrice) < minPrice) {
      staleCount.increment();
      System.out.printf("Stale: %s after price %d, discount %d%n", offer, minPrice, minDiscount);
    }
  }
}
