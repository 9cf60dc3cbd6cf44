package dev.pulsecache.determinism;

import static dev.pulsecache.determinism.CheckedRunTest.findMember;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.example.model.Model;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.InjectableValues;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.cfg.ContextAttributes;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.BasicPolymorphicTypeValidator;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.SimpleBeanPropertyFilter;
import tools.jackson.databind.ser.std.SimpleFilterProvider;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** Jackson may reach only checked code, whatever its annotations, modules and mix-ins select. */
class MapperConfigurationTest {
  private static final String SERIALIZER = Model.ClockSerializer.class.getName() + ".*";
  private static final ObjectMapper MAPPER = new JsonMapper();
  private static final ObjectMapper ORDINARY_MAPPER =
      JsonMapper.builder()
          .enable(SerializationFeature.INDENT_OUTPUT)
          .addModule(new SimpleModule().addSerializer(Long.class, ToStringSerializer.instance))
          .addMixIn(Item.class, RenamingMixIn.class)
          .build();
  private static final ObjectMapper MODULE_MAPPER =
      JsonMapper.builder()
          .addModule(new SimpleModule().addSerializer(String.class, new Model.ClockSerializer()))
          .build();
  private static final ObjectWriter MODULE_WRITER = MODULE_MAPPER.writer();
  private static final ObjectMapper MIX_IN_MAPPER =
      JsonMapper.builder().addMixIn(Item.class, ClockMixIn.class).build();
  private static final ObjectMapper SUBTYPE_MAPPER =
      JsonMapper.builder().registerSubtypes(Model.Offer.class).build();
  private static final ObjectMapper TYPING_MAPPER =
      JsonMapper.builder()
          .activateDefaultTyping(
              BasicPolymorphicTypeValidator.builder().allowIfSubType("org.example.").build())
          .build();
  private static final com.fasterxml.jackson.databind.ObjectMapper MUTABLE_MAPPER =
      new com.fasterxml.jackson.databind.ObjectMapper();
  private static final com.fasterxml.jackson.databind.ObjectWriter IMMUTABLE_WRITER =
      MUTABLE_MAPPER.writer();

  private static final Map<String, Integer> RATES = new ConcurrentHashMap<>();
  private static final ObjectMapper INJECTING_MAPPER =
      JsonMapper.builder()
          .injectableValues(new InjectableValues.Std().addValue("rates", RATES))
          .build();
  private static final ObjectWriter FILTERING_WRITER =
      MAPPER.writer(
          new SimpleFilterProvider()
              .addFilter("hidden", SimpleBeanPropertyFilter.serializeAllExcept(RATES.keySet())));
  private static final ObjectReader UPDATING_READER = MAPPER.readerForUpdating(RATES);
  private static final ObjectWriter ATTRIBUTE_WRITER =
      MAPPER.writer().with(ContextAttributes.getEmpty().withSharedAttribute("rates", RATES));

  record Item(String name, Instant start) {}

  interface RenamingMixIn {
    @JsonProperty("title")
    String name();
  }

  @JsonSerialize(using = Model.ClockSerializer.class)
  interface ClockMixIn {}

  record Stamped(@JsonSerialize(using = Model.ClockSerializer.class) String name) {}

  record Envelope(@JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) Number content) {}

  record Reference(Class<?> type) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(value = Circle.class, name = "circle"))
  interface Shape {}

  record Circle(int radius) implements Shape {}

  @JsonIdentityInfo(generator = ObjectIdGenerators.UUIDGenerator.class)
  record Node(String name) {}

  @SuppressWarnings("EqualsHashCode") // Jackson calls only equals.
  public static final class BlankFilter {
    @Override
    public boolean equals(Object value) {
      return value instanceof String text && text.isBlank();
    }
  }

  record Label(
      @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = BlankFilter.class)
          String text) {}

  @BeforeAll
  static void instrumentTests() {
    CheckedRunTest.instrumentTests();
  }

  @Test
  void permitsOrdinaryConfiguration() {
    assertThat(
            findMember(
                () ->
                    ORDINARY_MAPPER.writeValueAsString(
                        List.of(new Item("a", null), new Label(" "), new Circle(1)))))
        .isNull();
    assertThat(
            findMember(() -> MAPPER.readValue("{\"@type\":\"circle\",\"radius\":1}", Shape.class)))
        .isNull();
  }

  @Test
  void ignoresTypesThatOtherCodeHasPassedToMapper() {
    ObjectMapper mapper = new JsonMapper();
    mapper.writeValueAsString(new Stamped("a"));
    mapper.readValue("null", Model.Offer.class);

    assertThat(findMember(() -> mapper.writeValueAsString(1))).isNull();
  }

  @Test
  void refusesCodeThatModuleMixInOrAnnotationSelects() {
    assertThat(findMember(() -> MODULE_MAPPER.writeValueAsString("a"))).isEqualTo(SERIALIZER);
    assertThat(findMember(() -> MODULE_WRITER.writeValueAsString("a"))).isEqualTo(SERIALIZER);
    assertThat(findMember(() -> MIX_IN_MAPPER)).isEqualTo(SERIALIZER);
    assertThat(findMember(() -> MAPPER.writeValueAsString(new Stamped("a")))).isEqualTo(SERIALIZER);
    assertThat(findMember(() -> SUBTYPE_MAPPER)).isEqualTo(Model.Offer.class.getName() + ".*");
    assertThat(findMember(() -> new Node("a"))).contains("UUIDGenerator");
    assertThat(findMember(() -> MODULE_MAPPER.writeValueAsString("a"), SERIALIZER)).isNull();
  }

  @Test
  void refusesClassThatJsonNames() {
    assertThat(findMember(() -> MAPPER.readValue("null", Envelope.class)))
        .isEqualTo(JacksonTypes.CLASS_ID_MEMBER);
    assertThat(findMember(() -> TYPING_MAPPER)).isEqualTo(JacksonTypes.CLASS_ID_MEMBER);
    assertThat(findMember(() -> MAPPER.readValue("{}", Reference.class)))
        .isEqualTo("java.lang.Class.*");
    assertThat(findMember(() -> TYPING_MAPPER, JacksonTypes.CLASS_ID_MEMBER)).isNull();
  }

  @Test
  void refusesMapperThatCanBeReconfigured() {
    String member = JacksonTypes.RECONFIGURATION_MEMBER;

    assertThat(findMember(() -> MUTABLE_MAPPER.createObjectNode())).isEqualTo(member);
    assertThat(findMember(() -> MUTABLE_MAPPER.createObjectNode(), member)).isNull();
    assertThat(findMember(() -> IMMUTABLE_WRITER.withDefaultPrettyPrinter())).isNull();
  }

  @Test
  void refusesMutableCollectionInConfiguration() {
    String injectables = InjectableValues.Std.class.getName() + ".*";

    assertThat(findMember(() -> INJECTING_MAPPER)).isEqualTo(injectables);
    assertThat(findMember(() -> INJECTING_MAPPER, injectables)).isNull();
    assertThat(findMember(() -> FILTERING_WRITER))
        .isEqualTo(SimpleFilterProvider.class.getName() + ".*");
    assertThat(findMember(() -> UPDATING_READER)).endsWith("UPDATING_READER");
    assertThat(findMember(() -> ATTRIBUTE_WRITER)).endsWith("ATTRIBUTE_WRITER");
  }
}
