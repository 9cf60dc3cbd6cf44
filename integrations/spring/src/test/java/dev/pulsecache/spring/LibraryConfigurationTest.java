package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.explainLatestCall;
import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.pulsecache.spring.shared.BoundCollections;
import dev.pulsecache.spring.shared.RunChecker;
import dev.pulsecache.spring.shared.SharedSettings;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import javax.sql.DataSource;
import org.example.plugin.ClockPlugin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.boot.http.converter.autoconfigure.ServerHttpMessageConvertersCustomizer;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.core.convert.converter.Converter;
import org.springframework.core.convert.support.DefaultConversionService;
import org.springframework.http.MediaType;
import org.springframework.http.converter.json.JacksonJsonHttpMessageConverter;
import org.springframework.jdbc.core.DataClassRowMapper;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.core.SingleColumnRowMapper;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import tools.jackson.databind.json.JsonMapper;

/** The settings, the plug-ins and the own state of permitted libraries. */
@ExtendWith(TestServices.Extension.class)
class LibraryConfigurationTest {
  @SuppressWarnings("UnusedVariable") // Jackson reads the field.
  static final class Tariff {
    private int cents = 1;
  }

  @SuppressWarnings("UnusedVariable") // Jackson reads the annotation.
  abstract static class TariffMixIn {
    @JsonProperty private int cents;
  }

  record Row(String name) {}

  static class PluginConfiguration {
    @Bean
    FilterRegistrationBean<ClockPlugin> registerClockFilter() {
      var registration = new FilterRegistrationBean<>(new ClockPlugin());
      registration.addUrlPatterns("/configured/filtered");
      return registration;
    }

    @Bean
    ServerHttpMessageConvertersCustomizer addFieldConverter() {
      var converter =
          new JacksonJsonHttpMessageConverter(
              JsonMapper.builder()
                  .changeDefaultVisibility(
                      checker -> checker.withFieldVisibility(Visibility.ANY))) {
            @Override
            protected boolean canWrite(MediaType type) {
              return type != null && type.getSubtype().equals("fields+json");
            }
          };
      converter.setSupportedMediaTypes(List.of(MediaType.valueOf("application/fields+json")));
      return builder -> builder.addCustomConverter(converter);
    }
  }

  @RestController
  static class ConfiguredController {
    private static final Tariff TARIFF = new Tariff();
    private static final JsonMapper MIX_IN_MAPPER =
        JsonMapper.builder().addMixIn(Tariff.class, TariffMixIn.class).build();
    private static final ExecutorService POOL = ForkJoinPool.commonPool();

    private final JdbcTemplate jdbc;
    private final JdbcTemplate limitedJdbc;
    private final SingleColumnRowMapper<Long> rowMapper = new SingleColumnRowMapper<>(Long.class);
    private final DefaultConversionService conversions = new DefaultConversionService();
    private final DataClassRowMapper<Row> convertingMapper = new DataClassRowMapper<>(Row.class);
    private final RestClient pluginClient;

    ConfiguredController(DataSource dataSource, RestClient.Builder builder) {
      jdbc = new JdbcTemplate(dataSource);
      limitedJdbc = new JdbcTemplate(dataSource);
      convertingMapper.setConversionService(conversions);
      pluginClient = builder.requestInterceptor(new ClockPlugin()).build();
    }

    JdbcTemplate findTemplate() {
      return jdbc;
    }

