package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.explainLatestCall;
import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.getCacheStatus;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.Requests.waitForStatus;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.PulseConstant;
import jakarta.xml.bind.annotation.XmlRootElement;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.apache.ibatis.annotations.Select;
import org.apache.ibatis.mapping.Environment;
import org.apache.ibatis.session.Configuration;
import org.apache.ibatis.session.SqlSessionFactory;
import org.apache.ibatis.session.SqlSessionFactoryBuilder;
import org.apache.ibatis.transaction.jdbc.JdbcTransactionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.config.AutowireCapableBeanFactory;
import org.springframework.context.ApplicationContext;
import org.springframework.data.jpa.repository.Query;
import org.springframework.data.repository.Repository;
import org.springframework.expression.Expression;
import org.springframework.expression.spel.standard.SpelExpression;
import org.springframework.expression.spel.standard.SpelExpressionParser;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpStatus;
import org.springframework.http.HttpStatusCode;
import org.springframework.http.client.ClientHttpResponse;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

/**
 * Libraries and threads keep what their first execution has computed, so each case runs once
 * without checks, and then several times with them.
 */
@ExtendWith(TestServices.Extension.class)
@SuppressWarnings({"UnusedVariable", "NonFinalStaticField"}) // Libraries read the fields.
public class RepeatedUseTest {
  private static final Instant EXPIRY_TIME = Instant.parse("2100-01-01T00:00:00Z");
  private static final String PROPERTY_NAME = "repeated.city-id";

  public static volatile int featuredId = 1;

  static final class Featured {
    private int id = 1;
  }

  @XmlRootElement
  public static class Note {
    public String text = "1";
  }

  interface CityQueries extends Repository<JpaController.City, Integer> {
    @Query("select count(*) from City where :#{new java.util.Date().time} > 0L")
    long countAtCurrentTime();

    @Query("select count(*) from City where id = ?${" + PROPERTY_NAME + ":1}")
    long countByProperty();
  }

  interface FeaturedMapper {
    @Select("SELECT ${@dev.pulsecache.spring.RepeatedUseTest@featuredId}")
    int selectStaticField();

    @Select("SELECT #{id}")
    int selectField(Featured featured);
  }

  /** What a client's own cache returns without any I/O. */
  private record StoredResponse() implements ClientHttpResponse {
    @Override
    public HttpStatusCode getStatusCode() {
      return HttpStatus.OK;
    }

    @Override
    public String getStatusText() {
      return "OK";
    }

    @Override
    public HttpHeaders getHeaders() {
      return new HttpHeaders();
    }

    @Override
    public InputStream getBody() {
      return new ByteArrayInputStream(new byte[] {'1'});
    }

    @Override
    public void close() {}
  }

  /** A bean whose field only reflection reads. */
  static class Fee {
    private int id = 1;
  }

  static class LimitedTemplate extends JdbcTemplate {
    LimitedTemplate(DataSource dataSource) {
      super(dataSource);
    }
  }

  interface FeeMapper {
    @Select("SELECT #{id}")
    int selectField(Fee fee);
  }

  @RestController
  static class RepeatedController {
    private static final ScopedValue<Featured> BINDING = ScopedValue.newInstance();
    private static final ThreadLocal<Supplier<Instant>> SUPPLIER =
        ThreadLocal.withInitial(() -> Instant::now);
    private static final ThreadLocal<Clock> CLOCK = ThreadLocal.withInitial(Clock::systemUTC);
    private static final ThreadLocal<SecureRandom> RANDOM =
        ThreadLocal.withInitial(SecureRandom::new);
    private static final ThreadLocal<String> REGION = ThreadLocal.withInitial(() -> "1");

    @PulseConstant private final Expression compiledExpression = compileExpression();
    private final Map<String, Featured> featuredByTenant = Map.of("a", new Featured());
    private final BitSet bits = new BitSet();
    private final List<Object> clockAndBits = List.of(bits, Clock.systemUTC(), bits);
    private final RestClient cachingClient =
        RestClient.builder().requestInterceptor((_, _, _) -> new StoredResponse()).build();
    private final CityQueries cities;
    private final SqlSessionFactory sessions;
    private final Fee fee;

    private final RestClient repeatingClient;
    private final LimitedTemplate template;

