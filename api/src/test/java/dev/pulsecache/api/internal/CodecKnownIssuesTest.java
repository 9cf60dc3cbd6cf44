package dev.pulsecache.api.internal;

import static dev.pulsecache.api.internal.UpdateVersionsTest.applyUpdate;
import static dev.pulsecache.api.internal.UpdateVersionsTest.replaceBasket;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.internal.UpdateVersionsTest.Basket;
import dev.pulsecache.api.internal.UpdateVersionsTest.Food;
import dev.pulsecache.api.internal.UpdateVersionsTest.Gift;
import dev.pulsecache.api.internal.UpdateVersionsTest.SparseProduct;
import dev.pulsecache.api.internal.UpdateVersionsTest.WrappedCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;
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
      value = "A call of a read turns a client's omitted Optional field into an empty one",
      withExceptions = AssertionError.class)
  void forwardsOmittedOptionalToRead() {
    Codec<PatchEncodingTest.SourcedPatch> codec = Codec.json(PatchEncodingTest.SourcedPatch.class);
    var request = codec.decodeRequestBody("{}".getBytes(UTF_8));

    assertThat(codec.decode(JsonCodec.encodeRequest(codec, request)).phone)
        .isEqualTo(request.phone);
  }

  static final class NoteRequest {
    public String note = "";
    transient boolean hasNote;

    public void setNote(String value) {
      note = value;
      hasNote = true;
    }
  }

  record NoteRecord(@Nullable String note) {}

  @Test
  @ExpectedToFail(
      value = "An empty initial value is omitted, so a callee without that initializer gets null",
      withExceptions = AssertionError.class)
  void sendsEmptyInitialValueToCalleeWithAnotherType() {
    byte[] json = JsonCodec.encodeRequest(Codec.json(NoteRequest.class), new NoteRequest());

    assertThat(Codec.json(NoteRecord.class).decode(json).note()).isEmpty();
  }

  static final class CountingPatch {
    public @Nullable String email;
    public @Nullable String phone;
    public @Nullable String city;
    @JsonIgnore int presenceMask;
    transient int changeCount;

    public void setEmail(@Nullable String value) {
      email = value;
      recordChange(1);
    }

    public void setPhone(@Nullable String value) {
      phone = value;
      recordChange(2);
    }

    public void setCity(@Nullable String value) {
      city = value;
      recordChange(4);
    }

    private void recordChange(int bit) {
      presenceMask |= bit;
      changeCount++;
    }
  }

  @Test
  @ExpectedToFail(
      value = "A counter of setter calls is taken for a presence flag",
      withExceptions = AssertionError.class)
  void preservesMaskBesideCounter() {
    Codec<CountingPatch> codec = Codec.json(CountingPatch.class);
    var patch = new CountingPatch();
    patch.setEmail(null);
    patch.setPhone(null);

    assertThat(codec.decode(JsonCodec.encodeRequest(codec, patch)).presenceMask)
        .isEqualTo(patch.presenceMask);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  static final class WrappedPatch {
    public @Nullable String phone;
    @JsonIgnore int presenceMask;

    public void setPhone(@Nullable String value) {
      phone = value;
      presenceMask |= 1;
    }
  }

  @Test
  @ExpectedToFail(
      value = "The presence flags of a patch inside a type wrapper are not found",
      withExceptions = AssertionError.class)
  void preservesMaskOfWrappedPatch() {
    assertThat(
            PatchEncodingTest.transferArgument(WrappedPatch.class, new WrappedPatch()).presenceMask)
        .isZero();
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

  @Test
  @ExpectedToFail(
      value = "An initial value that is not empty is sent, so its setter records it as given",
      withExceptions = AssertionError.class)
  void preservesUnsetFlagOfInitialValue() {
    var request = new PatchEncodingTest.TenantRequest();

    assertThat(
            PatchEncodingTest.transferArgument(PatchEncodingTest.TenantRequest.class, request)
                .hasTenant)
        .isFalse();
  }

  static final class InvertedPatch {
    public @Nullable String phone;
    @JsonIgnore int absenceMask = 1;

    public void setPhone(@Nullable String value) {
      phone = value;
      absenceMask = 0;
    }
  }

  @Test
  @ExpectedToFail(
      value = "A bit or name that a setter removes is not found as a flag",
      withExceptions = AssertionError.class)
  void preservesMaskOfOmittedFields() {
    assertThat(
            PatchEncodingTest.transferArgument(InvertedPatch.class, new InvertedPatch())
                .absenceMask)
        .isOne();
  }

  static final class ScopedPatch {
    static final ScopedValue<Integer> LIMIT = ScopedValue.newInstance();

    public int limit = LIMIT.orElse(10);
    @JsonIgnore boolean hasLimit;

    public void setLimit(int value) {
      limit = value;
      hasLimit = true;
    }
  }

  @Test
  @ExpectedToFail(
      value = "The callee initializes a field that was not given and was zero at the caller",
      withExceptions = AssertionError.class)
  void preservesInitialValueThatIsZeroOnlyAtTheCaller() {
    Codec<ScopedPatch> codec = Codec.json(ScopedPatch.class);
    byte[] json =
        ScopedValue.where(ScopedPatch.LIMIT, 0)
            .call(() -> JsonCodec.encodePatch(codec, new ScopedPatch()));

    assertThat(codec.decode(json).limit).isZero();
  }
}
