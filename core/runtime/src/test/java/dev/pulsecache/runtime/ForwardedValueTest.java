package dev.pulsecache.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ReadEndpoint;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A handler that returns a value which it has received shares that value's bytes. */
class ForwardedValueTest {
  record Page(int id, String text) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Page page && id == page.id;
    }

    @Override
    public int hashCode() {
      return id;
    }
  }

  record LaterPage(int id, String text, String addedField) {}

  private static final String TEXT = "x".repeat(1000);
  private static final String PAGE_JSON = "{\"id\":1,\"text\":\"" + TEXT + "\"}";

  @AutoClose private final TestCluster cluster = new TestCluster();

  /** Returns the bodies of four runs that call the leaf. The first call misses. */
  private <R> List<byte[]> fetchBodies(Class<R> type, Record leafValue, UnaryOperator<R> handler) {
    cluster.setField("lease", Map.of("duration", "4s"));
    addLeaf(leafValue.getClass(), leafValue);
    var leaf = ReadEndpoint.of("leaf.get_page", Integer.class, type);
    var front = ReadEndpoint.of("front.get_page", Integer.class, type);
    cluster.addRead(front, (context, _) -> handler.apply(context.call(leaf, 0)));
    cluster.start("front-0", "leaf-0");
    return IntStream.range(0, 4).mapToObj(key -> cluster.invoke(front, key).join().body()).toList();
  }

  private <R> void addLeaf(Class<R> type, Record value) {
    cluster.addRead(
        ReadEndpoint.of("leaf.get_page", Integer.class, type), (_, _) -> type.cast(value));
  }

  @Test
  void unchangedValueSharesItsBytesFromTheMiss() {
    List<byte[]> bodies = fetchBodies(Page.class, new Page(1, TEXT), page -> page);

    assertThat(bodies.getFirst()).asString(UTF_8).isEqualTo(PAGE_JSON);
    assertThat(bodies.getLast()).isSameAs(bodies.getFirst()).isSameAs(bodies.get(1));
  }

  @Test
  void fieldThatOnlyTheCalleeKnowsIsDropped() {
    assertThat(fetchBodies(Page.class, new LaterPage(1, TEXT, "added"), page -> page))
        .map(body -> new String(body, UTF_8))
        .containsOnly(PAGE_JSON);
  }

  @Test
  void equalValueWithOtherContentIsEncoded() {
    assertThat(fetchBodies(Page.class, new Page(1, TEXT), page -> new Page(page.id(), "")))
        .map(body -> new String(body, UTF_8))
        .containsOnly("{\"id\":1,\"text\":\"\"}");
  }
}
