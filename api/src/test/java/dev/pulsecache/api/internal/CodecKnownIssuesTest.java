package dev.pulsecache.api.internal;

import static dev.pulsecache.api.internal.UpdateVersionsTest.applyUpdate;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.internal.UpdateVersionsTest.SparseProduct;
import dev.pulsecache.api.internal.UpdateVersionsTest.WrappedCodec;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CodecKnownIssuesTest {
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
}
