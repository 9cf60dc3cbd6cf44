package dev.pulsecache.grocery;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.api.WriteEndpoint;
import java.time.Instant;
import java.util.Optional;

/** Applies a promotion to a product's price until the promotion ends or the stock is low. */
final class Promotions {
  record Promotion(int shop, String sku, int discountPercent, Instant endTime) {
    Promotion {
      Ranges.checkRange("discountPercent", discountPercent, 0, 100);
    }
  }

  record Offer(String sku, String name, int regularPriceCents, int priceCents) {}

  static final ReadEndpoint<Item, Offer> GET_OFFER =
      ReadEndpoint.of("promotions.get_offer", Item.class, Offer.class).withRoutingKey(Item::shop);
  static final WriteEndpoint<Promotion, Promotion> SET_PROMOTION =
      WriteEndpoint.of("promotions.set_promotion", Promotion.class, Promotion.class);

  private static final Table<Promotion> PROMOTIONS = Table.of("promotions", Promotion.class);

  private Promotions() {}

  static void register(Registry registry) {
    registry.addRead(GET_OFFER, Promotions::getOffer);
    registry.addWrite(SET_PROMOTION, Promotions::setPromotion);
  }

  private static Offer getOffer(ReadContext context, Item item) {
    var productCall = context.callAsync(StoreDatabase.GET_PRODUCT, item);
    int discountPercent = getDiscountPercent(context, item);
    var product = productCall.join();
    int priceCents = product.priceCents() * (100 - discountPercent) / 100;
    return new Offer(item.sku(), product.name(), product.priceCents(), priceCents);
  }

  private static int getDiscountPercent(ReadContext context, Item item) {
    Optional<Promotion> promotion =
        context.getStore().get(PROMOTIONS.getKey(item.shop(), item.sku()));
    // Reading the clock expires the offer, and every cart that contains it, at the end time.
    if (promotion.isEmpty() || context.getClock().hasReached(promotion.get().endTime())) {
      return 0;
    }
    boolean inStock = context.call(Stock.GET_AVAILABILITY, item) == Stock.Availability.IN_STOCK;
    return inStock ? promotion.get().discountPercent() : 0;
  }

  private static Promotion setPromotion(WriteContext context, Promotion promotion) {
    context.getStore().put(PROMOTIONS.getKey(promotion.shop(), promotion.sku()), promotion);
    return promotion;
  }
}
