package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.pulsecache.api.Codec;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A call never silently drops a field that a client can send. */
class WriteOnlyFieldsTest {
  @JsonIgnoreProperties(value = "pin", allowSetters = true)
  record Login(String user, @Nullable String pin) {}

  @JsonIgnoreProperties(value = "pin_code", allowSetters = true)
  record RenamedLogin(String user, @JsonProperty("pin_code") int pin) {}

  static final class SetterLogin {
    public String user = "ann";
    @JsonIgnore private @Nullable String pin;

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

  record Wallet(@JsonIgnoreProperties(value = "pin", allowSetters = true) List<Card> cards) {}

  @Test
  void refusesValueThatIsIgnoredOnlyOnOutput() {
    var login = new SetterLogin();
    login.setPin("1234");

    assertRefused(Login.class, new Login("ann", "1234"));
    assertRefused(RenamedLogin.class, new RenamedLogin("ann", 1234));
    assertRefused(SetterLogin.class, login);
    assertRefused(Wallet.class, new Wallet(List.of(new Card("ann", "1234"))));
  }

  @Test
  void sendsRequestWhoseWriteOnlyFieldIsCleared() {
    assertSentWithoutPin(Login.class, new Login("ann", null));
    assertSentWithoutPin(RenamedLogin.class, new RenamedLogin("ann", 0));
    assertSentWithoutPin(SetterLogin.class, new SetterLogin());
  }

  record IgnoredComponent(String user, @JsonIgnore String pin) {}

  record NamedComponent(String user, @JsonIgnore @JsonProperty("pin_code") String pin) {}

  @JsonIgnoreProperties("pin")
  record IgnoredName(String user, String pin) {}

  record IgnoringOwner(@JsonIgnoreProperties("pin") Card card) {}

  static final class IgnoredGetter {
    public String user = "ann";
    private @Nullable String pin;

    @JsonIgnore
    public @Nullable String getPin() {
      return pin;
    }

    public void setPin(String value) {
      pin = value;
    }
  }

  @Test
  void omitsFieldThatIsIgnoredOnInputToo() {
    var login = new IgnoredGetter();
    login.setPin("1234");

    assertSentWithoutPin(IgnoredComponent.class, new IgnoredComponent("ann", "1234"));
    assertSentWithoutPin(IgnoredName.class, new IgnoredName("ann", "1234"));
    assertSentWithoutPin(IgnoringOwner.class, new IgnoringOwner(new Card("ann", "1234")));
    assertSentWithoutPin(IgnoredGetter.class, login);
    assertSentWithoutPin(NamedComponent.class, new NamedComponent("ann", "1234"));
  }

  static final class TreeNode {
    public String user = "ann";
    public @Nullable TreeNode parent;

    @JsonIgnoreProperties(value = "parent", allowSetters = true)
    public List<TreeNode> children = List.of();
  }

  @Test
  void omitsBackReference() {
    var child = new TreeNode();
    var parent = new TreeNode();
    child.parent = parent;
    parent.children = List.of(child);

    assertSentWithoutPin(TreeNode.class, parent);
  }

  private static <A> void assertRefused(Class<A> type, A request) {
    for (Supplier<byte[]> encoder : listEncoders(type, request)) {
      assertThatIllegalArgumentException()
          .as(type.getName())
          .isThrownBy(encoder::get)
          .withMessageContaining(".pin is ignored on output");
    }
  }

  private static <A> void assertSentWithoutPin(Class<A> type, A request) {
    for (Supplier<byte[]> encoder : listEncoders(type, request)) {
      assertThat(new String(encoder.get(), UTF_8)).contains("ann").doesNotContain("pin");
    }
  }

  private static <A> List<Supplier<byte[]>> listEncoders(Class<A> type, A request) {
    Codec<A> codec = Codec.json(type);
    return List.of(
        () -> JsonCodec.encodeRequest(codec, request),
        () -> JsonCodec.encodePatch(codec, request),
        () -> JsonCodec.encodeAllFields(codec, request));
  }
}
