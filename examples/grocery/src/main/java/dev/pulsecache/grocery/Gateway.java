package dev.pulsecache.grocery;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.WriteEndpoint;

/** The entry service: its endpoints are served over HTTP as {@code /gateway/METHOD}. */
final class Gateway {
  private Gateway() {}

  static void register(Registry registry) {
    forwardRead(registry, "gateway.get_offer", Promotions.GET_OFFER);
    forwardRead(registry, "gateway.get_cart", CartView.GET_CART);
    forwardRead(registry, "gateway.get_order", StoreDatabase.GET_ORDER);
    forwardWrite(registry, "gateway.set_quantity", StoreDatabase.SET_QUANTITY);
    forwardWrite(registry, "gateway.place_order", Checkout.PLACE_ORDER);
    forwardWrite(registry, "gateway.set_product", StoreDatabase.SET_PRODUCT);
    forwardWrite(registry, "gateway.add_stock", StoreDatabase.ADD_STOCK);
    forwardWrite(registry, "gateway.set_promotion", Promotions.SET_PROMOTION);
  }

  private static <Q, R> void forwardRead(
      Registry registry, String name, ReadEndpoint<Q, R> target) {
    registry.addRead(
        ReadEndpoint.of(name, target.getRequestCodec(), target.getResponseCodec()),
        (context, request) -> context.call(target, request));
  }

  private static <Q, R> void forwardWrite(
      Registry registry, String name, WriteEndpoint<Q, R> target) {
    registry.addWrite(
        WriteEndpoint.of(name, target.getRequestCodec(), target.getResponseCodec()),
        (context, request) -> context.call(target, request));
  }
}
