package dev.pulsecache.grocery;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;

/** Converts stock levels to the availability that customers see. */
final class Stock {
  enum Availability {
    IN_STOCK,
    LOW_STOCK,
    SOLD_OUT
  }

  static final ReadEndpoint<Item, Availability> GET_AVAILABILITY =
      ReadEndpoint.of("stock.get_availability", Item.class, Availability.class)
          .withRoutingKey(Item::shop);

  private static final int LOW_STOCK_UNIT_COUNT = 5;

  private Stock() {}

  static void register(Registry registry) {
    registry.addRead(GET_AVAILABILITY, Stock::getAvailability);
  }

  private static Availability getAvailability(ReadContext context, Item item) {
    long unitCount = context.call(StoreDatabase.GET_UNIT_COUNT, item);
    if (unitCount == 0) {
      return Availability.SOLD_OUT;
    }
    return unitCount <= LOW_STOCK_UNIT_COUNT ? Availability.LOW_STOCK : Availability.IN_STOCK;
  }
}
