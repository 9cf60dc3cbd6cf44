package dev.pulsecache.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.spring.method.CacheablePostProcessor;
import dev.pulsecache.springtest.VatController;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.context.support.GenericApplicationContext;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.ModelAttribute;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.ResponseEntityExceptionHandler;

/** A proxy cannot pass a private or final method on to its target. */
@SuppressWarnings("UnusedMethod") // Spring calls the private methods.
@ExtendWith(TestServices.Extension.class)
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

  static class SuperCallController extends PriceController {
    @GetMapping("/vat")
    private int getVat() {
      return super.getGrossCents() - 100;
    }
  }

  static class ScheduledController extends PriceController {
    @Scheduled(fixedRate = 1000)
    protected final void getVatFromTaxOffice() {
      vatPercent = 7;
    }
  }

  /** Only the application's own code calls it. */
  static class FinalHelperController extends PriceController {
    public final int getVat() {
      return vatPercent;
    }
  }

  static class InheritingController extends VatController {
    @PulseCacheable
    public int getGrossCents() {
      return 100;
    }
  }

  /** Has the static method in which Kotlin computes a default argument. */
  @SuppressWarnings("IdentifierName")
  static class DefaultArgumentController extends PriceController {
    private int defaultPercent = 20;

    int getVat(int percent) {
      return percent;
    }

    static int getVat$default(DefaultArgumentController controller) {
      return controller.defaultPercent;
    }
  }

  /** Has the name that Kotlin gives an internal function. */
  @RestController
  @SuppressWarnings({"IdentifierName", "FieldCanBeFinal"})
  static class ConstantController extends ResponseEntityExceptionHandler {
    private final Integer vatPercent = Integer.valueOf("20");
    private int netCents = 100;

    private int addVat(int cents) {
      return netCents + cents;
    }

    /** Only the target calls a template method. */
    protected final int getNetCents() {
      return netCents;
    }

    static int addVat$default(ConstantController controller) {
      return controller.addVat(0);
    }

    @GetMapping("/proxied/vat")
    private int getVat() {
      return vatPercent;
    }

    @PulseCacheable
    @GetMapping("/proxied/gross")
    int getGrossCents$shop() {
      return netCents + vatPercent;
    }
  }

  @Test
  void givesProxyTheFinalFields() {
    assertThat(Requests.getBody(TestServices.back, "/proxied/vat")).isEqualTo("20");
    assertThat(Requests.waitForHit(TestServices.back, "/proxied/gross")).isEqualTo("120");
  }

  @Test
  @ExpectedToFail(
      value = "A proxy has only the values of its bean's final fields",
      withExceptions = AssertionError.class)
  void readsFieldThroughProxy() {
    assertThat(TestServices.back.getBean(ConstantController.class).netCents).isEqualTo(100);
  }

  static Stream<Object> listControllers() {
    return Stream.of(
        new PrivateHandlerController(),
        new FinalAttributeController(),
        new FinalHelperController(),
        new SuperCallController(),
        new ScheduledController(),
        new DefaultArgumentController(),
        new InheritingController());
  }

  @ParameterizedTest
  @MethodSource("listControllers")
  void refusesMethodThatWouldRunOnProxy(Object controller) {
    var processor = new CacheablePostProcessor(new GenericApplicationContext());

    assertThatThrownBy(() -> processor.postProcessAfterInitialization(controller, "controller"))
        .hasMessageContainingAll("getVat", "would read empty fields");
  }
}
