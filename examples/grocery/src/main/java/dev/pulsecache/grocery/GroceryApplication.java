package dev.pulsecache.grocery;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.Registry;

/**
 * An online grocery. No service contains invalidation code: each result is cached at its caller
 * until a write changes a row beneath it.
 *
 * <pre>{@code
 * gateway -> cart_view -> basket_pricing -> promotions -> stock -> store_db -> store
 *    |           |              ^                           ^
 *    |           +--------------|---------------------------+
 *    +-----> checkout ----------+
 * }</pre>
 *
 * <p>{@code cart_view} reaches {@code stock} on two paths, which form a diamond. {@code cart_view},
 * {@code promotions} and {@code checkout} also call {@code store_db} directly.
 */
public final class GroceryApplication implements Application {
  @Override
  public void register(Registry registry) {
    Gateway.register(registry);
    CartView.register(registry);
    Checkout.register(registry);
    BasketPricing.register(registry);
    Promotions.register(registry);
    Stock.register(registry);
    StoreDatabase.register(registry);
  }
}