    JdbcTemplate findLimitedTemplate() {
      return limitedJdbc;
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/configured/limited-rows")
    String listLimitedRows() {
      return limitedJdbc.query("VALUES (1), (2)", rowMapper).toString();
    }

    void installConverter(Converter<String, String> converter) {
      conversions.addConverter(String.class, String.class, converter);
    }

    @PulseCacheable
    @GetMapping("/configured/converted")
    String convertRow() {
      return jdbc.queryForObject("SELECT 'text' AS name", convertingMapper).name();
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/configured/rows")
    String listRows() {
      return jdbc.query("VALUES (1), (2)", rowMapper).toString();
    }

    @PulseCacheable
    @GetMapping(path = "/configured/rendered", produces = "application/fields+json")
    Tariff renderFields() {
      return TARIFF;
    }

    @PulseCacheable
    @GetMapping("/configured/mix-in")
    String writeWithMixIn() {
      return MIX_IN_MAPPER.writeValueAsString(TARIFF);
    }

    @PulseCacheable
    @GetMapping("/configured/plugin")
    String callThroughPlugin() {
      return pluginClient.get().uri("http://back/price").retrieve().body(String.class);
    }

    @PulseCacheable
    @GetMapping("/configured/property")
    String readSystemProperty() {
      return System.getProperty("java.vendor");
    }

    @PulseCacheable
    @GetMapping("/configured/pool")
    String describePool() {
      return "pool " + POOL;
    }

    @PulseCacheable(cacheAtCallers = true)
    @GetMapping("/configured/filtered")
    String getFilteredText() {
      return "text";
    }
  }

  @Test
  void hitsWithDeclaredConfiguration() {
    assertThat(waitForHit(back, "/configured/converted")).isEqualTo("text");
    assertThat(waitForHit(front, "/relay?path=/configured/rows")).isEqualTo("[1, 2]");
  }

  @Test
  void dropsResultsWhenTemplateIsReconfigured() {
    String target = "/configured/limited-rows";
    assertThat(waitForHit(back, target)).isEqualTo("[1, 2]");
    assertThat(waitForHit(front, "/relay?path=" + target)).isEqualTo("[1, 2]");

    back.getBean(ConfiguredController.class).findLimitedTemplate().setMaxRows(1);

    assertThat(getBody(front, "/relay?path=" + target)).isEqualTo("[1]");
    assertThat(waitForHit(back, target)).isEqualTo("[1]");
  }

  @Test
  void noticesConverterThatIsAddedToRowMapper() {
    ConfiguredController controller = back.getBean(ConfiguredController.class);
    try {
      controller.installConverter(_ -> "old");
      assertThat(waitForHit(back, "/configured/converted")).isEqualTo("old");

      controller.installConverter(_ -> "new");

      assertThat(getBody(back, "/configured/converted")).isEqualTo("new");
    } finally {
      controller.installConverter(text -> text);
    }
  }

  @Test
  void noticesChangeInsideFrameworkWithoutDeclaration() throws Exception {
    try (var _ = TestServices.restartBack("--pulse.trusted-calls=brave.**,org.jooq.**")) {
      ConfiguredController controller = back.getBean(ConfiguredController.class);
      controller.installConverter(_ -> "old");
      assertThat(readUncached("unlisted_call", back, "/configured/converted")).isEqualTo("old");
      assertThat(getBody(front, "/relay?path=/configured/rows")).isEqualTo("[1, 2]");

      controller.installConverter(_ -> "new");
      controller.findTemplate().setMaxRows(1);

      assertThat(getBody(back, "/configured/converted")).isEqualTo("new");
      assertThat(getBody(front, "/relay?path=/configured/rows")).isEqualTo("[1]");
      assertThat(explainLatestCall("convertRow")).contains(RunChecker.CONFIGURATION_DECLARATION);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "rendered, renderFields, JsonAutoDetect.fieldVisibility",
    "mix-in, writeWithMixIn, TariffMixIn.*",
    "plugin, callThroughPlugin, ClockPlugin.*",
    "pool, describePool, ExecutorService.toString"
  })
  void namesDeclarationOfMiss(String path, String methodName, String declaration)
      throws IOException {
    readUncached("unlisted_call", back, "/configured/" + path);

    assertThat(explainLatestCall(methodName)).contains(declaration + "\" to pulse.trusted-calls");
  }

  @Test
  void keepsResultFromCallersBehindFilterOfAnotherLibrary() {
    assertThat(waitForHit(back, "/configured/filtered")).isEqualTo("text");

    assertThat(readUncached("untracked_input", front, "/relay?path=/configured/filtered"))
        .isEqualTo("text");
  }

  @Test
  void refusesComparedValuesWithoutDeclaration() throws Exception {
    try (var _ =
        TestServices.restartBack(
            "--pulse.trusted-calls=brave.**," + RunChecker.CONFIGURATION_DECLARATION)) {
      readUncached("shared_state", back, "/bound/limits");
      readUncached("shared_state", back, "/configured/property");

      assertThat(explainLatestCall("readProperty")).contains(BoundCollections.DECLARATION);
      assertThat(explainLatestCall("readSystemProperty")).contains(SharedSettings.DECLARATION);
    }
  }
}
