package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.isHit;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.beans.factory.config.ConfigurableBeanFactory;
import org.springframework.beans.factory.config.EmbeddedValueResolver;
import org.springframework.context.annotation.Scope;
import org.springframework.core.io.ClassPathResource;
import org.springframework.expression.spel.standard.SpelExpressionParser;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.context.annotation.RequestScope;
import reactor.core.publisher.Mono;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

@ExtendWith(TestServices.Extension.class)
class SpringKnownIssuesTest {
  @RestController
  static class UntrackedController {
    private static final Logger logger = Logger.getLogger(UntrackedController.class.getName());

    private static final BigDecimal MINIMUM_FEE = new BigDecimal("1.5");
    private static final AtomicInteger rate = new AtomicInteger();

    private final Mono<Integer> currentRate = Mono.fromSupplier(rate::get);
    private volatile boolean isHealthy = true;

    @PulseCacheable
    @GetMapping("/untracked/callback")
    int readByCallback() {
      return currentRate.block();
    }

    @PulseCacheable
    BigDecimal getFee() {
      return MINIMUM_FEE;
    }

    @PulseCacheable
    @GetMapping("/untracked/configuration")
    boolean readLogLevel() {
      return logger.isLoggable(Level.FINEST);
    }

    @PulseCacheable
    @GetMapping("/untracked/static-state")
    String readStaticState() {
      return String.valueOf(Security.getProperty("known-issues-test"));
    }

    @PulseCacheable
    @GetMapping("/untracked/library-clock")
    String readLibraryClock() {
      return new LogRecord(Level.INFO, "").getInstant().toString();
    }

    @PulseCacheable
    @GetMapping("/untracked/resource")
    String readResource() throws IOException {
      return new ClassPathResource("known-issue.txt").getContentAsString(UTF_8);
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
    @Value("${known-issues.prototype:old}")
    String value;
  }

  @RequestScope
  static class RequestRule {
    @Value("${known-issues.request:old}")
    private String value;

    String getValue() {
      return value;
    }
  }

  record Money(int cents) {}

  /** The limit of tracked instances is per class, so only one test may use this class. */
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
          .resolveStringValue("#{systemProperties['known-issues.expression'] ?: 'old'}");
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

