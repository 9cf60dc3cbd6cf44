package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Derived;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.WriteEndpoint;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A request, an argument or a row has no state that its encoding omits. */
class EncodedStateTest {
  static final class EmptyInitialValue {
    public String note = "";
    transient boolean hasNote;

    public void setNote(String value) {
      note = value;
      hasNote = true;
    }
  }

  static final class NonEmptyInitialValue {
    public String tenant = "alice";
    transient boolean hasTenant;
  }

  static final class ScopedInitialValue {
    static final ScopedValue<Integer> LIMIT = ScopedValue.newInstance();

    public int limit = LIMIT.orElse(10);
    @JsonIgnore boolean hasLimit;
  }

  static final class CountingPatch {
    public @Nullable String email;
    @Derived transient int changeCount;
    @JsonIgnore int presenceMask;
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  static final class WrappedPatch {
    public @Nullable String phone;
    @JsonIgnore int presenceMask;
  }

  static final class InvertedPatch {
    public @Nullable String phone;
    @JsonIgnore int absenceMask = 1;
  }

  @JsonIgnoreProperties(value = "pin_code", allowSetters = true)
  record WriteOnlyLogin(String user, @JsonProperty("pin_code") int pin) {}

  static final class IgnoredGetter {
    public String user = "ann";
    private @Nullable String pin;

    @JsonIgnore
    public @Nullable String getPin() {
      return pin;
    }

    @JsonProperty
    public void setPin(String value) {
      pin = value;
    }
  }

  record Card(String user, String pin) {}

  record Wallet(@JsonIgnoreProperties("pin") List<Card> cards) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Credential {}

  record Password(String user, @JsonIgnore String secret) implements Credential {}

  record Nested(Map<String, List<Optional<Credential>>> credentials) {}

  static final class TreeNode {
    public @Nullable TreeNode parent;

    @JsonIgnoreProperties(value = "parent", allowSetters = true)
    public List<TreeNode> children = List.of();
  }

  static Stream<Arguments> listRefusedTypes() {
    return Stream.of(
        Arguments.of(EmptyInitialValue.class, "EmptyInitialValue.hasNote"),
        Arguments.of(NonEmptyInitialValue.class, "NonEmptyInitialValue.hasTenant"),
        Arguments.of(ScopedInitialValue.class, "ScopedInitialValue.hasLimit"),
        Arguments.of(CountingPatch.class, "CountingPatch.presenceMask"),
        Arguments.of(WrappedPatch.class, "WrappedPatch.presenceMask"),
        Arguments.of(InvertedPatch[].class, "InvertedPatch.absenceMask"),
        Arguments.of(WriteOnlyLogin.class, "WriteOnlyLogin.pin"),
        Arguments.of(IgnoredGetter.class, "IgnoredGetter.pin"),
        Arguments.of(Wallet.class, "Card.pin"),
        Arguments.of(TreeNode.class, "TreeNode.parent"),
        Arguments.of(Nested.class, "Password.secret"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("listRefusedTypes")
  <T> void refusesDeclarationOfTypeWithOmittedField(Class<T> type, String field) {
    Table<Long> table = Table.of("rows", Long.class);
    List<ThrowingCallable> declarations =
        List.of(
            () -> ReadEndpoint.of("shop.read", type, Long.class),
            () -> WriteEndpoint.of("shop.write", type, Long.class),
            () -> Table.of("rows", type),
            () ->
                UpdateFunction.of("set", table, type, Long.class, (_, _) -> new Update<>(1L, 1L)));

    for (ThrowingCallable declaration : declarations) {
      assertThatIllegalArgumentException()
          .isThrownBy(declaration)
          .withMessageContainingAll(type.getName(), field, "Optional", "Derived");
    }
    assertThat(ReadEndpoint.of("shop.read", Long.class, type).getResponseCodec()).isNotNull();
  }

  record Line(int quantity, int cents, @Derived @JsonIgnore int totalCents) {
    Line {
      totalCents = quantity * cents;
    }
  }

  @Test
  void omitsDerivedField() {
    Codec<Line> codec = ReadEndpoint.of("shop.read", Line.class, Long.class).getRequestCodec();

    byte[] json = JsonCodec.encodeArgument(codec, new Line(2, 3, 0));

    assertThat(json).asString(UTF_8).isEqualTo("{\"quantity\":2,\"cents\":3}");
    assertThat(codec.decode(json).totalCents()).isEqualTo(6);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
  interface Open {}

  record Complete(int id) implements Open {}

  record Partial(int id, @JsonIgnore boolean isGiven) implements Open {}

  @Test
  void refusesOpenSubtypeWhenItIsEncoded() {
    Table<Open> table = Table.of("rows", Open.class);

    assertThat(JsonCodec.encodeArgument(table.getCodec(), new Complete(1))).isNotEmpty();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> JsonCodec.encodeArgument(table.getCodec(), new Partial(1, false)))
        .withMessageContaining("Partial.isGiven");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Batch().put(table.getKey(1), new Partial(1, false)))
        .withMessageContaining("Partial.isGiven");
  }

  static final class UnannotatedFlag {
    public @Nullable String phone;

    @SuppressWarnings("UnusedVariable") // The codec compares it.
    private boolean hasPhone;

    public void setPhone(@Nullable String value) {
      phone = value;
      hasPhone = true;
    }
  }

  @Test
  void refusesValueWhosePrivateFlagWouldChange() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                JsonCodec.encodeArgument(Codec.json(UnannotatedFlag.class), new UnannotatedFlag()))
        .withMessageContaining(".hasPhone");
  }

  static final class DerivedTreeNode {
    @Derived public @Nullable DerivedTreeNode parent;

    @JsonIgnoreProperties(value = "parent", allowSetters = true)
    public List<DerivedTreeNode> children = List.of();
  }

  @Test
  void omitsDerivedBackReference() {
    var child = new DerivedTreeNode();
    var parent = new DerivedTreeNode();
    child.parent = parent;
    parent.children = List.of(child);
    Codec<DerivedTreeNode> codec =
        ReadEndpoint.of("shop.read", DerivedTreeNode.class, Long.class).getRequestCodec();

    assertThat(codec.decode(JsonCodec.encodeArgument(codec, parent)).children).hasSize(1);
  }
}
