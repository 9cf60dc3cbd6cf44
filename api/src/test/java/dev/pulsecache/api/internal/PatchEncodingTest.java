package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Derived;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The receiver of a request or argument can tell its omitted fields from the cleared ones. */
@SuppressWarnings("NullableOptional") // Null keeps a value, and an empty Optional clears it.
class PatchEncodingTest {
  @JsonInclude(JsonInclude.Include.NON_ABSENT)
  static final class OptionalPatch {
    public @Nullable Optional<String> email;
    public @Nullable Optional<String> phone;
    @Derived transient long creationTimeNs = System.nanoTime();
  }

  private static <A> A transferArgument(Class<A> type, A argument) {
    Codec<A> codec = Codec.json(type);
    return codec.decode(JsonCodec.encodeArgument(codec, argument));
  }

  @Test
  void sendsEmptyOptionalThatAnnotationOmits() {
    var patch = new OptionalPatch();
    patch.phone = Optional.empty();

    OptionalPatch received = transferArgument(OptionalPatch.class, patch);

    assertThat(received.email).isNull();
    assertThat(received.phone).isEmpty();
  }

  record Patches(List<OptionalPatch> patches) {}

  @Test
  void keepsEachElementOfList() {
    var clearing = new OptionalPatch();
    clearing.phone = Optional.empty();

    assertThat(
            transferArgument(Patches.class, new Patches(List.of(clearing, new OptionalPatch())))
                .patches())
        .extracting(patch -> patch.phone)
        .containsExactly(Optional.empty(), null);
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Note {
    public @Nullable String text = "none";
  }

  @Test
  void sendsNullOfFieldWithInitialValue() {
    var note = new Note();
    note.text = null;

    assertThat(transferArgument(Note.class, note).text).isNull();
  }

  static final class SourcedPatch {
    public @Nullable OptionalInt credit;
    public @Nullable Optional<String> phone;
    public @Nullable String source = "web";
  }

  @Test
  void omitsNullOptionalBesideNullThatMustBeSent() {
    var patch = new SourcedPatch();
    patch.source = null;

    assertThat(transferArgument(SourcedPatch.class, patch)).hasAllNullFieldsOrProperties();
  }

  @Test
  void forwardsOptionalThatClientOmitted() {
    SourcedPatch request = Codec.json(SourcedPatch.class).decodeRequestBody("{}".getBytes(UTF_8));

    assertThat(request.phone).isNull();
    assertThat(transferArgument(SourcedPatch.class, request).phone).isNull();
  }

  static final class DefaultedPatch {
    public @Nullable Optional<String> phone = Optional.of("unlisted");
  }

  @Test
  void refusesNullOptionalThatInitializerWouldReplace() {
    var patch = new DefaultedPatch();
    patch.phone = null;

    assertThatIllegalArgumentException()
        .isThrownBy(() -> transferArgument(DefaultedPatch.class, patch))
        .withMessageContaining(".phone");
  }
}