    RepeatedController(
        CityQueries cities,
        DataSource dataSource,
        Fee fee,
        RestClient.Builder builder,
        AutowireCapableBeanFactory beanFactory) {
      // It has no definition, which would replace the other tests' template.
      template = beanFactory.createBean(LimitedTemplate.class);
      repeatingClient =
          builder
              .requestInterceptor(
                  (request, body, execution) -> {
                    execution.execute(request, body).close();
                    return execution.execute(request, body);
                  })
              .build();
      this.cities = cities;
      this.fee = fee;
      var configuration =
          new Configuration(new Environment("test", new JdbcTransactionFactory(), dataSource));
      configuration.addMapper(FeaturedMapper.class);
      configuration.addMapper(FeeMapper.class);
      sessions = new SqlSessionFactoryBuilder().build(configuration);
    }

    private static Expression compileExpression() {
      SpelExpression expression =
          new SpelExpressionParser().parseRaw("T(System).currentTimeMillis() > 0L");
      expression.getValue();
      assertThat(expression.compileExpression()).isTrue();
      return expression;
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/repeated/shared/{kind}")
    String readForCaller(@PathVariable String kind) {
      return readUnchecked(kind);
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/repeated/page-size")
    int getPageSize(@RequestParam(defaultValue = "${repeated.page-size:20}") int size) {
      return size;
    }

    @PulseCacheable
    @GetMapping("/repeated/code")
    String createCode() {
      PulseCache.expireAt(Instant.now().plusSeconds(3600));
      return UUID.randomUUID().toString();
    }

    /** After an assignment, callers get no further result of this method. */
    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/repeated/fee")
    int getFee() {
      return selectField("bean-field");
    }

    @PulseCacheable
    @GetMapping("/repeated/checked/{kind}")
    String readChecked(@PathVariable String kind) {
      return readUnchecked(kind);
    }

    @GetMapping("/repeated/unchecked/{kind}")
    String readUnchecked(@PathVariable String kind) {
      if (kind.endsWith("-with-expiry")) {
        PulseCache.expireAt(EXPIRY_TIME);
      }
      Object value =
          switch (kind) {
            case "constructor" -> cities.countAtCurrentTime();
            case "compiled" -> evaluateExpression() ? 1 : 0;
            case "property" -> cities.countByProperty();
            case "static-field", "field" -> selectField(kind);
            case "binding" ->
                ScopedValue.where(BINDING, featuredByTenant.get("a")).call(() -> BINDING.get().id);
            case "supplier" -> SUPPLIER.get().get().isAfter(Instant.EPOCH) ? 1 : 0;
            case "clock" -> Instant.now(CLOCK.get()).isAfter(Instant.EPOCH) ? 1 : 0;
            case "random" -> RANDOM.get().nextInt(1, 2);
            case "region" -> REGION.get();
            case "client" ->
                cachingClient.get().uri("http://127.0.0.1/rate").retrieve().body(String.class);
            case "client-before-retry" ->
                readUnchecked("client") + readUnchecked("retry").substring(1);
            case "retry" ->
                repeatingClient
                    .get()
                    .uri("http://back/repeated/shared/region")
                    .retrieve()
                    .body(String.class);
            case "template" -> template.queryForList("VALUES (1), (2)").size();
            case "bits-with-expiry" -> bits.length() + 1;
            case "clock-and-bits-with-expiry" -> clockAndBits.size() - 2;
            case "call-with-expiry" -> Runtime.getRuntime().availableProcessors() > 0 ? 1 : 0;
            default -> throw new IllegalArgumentException(kind);
          };
      return value.toString();
    }

    /** {@code TestServices} declares this method, but not what its expression names. */
    private boolean evaluateExpression() {
      return compiledExpression.getValue(Boolean.class);
    }

    void limitRows() {
      template.setMaxRows(1);
    }

    private int selectField(String kind) {
      try (var session = sessions.openSession()) {
        return switch (kind) {
          case "field" ->
              session.getMapper(FeaturedMapper.class).selectField(featuredByTenant.get("a"));
          case "bean-field" -> session.getMapper(FeeMapper.class).selectField(fee);
          default -> session.getMapper(FeaturedMapper.class).selectStaticField();
        };
      }
    }

    @PulseCacheable
    @GetMapping(path = "/repeated/note", produces = "application/xml")
    Note getNote() {
      return new Note();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "constructor, unlisted_call",
    "compiled, unlisted_call",
    "static-field, unlisted_call",
    "field, shared_state",
    "binding, shared_state",
    "supplier, unlisted_call",
    "client, external_call",
    "client-before-retry, external_call",
    "bits-with-expiry, shared_state",
    "clock-and-bits-with-expiry, shared_state",
    "call-with-expiry, unlisted_call"
  })
  void missesOnEveryRun(String kind, String reason) {
    assertThat(getBody(back, "/repeated/unchecked/" + kind)).isEqualTo("1");

    assertThat(readUncached(reason, back, "/repeated/checked/" + kind)).isEqualTo("1");
    assertThat(listStatuses(back, "/repeated/checked/" + kind))
        .noneMatch(status -> status.matches(".*(hit|stored)"));
  }

  /** Has more requests than the server has idle threads, so that each thread runs several. */
  private static List<String> listStatuses(ApplicationContext service, String target) {
    return IntStream.range(0, 60).mapToObj(_ -> getCacheStatus(sendGet(service, target))).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"clock", "random", "supplier", "client"})
  void missesAtCallerOnEveryRun(String kind) {
    assertThat(waitForHit(front, "/relay?path=/repeated/shared/region")).isEqualTo("1");
    listStatuses(back, "/repeated/unchecked/" + kind);

    assertThat(listStatuses(front, "/relay?path=/repeated/shared/" + kind))
        .noneMatch(status -> status.matches(".*(hit|stored)"));
  }

