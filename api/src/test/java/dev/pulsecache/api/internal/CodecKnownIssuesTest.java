package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CodecKnownIssuesTest {
  record History(SequencedSet<String> skus) {}

  record Product(String name, @Nullable String allergens) {}

  @Test
  @ExpectedToFail(value = "A SequencedSet loses its order", withExceptions = AssertionError.class)
  void keepsOrderOfSequencedSet() {
    Codec<History> codec = Codec.json(History.class);
    var history = new History(new LinkedHashSet<>(List.of("tea", "caviar")));

    assertThat(codec.decode(codec.encode(history)).skus()).containsExactly("tea", "caviar");
  }

  @Test
  @ExpectedToFail(
      value = "An old caller's argument erases a new field",
      withExceptions = AssertionError.class)
  void updateKeepsFieldThatItsCallerLacks() {
    var function =
        UpdateFunction.of(
            "set",
            Table.of("products", Product.class),
            Product.class,
            Boolean.class,
            (_, product) -> new Update<>(product, true));
    byte[] stored = Codec.json(Product.class).encode(new Product("cake", "nuts"));

    assertThat(function.applyEncoded(stored, "{\"name\":\"pie\"}".getBytes(UTF_8)).value())
        .asString(UTF_8)
        .contains("nuts");
  }
}
