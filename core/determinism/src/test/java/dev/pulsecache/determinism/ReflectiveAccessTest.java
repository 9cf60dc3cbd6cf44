package dev.pulsecache.determinism;

import static dev.pulsecache.determinism.CheckedRunTest.findMember;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.PulseConstant;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Table;
import dev.pulsecache.determinism.allowlist.Profile;
import dev.pulsecache.determinism.allowlist.TrustedCalls;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.example.model.Model;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.json.JsonMapper;

/** Libraries create objects, call getters and read fields without passing a hook. */
@SuppressWarnings({"ImmutableEnumChecker", "UnusedVariable"}) // Jackson reads the mutable fields.
class ReflectiveAccessTest {
  private static final String PREFIX = ReflectiveAccessTest.class.getName();
  private static final String OFFER = Model.Offer.class.getName() + ".*";
  private static final ObjectMapper MAPPER = new JsonMapper();
  private static final ObjectMapper FIELD_MAPPER =
      JsonMapper.builder()
          .changeDefaultVisibility(checker -> checker.withFieldVisibility(Visibility.ANY))
          .build();
  private static final TypeReference<List<Model.Offer>> OFFER_LIST = new TypeReference<>() {};
  private static final ObjectReader OFFER_READER = MAPPER.readerForListOf(Model.Offer.class);
  private static final Table<Order> ORDERS = Table.of("orders", Order.class);
  private static final Table<Long> TIMES = Table.of("times", new Model.ClockCodec());
  private static final Codec<Label> LABEL_CODEC = Codec.json(Label.class);
  private static final Config CONFIG = new Config();
  private static final DeclaredConfig DECLARED_CONFIG = new DeclaredConfig();
  private static final InheritedVisibility INHERITED_VISIBILITY = new InheritedVisibility();
  private static final AnnotatedSetter ANNOTATED_SETTER = new AnnotatedSetter();
  private static final Reply SHARED_REPLY = new Reply("a");

  record Order(Map<String, List<Model.Offer>> offers) {}

  record Price(BigDecimal amount, Model.Currency currency, Instant start, Date end, Tier tier) {}

  record Reply(String sku) implements Model.Stamped {}

  @JsonSubTypes(@JsonSubTypes.Type(Model.Offer.class))
  interface Promotion {}

  interface OfferRepository {
    Optional<Model.Offer> findOffer(String sku);
  }

  enum Tier {
    GOLD;

    @JsonValue final BigDecimal rate = BigDecimal.ONE;
  }

  enum Label {
    TITLE;

    @JsonValue String text = "old";
  }

  static final class Config {
    private final String name = String.valueOf(1);
    private int rate;
  }

  static final class DeclaredConfig {
    @PulseConstant private int rate;
  }

  @JsonAutoDetect(fieldVisibility = Visibility.ANY)
  static class Visible {}

  static final class InheritedVisibility extends Visible {
    private int rate;
  }

  static final class AnnotatedSetter {
    private int rate;

    @JsonProperty
    void setRate(int rate) {
      this.rate = rate;
    }
  }

  static final class NumberingSerializer extends ValueSerializer<String> {
    private int count;

    @Override
    public void serialize(String value, JsonGenerator generator, SerializationContext context) {
      generator.writeString(value + count++);
    }
  }

  record Numbered(@JsonSerialize(using = NumberingSerializer.class) String name) {}

  @BeforeAll
  static void instrumentTests() {
    CheckedRunTest.instrumentTests();
  }

  private static CodePolicy createPolicy() {
    return new CodePolicy(Profile.JAVA_HANDLER, TrustedCalls.NONE);
  }

  @Test
  void permitsOrdinaryBinding() {
    assertThat(
            findMember(
                () ->
                    MAPPER.writeValueAsString(
                        List.of(
                            MAPPER.readValue("{}", Price.class),
                            MAPPER.readValue("[]", new TypeReference<List<Price>>() {}),
                            Tier.values(),
                            Model.Currency.EUR,
                            DECLARED_CONFIG))))
        .isNull();
  }

