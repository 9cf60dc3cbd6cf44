package dev.pulsecache.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.WriteEndpoint;
import org.junit.jupiter.api.Test;

/** A write that the store refuses has no effect, so its request is safe to retry. */
class RefusedWriteTest {
  record OldPrice(int cents) {}

  record Price(int cents, int discount) {}

  @Test
  void reportsRefusedCompareAndSetAsWithoutEffect() {
    var endpoint = WriteEndpoint.of("shop.set_price", Integer.class, Boolean.class);
    var oldKey = Table.of("prices", OldPrice.class).getKey(1);
    try (TestKit kit =
        TestKit.start(
            registry ->
                registry.addWrite(
                    endpoint,
                    (context, cents) ->
                        context
                            .getStore()
                            .compareAndSet(oldKey, new OldPrice(100), new OldPrice(cents))))) {
      kit.put(Table.of("prices", Price.class).withVersion(2).getKey(1), new Price(100, 30));

      assertThatThrownBy(() -> kit.call(endpoint, 200))
          .isInstanceOfSatisfying(
              ServiceException.class,
              failure ->
                  assertThat(failure.getKind()).isEqualTo(ServiceException.Kind.UNAVAILABLE));
    }
  }
}
