package dev.pulsecache.grocery;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.NotFoundException;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.RejectedException;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.api.WriteEndpoint;
import java.util.List;
import java.util.Optional;

/** Owns each shop's products, stock levels, carts and orders. */
final class StoreDatabase {
  record Product(int shop, String sku, String name, int priceCents) {
    Product {
      Ranges.checkRange("priceCents", priceCents, 0, 1_000_000);
    }
  }

  record Delivery(int shop, String sku, int unitCount) {
    Delivery {
      Ranges.checkRange("unitCount", unitCount, 1, 1_000_000);
    }
  }

  record CartId(int shop, String customer) {}

  record CartLine(String sku, int quantity) {}

  record Basket(int shop, List<CartLine> lines) {
    List<Item> listItems() {
      return lines.stream().map(line -> new Item(shop, line.sku())).toList();
    }
  }

  record CartChange(int shop, String customer, String sku, int quantity) {
    CartChange {
      Ranges.checkRange("quantity", quantity, 0, 1_000);
    }
  }

  record OrderId(int shop, String order) {}

  record Order(OrderId id, String customer, List<CartLine> lines, long totalCents) {}

  static final ReadEndpoint<Item, Product> GET_PRODUCT =
      ReadEndpoint.of("store_db.get_product", Item.class, Product.class);
  static final ReadEndpoint<Item, Long> GET_UNIT_COUNT =
      ReadEndpoint.of("store_db.get_unit_count", Item.class, Long.class);
  static final ReadEndpoint<CartId, Basket> GET_BASKET =
      ReadEndpoint.of("store_db.get_basket", CartId.class, Basket.class);
  static final ReadEndpoint<OrderId, Order> GET_ORDER =
      ReadEndpoint.of("store_db.get_order", OrderId.class, Order.class);
  static final WriteEndpoint<Product, Product> SET_PRODUCT =
      WriteEndpoint.of("store_db.set_product", Product.class, Product.class);
  static final WriteEndpoint<Delivery, Long> ADD_STOCK =
      WriteEndpoint.of("store_db.add_stock", Delivery.class, Long.class);
  static final WriteEndpoint<CartChange, CartLine> SET_QUANTITY =
      WriteEndpoint.of("store_db.set_quantity", CartChange.class, CartLine.class);
  static final WriteEndpoint<Order, Order> ADD_ORDER =
      WriteEndpoint.of("store_db.add_order", Order.class, Order.class);

  // Every key starts with the shop, which selects the shard, so one batch can span these tables.
  private static final Table<Product> PRODUCTS =
      Table.of("products", Product.class).withPartitionParts(1);
  private static final Table<Long> UNIT_COUNTS =
      Table.of("unit_counts", Long.class).withPartitionParts(1);
  private static final Table<CartLine> CART_LINES =
      Table.of("cart_lines", CartLine.class).withPartitionParts(1);
  private static final Table<Order> ORDERS = Table.of("orders", Order.class).withPartitionParts(1);

  private record StockChange(String sku, int unitDelta) {}

  // Runs at the shard's leader, so concurrent checkouts of one product never conflict.
  private static final UpdateFunction<Long, StockChange, Long> CHANGE_STOCK =
      UpdateFunction.of(
          "change_stock", UNIT_COUNTS, StockChange.class, Long.class, StoreDatabase::changeStock);

  private StoreDatabase() {}

  static void register(Registry registry) {
    registry.addRead(GET_PRODUCT, StoreDatabase::getProduct);
    registry.addRead(GET_UNIT_COUNT, StoreDatabase::getUnitCount);
    registry.addRead(GET_BASKET, StoreDatabase::getBasket);
    registry.addRead(GET_ORDER, StoreDatabase::getOrder);
    registry.addWrite(SET_PRODUCT, StoreDatabase::setProduct);
    registry.addWrite(ADD_STOCK, StoreDatabase::addStock);
    registry.addWrite(SET_QUANTITY, StoreDatabase::setQuantity);
    registry.addWrite(ADD_ORDER, StoreDatabase::addOrder);
    registry.addUpdateFunction(CHANGE_STOCK);
  }

  private static Product getProduct(ReadContext context, Item item) {
    return context
        .getStore()
        .get(PRODUCTS.getKey(item.shop(), item.sku()))
        .orElseThrow(() -> new NotFoundException("no product with sku " + item.sku()));
  }

  private static long getUnitCount(ReadContext context, Item item) {
    return context.getStore().get(UNIT_COUNTS.getKey(item.shop(), item.sku())).orElse(0L);
  }

  private static Basket getBasket(ReadContext context, CartId cart) {
    var rows = context.getStore().scan(CART_LINES.getKey(cart.shop(), cart.customer()));
    return new Basket(cart.shop(), rows.stream().map(Row::value).toList());
  }

  private static Order getOrder(ReadContext context, OrderId id) {
    return context
        .getStore()
        .get(ORDERS.getKey(id.shop(), id.order()))
        .orElseThrow(() -> new NotFoundException("no order " + id.order()));
  }

  private static Product setProduct(WriteContext context, Product product) {
    context.getStore().put(PRODUCTS.getKey(product.shop(), product.sku()), product);
    return product;
  }

  private static long addStock(WriteContext context, Delivery delivery) {
    Key<Long> key = UNIT_COUNTS.getKey(delivery.shop(), delivery.sku());
    var change = new StockChange(delivery.sku(), delivery.unitCount());
    return context.getStore().update(key, CHANGE_STOCK, change);
  }

  private static CartLine setQuantity(WriteContext context, CartChange change) {
    Key<CartLine> key = CART_LINES.getKey(change.shop(), change.customer(), change.sku());
    var line = new CartLine(change.sku(), change.quantity());
    if (change.quantity() == 0) {
      context.getStore().delete(key);
    } else {
      context.getStore().put(key, line);
    }
    return line;
  }

  /** Records the order, removes its lines from the cart and reduces the stock, atomically. */
  private static Order addOrder(WriteContext context, Order order) {
    int shop = order.id().shop();
    Key<Order> orderKey = ORDERS.getKey(shop, order.id().order());
    Batch batch = new Batch().expect(orderKey, null).put(orderKey, order);
    for (CartLine line : order.lines()) {
      Key<CartLine> lineKey = CART_LINES.getKey(shop, order.customer(), line.sku());
      var change = new StockChange(line.sku(), -line.quantity());
      batch.expect(lineKey, line).delete(lineKey);
      batch.update(UNIT_COUNTS.getKey(shop, line.sku()), CHANGE_STOCK, change);
    }
    if (!context.getStore().commit(batch)) {
      throw new RejectedException("the cart of " + order.customer() + " changed during checkout");
    }
    return order;
  }

  private static Update<Long, Long> changeStock(Optional<Long> current, StockChange change) {
    long unitCount = current.orElse(0L);
    long newUnitCount = unitCount + change.unitDelta();
    if (newUnitCount < 0) {
      throw new RejectedException("only " + unitCount + " of " + change.sku() + " in stock");
    }
    return new Update<>(newUnitCount, newUnitCount);
  }
}
