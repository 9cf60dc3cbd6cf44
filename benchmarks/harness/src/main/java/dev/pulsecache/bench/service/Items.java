package dev.pulsecache.bench.service;

import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * The content that fills a typed message to its stated size. It is newly allocated, and a function
 * of the message's value and size.
 *
 * @param note occupies the bytes that are too few for another item
 */
record Items(List<Item> items, String note) {
  /** About 100 bytes of JSON. */
  record Item(long id, String name, Unit unit, int cents, double rating, boolean inStock) {}

  enum Unit {
    EACH,
    GRAM,
    LITER,
    PACK
  }

  private static final List<Unit> UNITS = List.of(Unit.values());
  private static final List<String> ADJECTIVES =
      List.of(
          "Organic", "Fresh", "Frozen", "Wholegrain", "Smoked", "Unsalted", "Roasted", "Sliced");
  private static final List<String> NOUNS =
      List.of("almonds", "sourdough", "salmon", "tomatoes", "mozzarella", "oats", "chickpeas");
  private static final String NOTE = "Keep refrigerated and use within three days. ".repeat(3);

  /** The length of an item without its name, unit, cents and stock flag. */
  private static final int FIXED_ITEM_LENGTH =
      "{'id':123456789,'name':'','unit':'','cents':,'rating':4.5,'inStock':}".length();

  /** Returns content that adds {@code length} bytes to the JSON of an empty list and note. */
  static Items createItems(Value value, int length) {
    int seed = value.hashCode();
    List<Item> items = new ArrayList<>();
    int remainingLength = Math.max(0, length);
    while (remainingLength > FIXED_ITEM_LENGTH) {
      Item item = createItem(computeBits(seed, items.size()));
      int addedLength = computeLength(item) + (items.isEmpty() ? 0 : ",".length());
      if (addedLength > remainingLength) {
        break;
      }
      items.add(item);
      remainingLength -= addedLength;
    }
    return new Items(List.copyOf(items), NOTE.substring(0, remainingLength));
  }

  /**
   * Reads every field, as a handler that uses the items would.
   *
   * @throws IllegalStateException if an item does not belong to {@code value}
   */
  static void checkItems(Value value, List<Item> items) {
    int seed = value.hashCode();
    for (int index = 0; index < items.size(); index++) {
      long bits = computeBits(seed, index);
      Item item = items.get(index);
      if (item.id() != getId(bits)
          || !item.name().startsWith(getAdjective(bits))
          || !item.name().endsWith(getNoun(bits))
          || item.unit() != getUnit(bits)
          || item.cents() != getCents(bits)
          || item.rating() != getRating(bits)
          || item.inStock() != isInStock(bits)) {
        throw new IllegalStateException(
            "item %d of value %s: expected %s, found %s"
                .formatted(index, value, createItem(bits), item));
      }
    }
  }

  private static Item createItem(long bits) {
    return new Item(
        getId(bits),
        getAdjective(bits) + " " + getNoun(bits),
        getUnit(bits),
        getCents(bits),
        getRating(bits),
        isInStock(bits));
  }

  private static int computeLength(Item item) {
    return FIXED_ITEM_LENGTH
        + item.name().length()
        + item.unit().name().length()
        + (item.cents() < 1000 ? 3 : 4)
        + (item.inStock() ? "true" : "false").length();
  }

  /** Returns 63 pseudorandom bits. */
  private static long computeBits(int seed, int index) {
    long bits = (((long) seed << Integer.SIZE) + index + 1) * 0x9E3779B97F4A7C15L;
    return ((bits ^ (bits >>> Integer.SIZE)) * 0xBF58476D1CE4E5B9L) >>> 1;
  }

  private static long getId(long bits) {
    return 100_000_000 + bits % 900_000_000;
  }

  private static String getAdjective(long bits) {
    return ADJECTIVES.get((int) (bits >>> 32) % ADJECTIVES.size());
  }

  private static String getNoun(long bits) {
    return NOUNS.get((int) (bits >>> 36) % NOUNS.size());
  }

  private static Unit getUnit(long bits) {
    return UNITS.get((int) (bits >>> 40) % UNITS.size());
  }

  private static int getCents(long bits) {
    return 100 + (int) (bits >>> 44) % 2400;
  }

  private static double getRating(long bits) {
    return (10 + (int) (bits >>> 48) % 41) / 10.0;
  }

  private static boolean isInStock(long bits) {
    return bits >>> 60 != 0;
  }
}