    @PulseCacheable
    Money returnArgument(Money money) {
      return money;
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

  /** Returns a later hit, or the result of a run if the method has none. */
  private static String readRepeatedly(String target) {
    waitForHit(back, "/decimal");
    ResponseEntity<String> response = sendGet(back, target);
    for (int index = 0; index < 20 && !isHit(response); index++) {
      response = sendGet(back, target);
    }
    return response.getBody();
  }

  @Test
  @ExpectedToFail(
      value = "a result survives a change of the configuration of a verified class",
      withExceptions = AssertionError.class)
  void noticesChangedConfigurationOfFramework() {
    readRepeatedly("/untracked/configuration");

    UntrackedController.logger.setLevel(Level.ALL);

    assertThat(getBody(back, "/untracked/configuration")).isEqualTo("true");
  }

  @Test
  @ExpectedToFail(
      value = "a result survives a change of a static field of a library",
      withExceptions = AssertionError.class)
  void noticesChangedStaticStateOfLibrary() {
    readRepeatedly("/untracked/static-state");

    Security.setProperty("known-issues-test", "1");

    assertThat(getBody(back, "/untracked/static-state")).isEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "a method that assigns a shared field its current value has no hits",
      withExceptions = AssertionError.class)
  void cachesRunThatAssignsSameValue() {
    readRepeatedly("/untracked/assignment");

    assertThat(isHit(sendGet(back, "/untracked/assignment"))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "a result that depends on a clock that a framework reads is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheClockOfFramework() {
    assertThat(readRepeatedly("/untracked/library-clock"))
        .isNotEqualTo(getBody(back, "/untracked/library-clock"));
  }

  @Test
  @ExpectedToFail(
      value = "a run that saw an array element change and change back is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheRunThatSawUndoneArrayWrite() {
    assertThat(SharedContentTest.readAfterReload("array")).isEqualTo("10");
  }

  @Test
  @ExpectedToFail(
      value = "a run that saw Map.Entry.setValue change a map and change it back is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheRunThatSawUndoneEntryWrite() {
    assertThat(SharedContentTest.readAfterReload("entry")).isEqualTo("10");
  }

  @Test
  @ExpectedToFail(
      value = "a run that saw a library's object change and change back is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheRunThatSawUndoneChangeOfLibraryObject() {
    assertThat(SharedContentTest.readAfterReload("library-object")).isEqualTo("10");
  }

  @Test
  @ExpectedToFail(
      value = "a run that saw a library change a collection and change it back is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheRunThatSawUndoneWriteByLibrary() {
    assertThat(SharedContentTest.readAfterReload("library-method")).isEqualTo("10");
  }

  @Test
  @ExpectedToFail(
      value = "threads share a result if a library or a method reference gets the current thread",
      withExceptions = AssertionError.class)
  void separatesThreadsOfUnobservedCall() throws Exception {
    ThreadKeyTest.assertSeparateThreads("unobserved");
  }

  @Test
  @ExpectedToFail(
      value = "a result survives a change of state that only an unknown callback refers to",
      withExceptions = AssertionError.class)
  void noticesChangedStateOfUnknownCallback() {
    readRepeatedly("/untracked/callback");

    UntrackedController.rate.set(1);

    assertThat(getBody(back, "/untracked/callback")).isEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "a Java caller gets a copy of a constant whose class belongs to the JDK",
      withExceptions = AssertionError.class)
  void returnsConstantOfJdkClassItself() {
    waitForHit(back, "/decimal");
    for (int index = 0; index < 20; index++) {
      assertThat(back.getBean(UntrackedController.class).getFee())
          .isSameAs(UntrackedController.MINIMUM_FEE);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a result survives a change of a class path resource",
      withExceptions = AssertionError.class)
  void noticesChangedClassPathResource() throws Exception {
    Path file =
        Path.of(getClass().getProtectionDomain().getCodeSource().getLocation().toURI())
            .resolve("known-issue.txt");
    Files.writeString(file, "old");
    readRepeatedly("/untracked/resource");

    Files.writeString(file, "new");

    assertThat(getBody(back, "/untracked/resource")).isEqualTo("new");
  }

  @Test
  @ExpectedToFail(
      value = "a result survives a change of a property in the @Value of a prototype bean",
      withExceptions = AssertionError.class)
  void noticesChangedPropertyOfPrototypeBean() {
    waitForHit(back, "/untracked/prototype-value");

    System.setProperty("known-issues.prototype", "new");

    assertThat(getBody(back, "/untracked/prototype-value")).isEqualTo("new");
  }

  @Test
  @ExpectedToFail(
      value = "a caller's result survives a change of the @Value of a request-scoped bean",
      withExceptions = AssertionError.class)
  void noticesChangedPropertyOfRequestBeanAtCaller() {
    waitForHit(front, "/untracked/request-value");

    System.setProperty("known-issues.request", "new");

    assertThat(getBody(front, "/untracked/request-value")).isEqualTo("new");
  }

  @Test
  @ExpectedToFail(
      value = "a result survives a change of a system property that SpEL reads",
      withExceptions = AssertionError.class)
  void noticesChangedSystemPropertyOfExpression() {
    waitForHit(back, "/untracked/expression-property");

    System.setProperty("known-issues.expression", "new");

    assertThat(getBody(back, "/untracked/expression-property")).isEqualTo("new");
  }

  @Test
  @ExpectedToFail(
      value = "a result that depends on System.currentTimeMillis() in SpEL is cached",
      withExceptions = AssertionError.class)
  void doesNotCacheClockOfExpression() {
    long cachedMillis = Long.parseLong(waitForHit(back, "/untracked/expression-clock"));

    await().until(() -> System.currentTimeMillis() > cachedMillis);

    assertThat(Long.parseLong(getBody(back, "/untracked/expression-clock")))
        .isGreaterThan(cachedMillis);
  }

  @Test
  @ExpectedToFail(
      value = "a shared serializer is untracked after 256 other instances of its class",
      withExceptions = AssertionError.class)
  void noticesChangedSerializerBeyondInstanceLimit() {
    waitForHit(back, "/untracked/serializer-limit");

    ComponentController.sharedSerializer.unit = "USD";

    assertThat(getBody(back, "/untracked/serializer-limit")).contains("USD");
  }

  @Test
  @ExpectedToFail(
      value = "a method whose own serializer increments its field has no hits",
      withExceptions = AssertionError.class)
  void cachesRunThatIncrementsFieldOfItsOwnSerializer() {
    readRepeatedly("/untracked/counting-serializer");

    assertThat(Requests.getCacheStatus(sendGet(back, "/untracked/counting-serializer")))
        .isEqualTo("pulse; hit");
  }

  @Test
  @ExpectedToFail(
      value = "a Java caller gets a copy of an immutable argument that the method returns",
      withExceptions = AssertionError.class)
  void returnsArgumentItself() {
    waitForHit(back, "/decimal");
    for (int index = 0; index < 20; index++) {
      var money = new Money(1);
      assertThat(back.getBean(ComponentController.class).returnArgument(money)).isSameAs(money);
    }
  }
}
