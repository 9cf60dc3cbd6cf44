package dev.pulsecache.api.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.pulsecache.api.Codec;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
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

  static <A> A transferArgument(Class<A> type, A argument) {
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

  @SuppressWarnings("NullableOptional") // Null keeps a value.
  static final class SourcedPatch {
    public @Nullable Optional<String> phone;
    public @Nullable String source = "web";
  }

  @Test
  void omitsNullOptionalBesideNullThatMustBeSent() {
    var patch = new SourcedPatch();
    patch.source = null;

    assertThat(transferArgument(SourcedPatch.class, patch)).hasAllNullFieldsOrProperties();
  }

  record Patches(List<FlagPatch> patches) {}

  @Test
  void refusesElementsThatNeedDifferentRules() {
    var clearing = new FlagPatch();
    clearing.setEmail("new");
    clearing.setPhone(null);
    var patches = new Patches(List.of(clearing, new FlagPatch()));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> transferArgument(Patches.class, patches))
        .withMessageContaining("hasPhone");
  }

  @SuppressWarnings("NullableOptional") // Null keeps a value.
  static final class StampedPatch {
    private static final AtomicLong instanceCount = new AtomicLong();

    public @Nullable Optional<String> phone;
    @JsonIgnore long creationTick = instanceCount.incrementAndGet() / 11;
  }

  @Test
  void ignoresClockThatTicksBetweenEncodings() {
    for (int index = 0; index < 22; index++) {
      assertThat(transferArgument(StampedPatch.class, new StampedPatch()).phone).isNull();
    }
  }

  static final class NamesPatch {
    public @Nullable String email;
    public @Nullable String phone;
    @JsonIgnore final Set<String> givenNames = new HashSet<>();

    public void setEmail(@Nullable String value) {
      email = value;
      givenNames.add("email");
    }

    public void setPhone(@Nullable String value) {
      phone = value;
      givenNames.add("phone");
    }
  }

  @Test
  void omitsNullThatSetterWouldRecordByName() {
    var patch = new NamesPatch();
    patch.setEmail("new");

    assertThat(transferArgument(NamesPatch.class, patch).givenNames).containsExactly("email");
  }
}
