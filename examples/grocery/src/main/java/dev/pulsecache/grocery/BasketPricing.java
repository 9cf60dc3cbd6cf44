package dev.pulsecache.grocery;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.grocery.Promotions.Offer;
import dev.pulsecache.grocery.StoreDatabase.Basket;
import java.util.List;

/** Prices a basket. The request names no customer, so equal baskets share one cached result. */
final class BasketPricing {
  /** The {@code offers} are in the order of the basket's lines. */
  record Quote(List<Offer> offers, long deliveryFeeCents, long totalCents) {}

  static final ReadEndpoint<Basket, Quote> GET_QUOTE =
      ReadEndpoint.of("basket_pricing.get_quote", Basket.class, Quote.class)
          .withRoutingKey(Basket::shop);

  private static final long DELIVERY_FEE_CENTS = 399;
  private static final long FREE_DELIVERY_THRESHOLD_CENTS = 4_000;

  private BasketPricing() {}

  static void register(Registry registry) {
    registry.addRead(GET_QUOTE, BasketPricing::getQuote);
  }

  private static Quote getQuote(ReadContext context, Basket basket) {
    List<Offer> offers = context.callAll(Promotions.GET_OFFER, basket.listItems());
    long subtotalCents = 0;
    for (int index = 0; index < offers.size(); index++) {
      subtotalCents += (long) offers.get(index).priceCents() * basket.lines().get(index).quantity();
    }
    boolean free = offers.isEmpty() || subtotalCents >= FREE_DELIVERY_THRESHOLD_CENTS;
    long deliveryFeeCents = free ? 0 : DELIVERY_FEE_CENTS;
    return new Quote(offers, deliveryFeeCents, subtotalCents + deliveryFeeCents);
  }
}
