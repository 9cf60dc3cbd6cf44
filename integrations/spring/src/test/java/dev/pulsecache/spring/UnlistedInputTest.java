package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.explainLatestCall;
import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.IDN;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.Locale;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.beans.factory.config.ConfigurableBeanFactory;
import org.springframework.beans.factory.config.EmbeddedValueResolver;
import org.springframework.context.annotation.Scope;
import org.springframework.core.io.ClassPathResource;
import org.springframework.expression.spel.standard.SpelExpressionParser;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.context.annotation.RequestScope;
import reactor.core.publisher.Mono;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** An input outside the closed set is a miss that names the member and its declaration. */
@ExtendWith(TestServices.Extension.class)
class UnlistedInputTest {
  /** Runs on other versions of PostgreSQL share the class path. */
  private static final String RESOURCE_NAME =
      "unlisted-input-" + ProcessHandle.current().pid() + ".txt";

  @RestController
  static class UntrackedController {
    private static final Logger logger = Logger.getLogger(UntrackedController.class.getName());

    private static final AtomicInteger rate = new AtomicInteger();

    private final Mono<Integer> currentRate = Mono.fromSupplier(rate::get);
    private volatile boolean isHealthy = true;

    @PulseCacheable
    @GetMapping("/untracked/callback")
    int readByCallback() {
      return currentRate.block();
    }

    @PulseCacheable
    @GetMapping("/untracked/configuration")
    boolean readLogLevel() {
      return logger.isLoggable(Level.FINEST);
    }

    @PulseCacheable
    @GetMapping("/untracked/static-state")
    String readStaticState() {
      return String.valueOf(Security.getProperty("unlisted-input-test"));
    }

    @PulseCacheable
    @GetMapping("/untracked/library-clock")
    String readLibraryClock() {
      return new LogRecord(Level.INFO, "").getInstant().toString();
    }

    @PulseCacheable
    @GetMapping("/untracked/resource")
    String readResource() throws IOException {
      return new ClassPathResource(RESOURCE_NAME).getContentAsString(UTF_8);
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/untracked/default/{kind}")
    String readDefault(@PathVariable String kind) {
      return kind.equals("locale")
          ? String.format("%.1f", 1.5)
          : Timestamp.from(Instant.EPOCH).toString();
    }

    @PulseCacheable
    @GetMapping("/untracked/declared")
    String callDeclaredMember() {
      return IDN.toASCII("example.org");
    }

    @PulseCacheable
    @GetMapping("/untracked/several")
    String readSeveralInputs() {
      return UUID.randomUUID() + " " + Instant.now();
    }

    @PulseCacheable
    @GetMapping("/untracked/assignment")
    boolean assignSameValue() {
      isHealthy = true;
      return isHealthy;
    }
  }

  @Scope("prototype")
  static class PrototypeRule {
    @Value("${unlisted-input.prototype:old}")
    String value;
  }

  @RequestScope
  static class RequestRule {
    @Value("${unlisted-input.request:old}")
    private String value;

    String getValue() {
      return value;
    }
  }

  record Money(int cents) {}

  static class UnitSerializer extends ValueSerializer<Money> {
    String unit = "EUR";

    @Override
    public void serialize(Money money, JsonGenerator output, SerializationContext context) {
      output.writeString(unit + money.cents());
    }
  }

  static class CountingSerializer extends ValueSerializer<Money> {
    private int rowCount;

    @Override
    public void serialize(Money money, JsonGenerator output, SerializationContext context) {
      output.writeNumber(++rowCount);
    }
  }

  @RestController
  static class ComponentController {
    private static final UnitSerializer sharedSerializer = new UnitSerializer();

    private final JsonMapper mapper = createMapper(sharedSerializer);
    @Autowired private ObjectProvider<PrototypeRule> prototypeRules;
    @Autowired private RequestRule requestRule;
    @Autowired private ConfigurableBeanFactory beanFactory;

    private static JsonMapper createMapper(ValueSerializer<Money> serializer) {
      return JsonMapper.builder()
          .addModule(new SimpleModule().addSerializer(Money.class, serializer))
          .build();
    }

    @PulseCacheable
    @GetMapping("/untracked/prototype-value")
    String readPrototypeValue() {
      return prototypeRules.getObject().value;
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/untracked/request-value")
    String readRequestBeanValue() {
      return requestRule.getValue();
    }

    @PulseCacheable
    @GetMapping("/untracked/expression-property")
    String readPropertyByExpression() {
      return new EmbeddedValueResolver(beanFactory)
          .resolveStringValue("#{systemProperties['unlisted-input.expression'] ?: 'old'}");
    }

    @PulseCacheable
    @GetMapping("/untracked/expression-clock")
    String readClockByExpression() {
      return String.valueOf(
          new SpelExpressionParser().parseExpression("T(System).currentTimeMillis()").getValue());
    }

    @PulseCacheable
    @GetMapping("/untracked/serializer-limit")
    String serializeAfterManyInstances() {
      int totalLength = 0;
      for (int index = 0; index < 1100; index++) {
        totalLength += new UnitSerializer().unit.length();
      }
      return mapper.writeValueAsString(new Money(totalLength));
    }

    @PulseCacheable
    @GetMapping("/untracked/counting-serializer")
    String serializeWithCounter() {
      return createMapper(new CountingSerializer()).writeValueAsString(new Money(1));
    }
  }

  @RestController
  static class RuleCallerController {
    private final RestClient client;

    RuleCallerController(RestClient.Builder builder) {
      client = builder.build();
    }

    @PulseCacheable
    @GetMapping("/untracked/request-value")
    String fetchRequestBeanValue() {
      return client.get().uri("http://back/untracked/request-value").retrieve().body(String.class);
    }
  }

