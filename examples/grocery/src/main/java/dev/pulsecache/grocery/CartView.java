package dev.pulsecache.grocery;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.grocery.BasketPricing.Quote;
import dev.pulsecache.grocery.Promotions.Offer;
import dev.pulsecache.grocery.Stock.Availability;
import dev.pulsecache.grocery.StoreDatabase.Basket;
import dev.pulsecache.grocery.StoreDatabase.CartId;
import java.util.ArrayList;
import java.util.List;

/** Assembles the cart page. */
final class CartView {
  record Line(Offer offer, int quantity, Availability availability) {}

  record Cart(List<Line> lines, long deliveryFeeCents, long totalCents) {}

  static final ReadEndpoint<CartId, Cart> GET_CART =
      ReadEndpoint.of("cart_view.get_cart", CartId.class, Cart.class).withRoutingKey(CartId::shop);

  private CartView() {}

  static void register(Registry registry) {
    registry.addRead(GET_CART, CartView::getCart);
  }

  private static Cart getCart(ReadContext context, CartId id) {
    Basket basket = context.call(StoreDatabase.GET_BASKET, id);
    CallFuture<Quote> quoteCall = context.callAsync(BasketPricing.GET_QUOTE, basket);
    List<Availability> availability = context.callAll(Stock.GET_AVAILABILITY, basket.listItems());
    Quote quote = quoteCall.join();

    List<Line> lines = new ArrayList<>();
    for (int index = 0; index < basket.lines().size(); index++) {
      int quantity = basket.lines().get(index).quantity();
      lines.add(new Line(quote.offers().get(index), quantity, availability.get(index)));
    }
    return new Cart(lines, quote.deliveryFeeCents(), quote.totalCents());
  }
}
