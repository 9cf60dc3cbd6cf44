package dev.pulsecache.api.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.pulsecache.api.Codec;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An update function can tell the omitted fields of its argument from the cleared ones. */
class PatchEncodingTest {
  @JsonInclude(JsonInclude.Include.NON_ABSENT)
  @SuppressWarnings("NullableOptional") // Null keeps a value, and an empty Optional clears it.
  static final class OptionalPatch {
    public @Nullable Optional<String> email;
    public @Nullable Optional<String> phone;
    transient long creationTimeNs = System.nanoTime();
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class FlagPatch {
    public @Nullable String email;
    public @Nullable String phone;
    @JsonIgnore boolean hasEmail;
    @JsonIgnore boolean hasPhone;

    public void setEmail(@Nullable String value) {
      email = value;
      hasEmail = true;
    }

    public void setPhone(@Nullable String value) {
      phone = value;
      hasPhone = true;
    }
  }

  private static <A> A transferArgument(Class<A> type, A argument) {
    Codec<A> codec = Codec.json(type);
    return codec.decode(JsonCodec.encodeAllFields(codec, argument));
  }

  @Test
  void sendsEmptyOptionalThatAnnotationOmits() {
    var patch = new OptionalPatch();
    patch.phone = Optional.empty();

    OptionalPatch received = transferArgument(OptionalPatch.class, patch);

    assertThat(received.email).isNull();
    assertThat(received.phone).isEmpty();
  }

  @Test
  void sendsNullThatSetterHasRecorded() {
    var patch = new FlagPatch();
    patch.setEmail("new");
    patch.setPhone(null);

    assertThat(transferArgument(FlagPatch.class, patch))
        .usingRecursiveComparison()
        .isEqualTo(patch);
  }

  @Test
  void refusesRecordedNullBesideOmittedOne() {
    var patch = new FlagPatch();
    patch.setPhone(null);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> transferArgument(FlagPatch.class, patch))
        .withMessageContaining("hasPhone");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Note {
    public @Nullable String text = "none";
    transient int cachedLength;
  }

  @Test
  void sendsNullOfFieldWithInitialValue() {
    var note = new Note();
    note.text = null;

    assertThat(transferArgument(Note.class, note).text).isNull();
  }
}
