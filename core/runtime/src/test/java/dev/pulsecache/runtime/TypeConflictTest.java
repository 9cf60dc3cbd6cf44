package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.protocol.Status;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A caller and its callee declare different types for one endpoint. */
@SuppressWarnings("OptionalEquality")
class TypeConflictTest {
  record Order(int id) {}

  record NewOrder(int id, boolean isDryRun) {}

  record Price(int cents) {}

  record RenamedPrice(int amount) {}

  record Patch(Optional<String> phone) {}

  @AutoClose private final TestCluster cluster = new TestCluster();

  @Test
  void calleeRefusesAValueInAFieldThatItLacks() {
    var newEndpoint = ReadEndpoint.of("leaf.pay", NewOrder.class, Integer.class);
    cluster.addRead(
        ReadEndpoint.of("leaf.pay", Order.class, Integer.class), (_, order) -> order.id());
    cluster.addRead(FRONT, (context, id) -> context.call(newEndpoint, new NewOrder(id, id > 0)));
    cluster.start("front-0", "leaf-0");

    assertThat(cluster.call(FRONT, -1)).isEqualTo(-1);
    assertThat(cluster.getStatus(FRONT, 1)).isNotEqualTo(Status.OK);
  }

  @Test
  void renamedFieldOfAResponseIsUnavailable() {
    var newEndpoint = ReadEndpoint.of("leaf.get_price", Integer.class, RenamedPrice.class);
    cluster.addRead(
        ReadEndpoint.of("leaf.get_price", Integer.class, Price.class),
        (_, cents) -> new Price(cents));
    cluster.addRead(FRONT, (context, cents) -> context.call(newEndpoint, cents).amount());
    cluster.start("front-0", "leaf-0");

    assertThat(cluster.getStatus(FRONT, 120)).isEqualTo(Status.UNAVAILABLE);
  }

  @Test
  void registryRefusesARecordAsAPatch() {
    var endpoint = WriteEndpoint.of("front.patch", Patch.class, String.class);

    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                ApplicationRegistry.load(
                    registry ->
                        registry.addWrite(
                            endpoint,
                            (_, patch) ->
                                patch.phone() == null ? "kept" : patch.phone().orElse("")),
                    Map.of()))
        .withMessageContaining("class with Optional fields");
  }
}
