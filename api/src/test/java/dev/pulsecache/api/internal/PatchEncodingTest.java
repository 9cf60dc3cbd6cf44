package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.pulsecache.api.Codec;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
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
  void sendsRecordedNullBesideOmittedOne() {
    var patch = new FlagPatch();
    patch.setPhone(null);

    assertTransferredExactly(FlagPatch.class, patch);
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

  record Patches(List<FlagPatch> patches) {}

  @Test
  void sendsElementsThatNeedDifferentRules() {
    var clearing = new FlagPatch();
    clearing.setEmail("new");
    clearing.setPhone(null);
    var patches = new Patches(List.of(clearing, new FlagPatch()));

    assertTransferredExactly(Patches.class, patches);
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

  private static <A> void assertTransferredExactly(Class<A> type, A patch) {
    Codec<A> codec = Codec.json(type);
    for (A received :
        List.of(transferArgument(type, patch), codec.decode(JsonCodec.encodePatch(codec, patch)))) {
      assertThat(received)
          .usingRecursiveComparison()
          .ignoringFieldsMatchingRegexes(".*creationTick")
          .isEqualTo(patch);
    }
  }

  @Test
  void tellsClearedFieldFromOmittedOneByRecordedNames() {
    var patch = new NamesPatch();
    patch.setPhone(null);

    assertTransferredExactly(NamesPatch.class, patch);
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class MaskPatch {
    public final String id;
    public @Nullable String email;
    public @Nullable String source = "";
    public int age;
    @JsonIgnore long presenceMask;
    @JsonIgnore long creationTick = StampedPatch.instanceCount.incrementAndGet();

    @JsonCreator
    MaskPatch(@JsonProperty("id") String id) {
      this.id = Objects.requireNonNull(id);
    }

    public void setEmail(@Nullable String value) {
      email = value;
      presenceMask |= 1;
    }

    public void setSource(@Nullable String value) {
      source = value;
      presenceMask |= 2;
    }

    public void setAge(int value) {
      age = value;
      presenceMask |= 4;
    }
  }

  static final class Envelope {
    @JsonUnwrapped(prefix = "new_")
    public @Nullable NamesPatch patch;
  }

  @Test
  void preservesRecordedNamesOfUnwrappedPatch() {
    var envelope = new Envelope();
    envelope.patch = new NamesPatch();
    envelope.patch.setPhone(null);

    assertTransferredExactly(Envelope.class, envelope);
  }

  @Test
  void preservesEveryPresenceMask() {
    for (int mask = 0; mask < 8; mask++) {
      var patch = new MaskPatch("a");
      if ((mask & 1) != 0) {
        patch.setEmail(null);
      }
      if ((mask & 2) != 0) {
        patch.setSource(null);
      }
      if ((mask & 4) != 0) {
        patch.setAge(0);
      }

      assertTransferredExactly(MaskPatch.class, patch);
    }
  }

  @Test
  void sendsValueWhoseFlagWasReset() {
    var patch = new NamesPatch();
    patch.setEmail("new");
    patch.givenNames.clear();

    NamesPatch received = transferArgument(NamesPatch.class, patch);

    assertThat(received.email).isEqualTo("new");
    assertThat(received.givenNames).containsExactly("email");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class MarkerPatch {
    public @Nullable String email;
    public @Nullable String phone;
    @JsonIgnore @Nullable Object emailMarker;
    @JsonIgnore @Nullable Object phoneMarker;

    public void setEmail(@Nullable String value) {
      email = value;
      emailMarker = new Object();
    }

    public void setPhone(@Nullable String value) {
      phone = value;
      phoneMarker = new Object();
    }
  }

  @Test
  void refusesNullThatAnObjectRecordsBesideOmittedOne() {
    var patch = new MarkerPatch();
    patch.setPhone(null);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> transferArgument(MarkerPatch.class, patch))
        .withMessageContaining("phoneMarker");
  }

  @Test
  void refusesElementsThatNeedDifferentRules() {
    var clearing = new MarkerPatch();
    clearing.setEmail("new");
    clearing.setPhone(null);
    MarkerPatch[] patches = {clearing, new MarkerPatch()};

    assertThatIllegalArgumentException()
        .isThrownBy(() -> transferArgument(MarkerPatch[].class, patches))
        .withMessageContaining("phoneMarker");
  }

  static final class Presence {
    int mask;
  }

  static final class HolderPatch {
    public @Nullable String phone;
    private final transient Presence presence = new Presence();

    public void setPhone(@Nullable String value) {
      phone = value;
      presence.mask |= 1;
    }
  }

  @Test
  void preservesMaskInObjectOfTheApplication() {
    assertThat(transferArgument(HolderPatch.class, new HolderPatch()).presence.mask).isZero();
  }

  @SuppressWarnings("NullableOptional") // A read's callee gets it as empty.
  static final class Filter {
    public NamesPatch contact = new NamesPatch();
    public @Nullable Optional<String> city;
  }

  @Test
  void readRequestKeepsItsFlagsAndGetsEmptyOptional() {
    Codec<Filter> codec = Codec.json(Filter.class);
    var filter = new Filter();
    filter.contact.setPhone(null);

    Filter received = codec.decode(JsonCodec.encodeRequest(codec, filter));

    assertThat(received.contact.givenNames).containsExactly("phone");
    assertThat(received.city).isEmpty();
  }

  static final class DayFilter {
    private static final AtomicLong currentDay = new AtomicLong();

    public long day = currentDay.get();
    @JsonIgnore boolean hasDay;

    public void setDay(long value) {
      day = value;
      hasDay = true;
    }
  }

  @Test
  void keyOfReadDependsOnOmittedDefault() {
    Codec<DayFilter> codec = Codec.json(DayFilter.class);
    byte[] key = JsonCodec.encodeRequest(codec, new DayFilter());
    assertThat(codec.decode(key).hasDay).isFalse();
    assertThat(JsonCodec.encodeRequest(codec, new DayFilter())).isEqualTo(key);

    DayFilter.currentDay.incrementAndGet();

    assertThat(JsonCodec.encodeRequest(codec, new DayFilter())).isNotEqualTo(key);
  }

  static final class GetterPatch {
    private @Nullable String phone;
    @JsonIgnore boolean hasPhone;

    public Optional<String> getPhone() {
      return Optional.ofNullable(phone);
    }

    public void setPhone(@Nullable String value) {
      phone = value;
      hasPhone = true;
    }
  }

  @Test
  void preservesFlagOfPropertyWithOptionalGetter() {
    var patch = new GetterPatch();
    assertTransferredExactly(GetterPatch.class, patch);

    patch.setPhone(null);
    assertTransferredExactly(GetterPatch.class, patch);
  }

  @SuppressWarnings("NullableOptional") // Null until it is set.
  static final class TrackedContact {
    public @Nullable Optional<String> phone;
    transient boolean isModified;

    public void setPhone(Optional<String> value) {
      phone = value;
      isModified = true;
    }
  }

  @Test
  void sendsEmptyOptionalWhoseFlagIsNotSet() {
    var contact = new TrackedContact();
    contact.phone = Optional.empty();

    assertThat(transferArgument(TrackedContact.class, contact).phone).isEmpty();
  }

  static final class ClearingPatch {
    public @Nullable String email;
    public @Nullable String phone;
    @JsonIgnore int clearedMask;

    public void setEmail(@Nullable String value) {
      email = value;
      clearedMask |= value == null ? 1 : 0;
    }

    public void setPhone(@Nullable String value) {
      phone = value;
      clearedMask |= value == null ? 2 : 0;
    }
  }

  @Test
  void preservesFlagThatOnlyNullSets() {
    var first = new ClearingPatch();
    first.setEmail("new");
    first.setPhone("1");
    var second = new ClearingPatch();
    second.setPhone(null);

    assertTransferredExactly(ClearingPatch.class, first);
    assertTransferredExactly(ClearingPatch.class, second);
  }

  static final class TenantRequest {
    public String tenant = "alice";
    transient boolean hasTenant;

    public void setTenant(String value) {
      tenant = value;
      hasTenant = true;
    }
  }

  @Test
  void sendsInitialValueThatMayDifferAtTheCallee() {
    Codec<TenantRequest> codec = Codec.json(TenantRequest.class);
    var request = new TenantRequest();

    assertThat(
            List.of(
                JsonCodec.encodeRequest(codec, request),
                JsonCodec.encodePatch(codec, request),
                JsonCodec.encodeAllFields(codec, request)))
        .allSatisfy(json -> assertThat(json).asString(UTF_8).contains("alice"));
  }
}