  @Test
  void comparesPropertyOfQuery() {
    assertThat(waitForHit(back, "/repeated/checked/property")).isEqualTo("1");

    System.setProperty(PROPERTY_NAME, "-1");

    assertThat(getBody(back, "/repeated/checked/property")).isEqualTo("0");
    System.clearProperty(PROPERTY_NAME);
  }

  @Test
  void tracksBeanFieldThatReflectionReadsAndAssigns() throws ReflectiveOperationException {
    String target = "/repeated/fee";
    assertThat(waitForHit(front, "/relay?path=" + target)).isEqualTo("1");
    assertThat(waitForHit(back, target)).isEqualTo("1");

    Field field = Fee.class.getDeclaredField("id");
    field.setInt(back.getBean(Fee.class), 2);

    assertThat(getBody(front, "/relay?path=" + target)).isEqualTo("2");
    assertThat(waitForHit(back, target)).isEqualTo("2");
  }

  @Test
  void missesWithUnlistedConverter() throws IOException {
    assertThat(readUncached("unlisted_call", back, "/repeated/note")).contains("<text>1</text>");
    assertThat(explainLatestCall("getNote")).contains("Jaxb2RootElementHttpMessageConverter.*");
  }

  @Test
  void hitsWhenInterceptorRepeatsTrackedCall() {
    assertThat(waitForHit(back, "/repeated/checked/retry")).isEqualTo("1");
  }

  @Test
  void keepsResultWithPlaceholderInDefaultValueFromCallers() {
    String target = "/relay?path=/repeated/page-size";
    waitForHit(front, "/relay?path=/repeated/shared/region");
    assertThat(waitForHit(back, "/repeated/page-size")).isEqualTo("20");
    listStatuses(front, target);

    System.setProperty("repeated.page-size", "50");

    assertThat(getBody(front, target)).isEqualTo("50");
  }

  @Test
  void tracksSettersThatBeanInherits() {
    assertThat(waitForHit(back, "/repeated/checked/template")).isEqualTo("2");

    back.getBean(RepeatedController.class).limitRows();

    assertThat(getBody(back, "/repeated/checked/template")).isEqualTo("1");
  }

  @Test
  void auditAcceptsInputThatExpiryPermits() throws Exception {
    waitForHit(back, "/repeated/code");
    try (var _ = TestServices.enableAudit()) {
      waitForStatus("detail=audit", back, "/repeated/code");
    }

    assertThat(listStatuses(back, "/repeated/code"))
        .doesNotContain("pulse; fwd=miss; detail=audit_failed");
  }
}
