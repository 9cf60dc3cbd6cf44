package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.PulseConstant;
import dev.pulsecache.spring.node.EmbeddedNode;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.example.plugin.ClockPlugin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.core.convert.support.DefaultConversionService;
import org.springframework.http.converter.json.JacksonJsonHttpMessageConverter;
import org.springframework.jdbc.core.DataClassRowMapper;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.annotation.RequestScope;
import org.springframework.web.servlet.mvc.method.annotation.RequestMappingHandlerAdapter;

/** The open bugs of the starter; see docs/known-issues.md. */
@ExtendWith(TestServices.Extension.class)
class SpringKnownIssuesTest {
  @SuppressWarnings("NonFinalStaticField") // A VarHandle assigns it.
  private static int feeCents = 1;

  record Row(String name) {}

  @RequestScope
  static class Greeter {
    String getGreeting() {
      return "hello";
    }
  }

  @RestController
  static class IssueController {
    /** Stands for another thread that changes a value during a run, and changes it back. */
    @PulseConstant private static final AtomicBoolean IS_CHANGING = new AtomicBoolean();

    private final Greeter greeter;
    private final JdbcTemplate jdbc;
    private final BoundPropertiesTest.Regions regions;
    private final DefaultConversionService conversions = new DefaultConversionService();
    private final DataClassRowMapper<Row> rowMapper = new DataClassRowMapper<>(Row.class);

    IssueController(Greeter greeter, JdbcTemplate jdbc, BoundPropertiesTest.Regions regions) {
      this.greeter = greeter;
      this.jdbc = jdbc;
      this.regions = regions;
      conversions.addConverter(String.class, String.class, ClockPlugin.createProxyConverter());
      rowMapper.setConversionService(conversions);
    }

    @PulseCacheable
    @GetMapping("/known-issues/converted")
    String convertRow() {
      return jdbc.queryForObject("SELECT 'text' AS name", rowMapper).name();
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/known-issues/rendered")
    List<Integer> listNumbers() {
      return List.of(1);
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/known-issues/fee")
    int getFee() {
      return feeCents;
    }

    @PulseCacheable
    @GetMapping("/known-issues/region")
    String getRegion() {
      List<String> codes = regions.codes();
      String original = codes.getFirst();
      codes.set(0, IS_CHANGING.get() ? "temporary" : original);
      return codes.set(0, original);
    }

    /** {@code TestServices} declares this method. */
    private static void changeProperty(String value) {
      System.setProperty("known-issues.region", IS_CHANGING.get() ? value : "eu");
    }

    @PulseCacheable
    @GetMapping("/known-issues/property")
    String readPropertyTwice() {
      String first = System.getProperty("known-issues.region");
      changeProperty("temporary");
      String second = System.getProperty("known-issues.region");
      changeProperty("eu");
      return first + " " + second;
    }

    @PulseCacheable
    @GetMapping("/known-issues/greeting")
    String greetUser() {
      return greeter.getGreeting();
    }
  }

  @Test
  @ExpectedToFail(value = "Each request creates the bean", withExceptions = AssertionError.class)
  void hitsMethodThatFirstUsesRequestScopedBean() {
    assertThat(IntStream.range(0, 10).mapToObj(_ -> sendGet(back, "/known-issues/greeting")))
        .anyMatch(Requests::isHit);
  }

  @Test
  @ExpectedToFail(
      value = "A message converter's setters have no hook",
      withExceptions = AssertionError.class)
  void noticesChangeInsideFramework() throws Exception {
    waitForHit(back, "/known-issues/rendered");

    try (var _ = setJsonPrefix()) {
      assertThat(getBody(back, "/known-issues/rendered")).isEqualTo("prefix[1]");
    }
  }

  @Test
  void noticesChangeInsideFrameworkAfterTrustedResultLifetime() throws Exception {
    try (var _ = TestServices.restartBackWithLifetime("3s")) {
      waitForHit(back, "/known-issues/rendered");
      waitForHit(front, "/relay?path=/known-issues/rendered");

      try (var _ = setJsonPrefix()) {
        Thread.sleep(3100);

        assertThat(getBody(back, "/known-issues/rendered")).isEqualTo("prefix[1]");
        assertThat(getBody(front, "/relay?path=/known-issues/rendered")).isEqualTo("prefix[1]");
      }
    }
  }

  /** Closing the result removes the prefix, and the results that have it. */
  private static AutoCloseable setJsonPrefix() {
    List<JacksonJsonHttpMessageConverter> converters =
        back.getBean(RequestMappingHandlerAdapter.class).getMessageConverters().stream()
            .filter(JacksonJsonHttpMessageConverter.class::isInstance)
            .map(JacksonJsonHttpMessageConverter.class::cast)
            .toList();
    converters.forEach(converter -> converter.setJsonPrefix("prefix"));
    return () -> {
      converters.forEach(converter -> converter.setPrefixJson(false));
      back.getBean(EmbeddedNode.class).dropResults();
    };
  }

  @Test
  @ExpectedToFail(
      value = "The handler of a dynamic proxy is no plug-in",
      withExceptions = AssertionError.class)
  void doesNotCacheResultOfCallbackOfAnotherLibrary() {
    waitForHit(back, "/decimal");

    assertThat(IntStream.range(0, 100).mapToObj(_ -> getBody(back, "/known-issues/converted")))
        .doesNotHaveDuplicates();
  }

  @Test
  @ExpectedToFail(value = "A VarHandle has no hook", withExceptions = AssertionError.class)
  void revokesCallersResultWhenVarHandleAssignsField() throws ReflectiveOperationException {
    waitForHit(front, "/relay?path=/known-issues/fee");

    MethodHandles.lookup()
        .findStaticVarHandle(SpringKnownIssuesTest.class, "feeCents", int.class)
        .set(2);

    assertThat(getBody(front, "/relay?path=/known-issues/fee")).isEqualTo("2");
  }

  @Test
  @ExpectedToFail(
      value = "The reads of a bound collection's elements have no hook",
      withExceptions = AssertionError.class)
  void noticesBoundCollectionThatChangesBackDuringRun() {
    assertThat(readAfterChanges("/known-issues/region")).isNotEqualTo("temporary");
  }

  @Test
  void noticesPropertyThatChangesBackDuringRun() {
    System.setProperty("known-issues.region", "eu");

    assertThat(readAfterChanges("/known-issues/property")).isEqualTo("eu eu");
  }

  private static String readAfterChanges(String target) {
    waitForHit(back, "/decimal");
    IssueController.IS_CHANGING.set(true);
    IntStream.range(0, 100).forEach(_ -> sendGet(back, target));
    IssueController.IS_CHANGING.set(false);
    return getBody(back, target);
  }
}
