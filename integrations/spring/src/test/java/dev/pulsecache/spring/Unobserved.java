package dev.pulsecache.spring;

import java.util.function.Supplier;
import org.springframework.util.function.SingletonSupplier;

/** Hides a test's mutable state from the starter, which does not look inside library objects. */
final class Unobserved {
  private Unobserved() {}

  static <T> Supplier<T> hideState(T state) {
    return SingletonSupplier.of(state);
  }
}
