package dev.pulsecache.spring;

import java.util.function.Supplier;
import org.springframework.aop.target.SingletonTargetSource;

/** Hides a test's mutable state from the starter, in an object of {@link VerifiedClasses}. */
final class Unobserved {
  private Unobserved() {}

  @SuppressWarnings("unchecked") // The target is state.
  static <T> Supplier<T> hideState(T state) {
    var source = new SingletonTargetSource(state);
    return () -> (T) source.getTarget();
  }
}