  private static void assertMiss(String target, String methodName, String expectedMember)
      throws IOException {
    readUncached("unlisted_call|shared_state|bean_creation", back, target);
    assertThat(explainLatestCall(methodName)).contains(expectedMember);
  }

  @Test
  void noticesChangedConfigurationOfFramework() throws IOException {
    assertMiss("/untracked/configuration", "readLogLevel", "Logger.isLoggable");

    UntrackedController.logger.setLevel(Level.ALL);

    assertThat(getBody(back, "/untracked/configuration")).isEqualTo("true");
  }

  @Test
  void noticesChangedStaticStateOfLibrary() throws IOException {
    assertMiss("/untracked/static-state", "readStaticState", "java.security.Security.getProperty");

    Security.setProperty("unlisted-input-test", "1");

    assertThat(getBody(back, "/untracked/static-state")).isEqualTo("1");
  }

  @Test
  void namesFieldThatRunAssigns() throws IOException {
    assertMiss("/untracked/assignment", "assignSameValue", "isHealthy");
  }

  @Test
  void doesNotCacheClockOfFramework() throws IOException {
    assertMiss("/untracked/library-clock", "readLibraryClock", "LogRecord");

    assertThat(getBody(back, "/untracked/library-clock"))
        .isNotEqualTo(getBody(back, "/untracked/library-clock"));
  }

  @Test
  void noticesChangedStateOfUnknownCallback() throws IOException {
    assertMiss("/untracked/callback", "readByCallback", "currentRate");

    UntrackedController.rate.set(1);

    assertThat(getBody(back, "/untracked/callback")).isEqualTo("1");
  }

  @Test
  void noticesChangedClassPathResource() throws Exception {
    Path file =
        Path.of(getClass().getProtectionDomain().getCodeSource().getLocation().toURI())
            .resolve(RESOURCE_NAME);
    Files.writeString(file, "old");
    assertMiss("/untracked/resource", "readResource", "ClassPathResource");

    Files.writeString(file, "new");

    assertThat(getBody(back, "/untracked/resource")).isEqualTo("new");
  }

  @Test
  void noticesChangedPropertyOfPrototypeBean() throws IOException {
    assertMiss("/untracked/prototype-value", "readPrototypeValue", "ObjectProvider.getObject");

    System.setProperty("unlisted-input.prototype", "new");

    assertThat(getBody(back, "/untracked/prototype-value")).isEqualTo("new");
  }

  @Test
  void noticesChangedPropertyOfRequestBeanAtCaller() {
    waitForHit(front, "/relay?path=/price");
    assertThat(readUncached("untracked_input", front, "/untracked/request-value")).isEqualTo("old");

    System.setProperty("unlisted-input.request", "new");

    assertThat(getBody(front, "/untracked/request-value")).isEqualTo("new");
  }

  @Test
  void noticesChangedSystemPropertyOfExpression() throws IOException {
    assertMiss(
        "/untracked/expression-property", "readPropertyByExpression", "EmbeddedValueResolver");

    System.setProperty("unlisted-input.expression", "new");

    assertThat(getBody(back, "/untracked/expression-property")).isEqualTo("new");
  }

  @Test
  void doesNotCacheClockOfExpression() throws IOException {
    assertMiss("/untracked/expression-clock", "readClockByExpression", "SpelExpressionParser");
    long earlierMillis = Long.parseLong(getBody(back, "/untracked/expression-clock"));

    await().until(() -> System.currentTimeMillis() > earlierMillis);

    assertThat(Long.parseLong(getBody(back, "/untracked/expression-clock")))
        .isGreaterThan(earlierMillis);
  }

  @Test
  void noticesChangedSerializerAfterManyOtherInstances() throws IOException {
    assertMiss("/untracked/serializer-limit", "serializeAfterManyInstances", "UnitSerializer.unit");

    ComponentController.sharedSerializer.unit = "USD";

    assertThat(getBody(back, "/untracked/serializer-limit")).contains("USD");
  }

  @Test
  void cachesRunThatIncrementsFieldOfItsOwnSerializer() {
    assertThat(waitForHit(back, "/untracked/counting-serializer")).isEqualTo("1");
  }

  @Test
  void cachesCallOfDeclaredMember() {
    assertThat(waitForHit(back, "/untracked/declared")).isEqualTo("example.org");
  }

  @Test
  void namesEveryUnlistedMemberOfRun() throws IOException {
    readUncached("unlisted_call", back, "/untracked/several");

    assertThat(explainLatestCall("readSeveralInputs"))
        .contains("java.util.UUID.randomUUID", "java.time.Instant.now", "pulse.trusted-calls");
  }

  @Test
  void dropsResultsWhenDefaultLocaleChanges() {
    String target = "/untracked/default/locale";
    Locale original = Locale.getDefault();
    Locale.setDefault(Locale.US);
    try {
      assertThat(waitForHit(back, target)).isEqualTo("1.5");
      assertThat(waitForHit(front, "/relay?path=" + target)).isEqualTo("1.5");

      Locale.setDefault(Locale.GERMANY);

      assertThat(getBody(back, target)).isEqualTo("1,5");
      assertThat(getBody(front, "/relay?path=" + target)).isEqualTo("1,5");
    } finally {
      Locale.setDefault(original);
    }
  }

  @Test
  void dropsResultsWhenDefaultTimeZoneChanges() {
    String target = "/untracked/default/zone";
    TimeZone original = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
    try {
      assertThat(waitForHit(back, target)).contains(" 00:00");

      TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));

      assertThat(getBody(back, target)).contains(" 09:00");
    } finally {
      TimeZone.setDefault(original);
    }
  }
}
