package dev.pulsecache.cli.demo;

import dev.pulsecache.launcher.local.ConcurrentTasks;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import tools.jackson.databind.JsonNode;

/**
 * Shoppers and price changes, each a closed loop on its own thread, with every read checked.
 *
 * <p>Prices only rise, so a read is stale if it shows less than the price acknowledged before it
 * was sent. Each cart has one writer, so a read is also stale if the cart differs from that
 * writer's copy.
 */
final class DemoTraffic implements AutoCloseable {
  static final int SHOPPER_COUNT = 16;
  private static final Duration SHOPPER_DELAY = Duration.ofMillis(50);
  private static final Duration PRICE_CHANGE_DELAY = Duration.ofMillis(200);
  private static final double CART_CHANGE_SHARE = 0.05;
  private static final double CART_READ_SHARE = 0.65;
  private static final int INITIAL_LINE_COUNT = 4;
  private static final int CHECKOUT_LINE_COUNT = 12;
  private static final List<String> SKUS =
      List.of(
          """
          apples bagels bananas beans berries bread broccoli butter carrots cereal cheese chicken \
          chocolate coffee cream eggs flour garlic grapes ham honey jam juice lemons lentils \
          lettuce milk oats oil onions pasta pears potatoes rice salmon spinach sugar tea \
          tomatoes yogurt"""
              .split(" ", -1));

  final LongAdder checkedReadCount = new LongAdder();
  final LongAdder staleReadCount = new LongAdder();
  final LongAdder errorCount = new LongAdder();
  final LongAdder priceChangeCount = new LongAdder();
  final LongAdder orderCount = new LongAdder();

  private final DemoClient client;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, Integer> sentPricesCents = new ConcurrentHashMap<>();
  private final Map<String, Integer> acknowledgedPricesCents = new ConcurrentHashMap<>();
  private final AtomicInteger customerCount = new AtomicInteger();
  private volatile boolean running = true;

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  DemoTraffic(DemoClient client) {
    this.client = client;
  }

  /** Creates the products, then starts the threads. */
  void start() throws IOException, InterruptedException {
    ConcurrentTasks.runAll(SKUS, this::createProduct);
    repeatStep(PRICE_CHANGE_DELAY, this::changePrice);
    for (int index = 0; index < SHOPPER_COUNT; index++) {
      repeatStep(SHOPPER_DELAY, new Shopper()::sendNextRequest);
    }
  }

  /** Waits for the requests in flight. */
  @Override
  public void close() {
    running = false;
    executor.close();
  }

  private String createProduct(String sku) throws IOException, InterruptedException {
    int index = SKUS.indexOf(sku);
    int priceCents = 99 + 10 * index;
    sentPricesCents.put(sku, priceCents);
    acknowledgedPricesCents.put(sku, priceCents);
    client.sendWriteUntilAccepted("set_product", formatProduct(sku, priceCents));
    client.sendWriteUntilAccepted("add_stock", "unitCount=100000&sku=" + sku);
    if (index % 3 == 0) {
      Instant endTime = Instant.now().plusSeconds(10 + index);
      client.sendWriteUntilAccepted(
          "set_promotion", "discountPercent=20&sku=" + sku + "&endTime=" + endTime);
    }
    return sku;
  }

  private void changePrice() throws IOException, InterruptedException {
    String sku = chooseSku();
    int priceCents = sentPricesCents.merge(sku, 1, Integer::sum);
    client.sendWrite("set_product", formatProduct(sku, priceCents));
    // A failed write may still take effect later, so the lower bound does not advance past one.
    acknowledgedPricesCents.merge(
        sku, priceCents, (bound, price) -> bound + 1 == price ? price : bound);
    priceChangeCount.increment();
  }

  private static String formatProduct(String sku, int priceCents) {
    return "sku=" + sku + "&name=" + sku + "&priceCents=" + priceCents;
  }

  private void repeatStep(Duration delay, Step step) {
    executor.execute(
        () -> {
          while (running) {
            try {
              Thread.sleep(ThreadLocalRandom.current().nextLong(2 * delay.toMillis()));
              step.run();
            } catch (IOException e) {
              errorCount.increment();
            } catch (InterruptedException e) {
              return;
            }
          }
        });
  }

  private void recordCheck(boolean fresh) {
    checkedReadCount.increment();
    if (!fresh) {
      staleReadCount.increment();
    }
  }

  private static boolean isFresh(JsonNode offer, Map<String, Integer> minPricesCents) {
    return offer.required("regularPriceCents").asInt()
        >= minPricesCents.getOrDefault(offer.required("sku").asString(), Integer.MAX_VALUE);
  }

  private static String chooseSku() {
    return SKUS.get(ThreadLocalRandom.current().nextInt(SKUS.size()));
  }

  private final class Shopper {
    private int customer;

    /** Empty after a checkout or a failed write; the shopper then becomes a new customer. */
    private Map<String, Integer> quantities = Map.of();

    void sendNextRequest() throws IOException, InterruptedException {
      double choice = ThreadLocalRandom.current().nextDouble();
      if (quantities.size() < INITIAL_LINE_COUNT || choice < CART_CHANGE_SHARE) {
        changeCart();
      } else if (choice < CART_CHANGE_SHARE + CART_READ_SHARE) {
        readCart();
      } else {
        Map<String, Integer> minPricesCents = Map.copyOf(acknowledgedPricesCents);
        recordCheck(isFresh(client.sendRead("get_offer", "sku=" + chooseSku()), minPricesCents));
      }
    }

    private void changeCart() throws IOException, InterruptedException {
      Map<String, Integer> changed = new HashMap<>(quantities);
      quantities = Map.of();
      if (changed.isEmpty()) {
        customer = customerCount.incrementAndGet();
      }
      if (changed.size() == CHECKOUT_LINE_COUNT) {
        client.sendWrite("place_order", "customer=" + customer + "&order=" + customer);
        orderCount.increment();
        return;
      }
      String sku = chooseSku();
      int quantity = changed.merge(sku, 1, Integer::sum);
      client.sendWrite(
          "set_quantity", "customer=" + customer + "&sku=" + sku + "&quantity=" + quantity);
      quantities = changed;
    }

    private void readCart() throws IOException, InterruptedException {
      Map<String, Integer> minPricesCents = Map.copyOf(acknowledgedPricesCents);
      Map<String, Integer> actualQuantities = new HashMap<>();
      boolean fresh = true;
      for (JsonNode line : client.sendRead("get_cart", "customer=" + customer).required("lines")) {
        JsonNode offer = line.required("offer");
        actualQuantities.put(offer.required("sku").asString(), line.required("quantity").asInt());
        fresh &= isFresh(offer, minPricesCents);
      }
      recordCheck(fresh && actualQuantities.equals(quantities));
    }
  }
}
