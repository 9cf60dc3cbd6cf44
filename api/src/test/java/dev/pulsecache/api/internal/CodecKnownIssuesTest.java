package dev.pulsecache.api.internal;

import static dev.pulsecache.api.internal.UpdateVersionsTest.applyUpdate;
import static dev.pulsecache.api.internal.UpdateVersionsTest.replaceBasket;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.internal.UpdateVersionsTest.Basket;
import dev.pulsecache.api.internal.UpdateVersionsTest.Food;
import dev.pulsecache.api.internal.UpdateVersionsTest.Gift;
import dev.pulsecache.api.internal.UpdateVersionsTest.SparseProduct;
import dev.pulsecache.api.internal.UpdateVersionsTest.WrappedCodec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CodecKnownIssuesTest {
  /** Reads the first of the comma-separated fields. */
  static final class NameCodec implements Codec<String> {
    @Override
    public byte[] encode(String name) {
      return name.getBytes(UTF_8);
    }

    @Override
    public String decode(byte[] bytes) {
      return new String(bytes, UTF_8).split(",", -1)[0];
    }
  }

  @Test
  @ExpectedToFail(
      value = "An old version of a codec that is not JSON erases a new field",
      withExceptions = AssertionError.class)
  void refusesRowWithFieldThatBinaryCodecIgnores() {
    assertThatThrownBy(
            () ->
                applyUpdate(
                    new NameCodec(), "cake,nuts", Codec.json(Long.class), "1", (row, _) -> row))
        .isInstanceOf(UnknownFieldException.class);
  }

  @Test
  @ExpectedToFail(
      value = "An old caller's argument equals a new one whose custom codec omits a null field",
      withExceptions = AssertionError.class)
  void refusesOldArgumentOfCustomCodecThatOmitsNulls() {
    var codec = new WrappedCodec<>(Codec.json(SparseProduct.class));
    String stored = "{\"name\":\"cake\",\"allergens\":\"nuts\"}";

    assertThatThrownBy(
            () -> applyUpdate(codec, stored, codec, "{\"name\":\"pie\"}", (_, value) -> value))
        .isInstanceOf(UnknownFieldException.class);
  }

  record OldStock(int count) {
    public boolean isListed() {
      return count > 0;
    }
  }

  @Test
  @ExpectedToFail(
      value = "An encoded helper method overwrites a newer version's field of its name",
      withExceptions = AssertionError.class)
  void keepsFieldWithNameOfEncodedHelperMethod() {
    Codec<OldStock> codec = Codec.json(OldStock.class);
    String stored = "{\"count\":5,\"listed\":true}";

    assertThat(
            UpdateVersionsTest.applyUpdate(
                codec, stored, Codec.json(Integer.class), "0", (_, count) -> new OldStock(count)))
        .contains("\"listed\":true");
  }

  @Test
  @ExpectedToFail(
      value = "A moved element is not noticed if one with its field names takes its position",
      withExceptions = AssertionError.class)
  void refusesToMoveElementThatAnotherOneReplaces() {
    var basket = new Basket(List.of(new Gift("a"), new Gift("c")), List.of(new Food()));

    assertThatThrownBy(() -> replaceBasket(basket)).hasMessageContaining("/lines/note");
  }

  @Test
  @ExpectedToFail(
      value = "A custom codec reads an object under an earlier name, so its fields are not tested",
      withExceptions = AssertionError.class)
  void refusesToLoseFieldBeneathAliasOfCustomCodec() {
    var codec = new WrappedCodec<>(Codec.json(RowMigrationTest.Customer.class));
    String stored = "{\"address\":{\"city\":\"a\",\"zip\":1}}";

    assertThatThrownBy(
            () -> applyUpdate(codec, stored, Codec.json(Integer.class), "0", (row, _) -> row))
        .isInstanceOf(UnknownFieldException.class);
  }
}
