package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.example.plugin.ClockPlugin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.core.convert.converter.Converter;
import org.springframework.core.convert.support.DefaultConversionService;
import org.springframework.jdbc.core.DataClassRowMapper;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.annotation.RequestScope;

/** The open bugs of the starter; see docs/known-issues.md. */
@ExtendWith(TestServices.Extension.class)
class SpringKnownIssuesTest {
  record Row(String name) {}

  @RequestScope
  static class Greeter {
    String getGreeting() {
      return "hello";
    }
  }

  @RestController
  static class IssueController {
    private final Greeter greeter;
    private final JdbcTemplate jdbc;
    private final DefaultConversionService conversions = new DefaultConversionService();
    private final DataClassRowMapper<Row> rowMapper = new DataClassRowMapper<>(Row.class);

    IssueController(Greeter greeter, JdbcTemplate jdbc) {
      this.greeter = greeter;
      this.jdbc = jdbc;
      rowMapper.setConversionService(conversions);
    }

    void installConverter(Converter<String, String> converter) {
      conversions.addConverter(String.class, String.class, converter);
    }

    @PulseCacheable
    @GetMapping("/known-issues/greeting")
    String greetUser() {
      return greeter.getGreeting();
    }

    @PulseCacheable
    @GetMapping("/known-issues/rows/{name}")
    String convertRow(@PathVariable String name) {
      return jdbc.queryForObject("SELECT ?::text AS name", rowMapper, name).name();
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
      value = "Only a client's own setters report a change",
      withExceptions = AssertionError.class)
  void noticesChangeInsideFramework() {
    IssueController controller = back.getBean(IssueController.class);
    controller.installConverter(_ -> "old");
    waitForHit(back, "/known-issues/rows/changed");

    controller.installConverter(_ -> "new");

    assertThat(getBody(back, "/known-issues/rows/changed")).isEqualTo("new");
  }

  @Test
  @ExpectedToFail(
      value = "A lambda's class cannot be instrumented",
      withExceptions = AssertionError.class)
  void doesNotCacheResultOfLambdaOfAnotherLibrary() {
    back.getBean(IssueController.class).installConverter(ClockPlugin.createConverter());

    assertThat(IntStream.range(0, 50).mapToObj(_ -> getBody(back, "/known-issues/rows/lambda")))
        .doesNotHaveDuplicates();
  }
}
