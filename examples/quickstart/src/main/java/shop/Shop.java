package shop;

import dev.pulsecache.api.*;

public class Shop implements Application {
  record Price(String sku, int cents) {}
  record Line(String sku, int quantity) {}

  static final Table<Price> PRICES = Table.of("prices", Price.class);
  static final ReadEndpoint<String, Price> GET_PRICE =
      ReadEndpoint.of("prices.get_price", String.class, Price.class);

  @Override
  public void register(Registry registry) {
    registry.addRead(GET_PRICE, (context, sku) ->
        context.getStore().get(PRICES.getKey(sku)).orElseThrow(() -> new NotFoundException(sku)));
    registry.addRead(ReadEndpoint.of("gateway.get_total", Line.class, Integer.class),
        (context, line) -> context.call(GET_PRICE, line.sku()).cents() * line.quantity());
    registry.addWrite(WriteEndpoint.of("gateway.set_price", Price.class, Price.class),
        (context, price) -> {
          context.getStore().put(PRICES.getKey(price.sku()), price); // Invalidates every total.
          return price;
        });
  }
}
