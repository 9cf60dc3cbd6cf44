package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.target.SingletonTargetSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.context.EmbeddedValueResolverAware;
import org.springframework.context.annotation.Lazy;
import org.springframework.core.env.Environment;
import org.springframework.core.env.PropertyResolver;
import org.springframework.core.env.PropertySourcesPropertyResolver;
import org.springframework.core.env.StandardEnvironment;
import org.springframework.expression.spel.standard.SpelExpressionParser;
import org.springframework.util.StringValueResolver;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** A proxy, reflection or a resolver may read an input for the application. */
@ExtendWith(TestServices.Extension.class)
class IndirectReadTest {
  @RestController
  static class IndirectController implements EmbeddedValueResolverAware {
    @Lazy @Autowired private Environment lazyEnvironment;
    @Autowired private Environment environment;
    private StringValueResolver resolver;
    private final PropertyResolver sourcesResolver =
        new PropertySourcesPropertyResolver(new StandardEnvironment().getPropertySources());

    @Override
    public void setEmbeddedValueResolver(StringValueResolver resolver) {
      this.resolver = resolver;
    }

    private static <T> T createProxy(Class<T> type, T target) {
      return ProxyFactory.getProxy(type, new SingletonTargetSource(target));
    }

    @PulseCacheable
    @GetMapping("/indirect/property/{kind}")
    String readProperty(@PathVariable String kind) throws ReflectiveOperationException {
      String name = "indirect." + kind;
      return switch (kind) {
        case "direct" -> environment.getProperty(name);
        case "lazy" -> lazyEnvironment.getProperty(name);
        case "resolver" -> resolver.resolveStringValue("${" + name + "}");
        case "sources" -> sourcesResolver.getProperty(name);
        case "expression" ->
            new SpelExpressionParser()
                .parseExpression("getProperty('" + name + "')")
                .getValue(environment, String.class);
        default ->
            (String)
                Environment.class.getMethod("getProperty", String.class).invoke(environment, name);
      };
    }

    @PulseCacheable
    @GetMapping("/indirect/proxy/{kind}")
    boolean readThroughProxy(@PathVariable String kind) {
      return kind.equals("clock")
          ? createProxy(InstantSource.class, InstantSource.system()).millis() == 0
          : createProxy(Future.class, new CompletableFuture<>()).isDone();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "lazy"})
  void hitsUntilPropertyChanges(String kind) {
    String target = "/indirect/property/" + kind;
    System.setProperty("indirect." + kind, "1");
    assertThat(waitForHit(back, target)).isEqualTo("1");

    System.setProperty("indirect." + kind, "2");

    assertThat(getBody(back, target)).isEqualTo("2");
    assertThat(waitForHit(back, target)).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"resolver", "sources", "expression", "reflection"})
  void doesNotCachePropertyThatUnlistedCallReads(String kind) {
    for (String value : List.of("1", "2")) {
      System.setProperty("indirect." + kind, value);
      assertThat(readUncached("unlisted_call|shared_state", back, "/indirect/property/" + kind))
          .isEqualTo(value);
    }
  }

  @ParameterizedTest
  @CsvSource({"clock, unlisted_call", "future, error"})
  void doesNotCacheUntrackedInputBehindProxy(String kind, String reason) {
    assertThat(readUncached(reason, back, "/indirect/proxy/" + kind)).isEqualTo("false");
  }
}
