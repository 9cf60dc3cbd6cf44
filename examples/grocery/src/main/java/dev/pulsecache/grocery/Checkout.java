package dev.pulsecache.grocery;

import dev.pulsecache.api.NotFoundException;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.RejectedException;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.grocery.StoreDatabase.Basket;
import dev.pulsecache.grocery.StoreDatabase.CartId;
import dev.pulsecache.grocery.StoreDatabase.Order;
import dev.pulsecache.grocery.StoreDatabase.OrderId;

/** Converts a cart to an order. */
final class Checkout {
  /** The client chooses {@code order}, so it can safely repeat a request after a timeout. */
  record OrderRequest(int shop, String customer, String order) {}

  static final WriteEndpoint<OrderRequest, Order> PLACE_ORDER =
      WriteEndpoint.of("checkout.place_order", OrderRequest.class, Order.class);

  private Checkout() {}

  static void register(Registry registry) {
    registry.addWrite(PLACE_ORDER, Checkout::placeOrder);
  }

  private static Order placeOrder(WriteContext context, OrderRequest request) {
    var id = new OrderId(request.shop(), request.order());
    Order existing;
    try {
      existing = context.call(StoreDatabase.GET_ORDER, id);
    } catch (NotFoundException e) {
      return createOrder(context, id, request.customer());
    }
    if (!existing.customer().equals(request.customer())) {
      throw new RejectedException("order " + request.order() + " belongs to another customer");
    }
    return existing;
  }

  private static Order createOrder(WriteContext context, OrderId id, String customer) {
    Basket basket = context.call(StoreDatabase.GET_BASKET, new CartId(id.shop(), customer));
    if (basket.lines().isEmpty()) {
      throw new RejectedException("the cart of " + customer + " is empty");
    }
    // A cached quote is never stale, so it is safe to charge.
    long totalCents = context.call(BasketPricing.GET_QUOTE, basket).totalCents();
    return context.call(
        StoreDatabase.ADD_ORDER, new Order(id, customer, basket.lines(), totalCents));
  }
}