  @Test
  void refusesTypeOfAnotherOrganization() {
    assertThat(findMember(() -> MAPPER.readValue("null", Model.Offer.class))).isEqualTo(OFFER);
    assertThat(findMember(() -> MAPPER.readValue("null", Order[].class))).isEqualTo(OFFER);
    assertThat(findMember(() -> Promotion.class)).isEqualTo(OFFER);
    assertThat(findMember(() -> new TypeReference<List<Order>>() {})).isEqualTo(OFFER);
    assertThat(findMember(() -> OFFER_LIST)).isEqualTo(OFFER);
    assertThat(findMember(() -> OFFER_READER)).isEqualTo(OFFER);
    assertThat(findMember(() -> ORDERS)).isEqualTo(OFFER);
    assertThat(findMember(() -> ORDERS, "org.example.model.**")).isNull();
  }

  @Test
  void refusesSignatureOfAnotherOrganization() {
    var endpoint = ReadEndpoint.of("shop.get_order", String.class, Order.class);
    Runnable handler = () -> {};

    var code = new CheckedCode(createPolicy(), handler, endpoint);

    assertThat(code.createRun().getViolation().member()).isEqualTo(OFFER);
  }

  @Test
  void refusesProxyThatReturnsTypeOfAnotherOrganization() {
    InvocationHandler handler = (_, _, _) -> null;
    Object repository =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {OfferRepository.class}, handler);
    var run =
        new CheckedRun(
            createPolicy(),
            new RunListener() {
              @Override
              public void handleViolation(Violation violation) {}

              @Override
              public boolean isTracked(Object object) {
                return true;
              }
            });

    assertThat(run.findMutableClass(repository)).isEqualTo(Model.Offer.class);
  }

  @Test
  void refusesOtherUncheckedCode() {
    String getter = Model.Stamped.class.getName() + ".getServedAtNs";

    assertThat(findMember(() -> new Reply("a"))).isEqualTo(getter);
    assertThat(findMember(() -> SHARED_REPLY)).isEqualTo(getter);
    assertThat(findMember(() -> "" + Model.Flag.ON)).startsWith(Model.Flag.class.getName());
    assertThat(findMember(() -> Model.Flag.values())).startsWith(Model.Flag.class.getName());
    assertThat(findMember(() -> TIMES)).isEqualTo(Model.ClockCodec.class.getName() + ".*");
    assertThat(findMember(() -> MAPPER.convertValue(Map.of(), Random.class)))
        .isEqualTo("java.util.Random.*");
  }

  @Test
  void refusesEnumWithFieldThatJacksonReads() {
    assertThat(findMember(() -> Label.values())).isEqualTo(Label.class.getName());
    assertThat(findMember(() -> Label.valueOf("TITLE"))).isEqualTo(Label.class.getName());
    assertThat(findMember(() -> LABEL_CODEC)).isEqualTo(PREFIX + ".LABEL_CODEC");
  }

  @Test
  void refusesMutableObjectWithAnyJacksonAnnotation() {
    assertThat(findMember(() -> INHERITED_VISIBILITY)).isEqualTo(PREFIX + ".INHERITED_VISIBILITY");
    assertThat(findMember(() -> ANNOTATED_SETTER)).isEqualTo(PREFIX + ".ANNOTATED_SETTER");
  }

  @Test
  void refusesMutableObjectTogetherWithSharedMapper() {
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      assertThat(findMember(() -> CONFIG.name)).isNull();
      assertThat(findMember(() -> FIELD_MAPPER.writeValueAsString(CONFIG)))
          .isEqualTo(Config.class.getName());
      assertThat(findMember(() -> List.of(CONFIG, FIELD_MAPPER))).isEqualTo(Config.class.getName());
    }
  }

  @Test
  void treatsSerializerAsSharedInRunThatCreatesIt() {
    assertThat(findMember(() -> MAPPER.writeValueAsString(new Numbered("a"))))
        .isEqualTo(NumberingSerializer.class.getName() + ".count");
    assertThat(findMember(() -> new NumberingSerializer().count)).isNull();
  }
}
