package dev.pulsecache.spring;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.spring.method.CacheablePostProcessor;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.context.support.GenericApplicationContext;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.ModelAttribute;

/** A proxy cannot pass a private or final method on to its target. */
@SuppressWarnings("UnusedMethod") // Spring calls the private methods.
class ProxiedControllerTest {
  static class PriceController {
    int vatPercent = 20;

    @PulseCacheable
    @GetMapping("/gross")
    public int getGrossCents() {
      return 100 + vatPercent;
    }
  }

  static class PrivateHandlerController extends PriceController {
    @GetMapping("/vat")
    private int getVat() {
      return vatPercent;
    }
  }

  static class FinalAttributeController extends PriceController {
    @ModelAttribute
    public final int getVat() {
      return vatPercent;
    }
  }

  static Stream<Object> listControllers() {
    return Stream.of(new PrivateHandlerController(), new FinalAttributeController());
  }

  @ParameterizedTest
  @MethodSource("listControllers")
  void refusesMethodThatWouldRunOnProxy(Object controller) {
    var processor = new CacheablePostProcessor(new GenericApplicationContext());

    assertThatThrownBy(() -> processor.postProcessAfterInitialization(controller, "controller"))
        .hasMessageContainingAll("getVat", "would read empty fields");
  }
}
