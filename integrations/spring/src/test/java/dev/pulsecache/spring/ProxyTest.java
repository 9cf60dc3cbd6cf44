package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.authenticateAs;
import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.PulseConstant;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.validation.Constraint;
import jakarta.validation.ConstraintValidator;
import jakarta.validation.ConstraintValidatorContext;
import jakarta.validation.Payload;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.aspectj.lang.annotation.After;
import org.aspectj.lang.annotation.Aspect;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.springframework.http.HttpStatus;
import org.springframework.security.access.prepost.PreAuthorize;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.validation.annotation.Validated;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.annotation.RequestScope;
import org.springframework.web.server.ResponseStatusException;

/** A hit skips no advice, and is shared only by the callers of one bean instance. */
@ExtendWith(TestServices.Extension.class)
class ProxyTest {
  @RequestScope
  @RestController
  static class ScopedController {
    private final String customer;

    ScopedController(HttpServletRequest request) {
      customer = request.getHeader("Customer");
    }

    @PulseCacheable
    @PreAuthorize("authentication.name != 'bob'")
    @GetMapping("/scoped-bean")
    String getCustomer() {
      return customer;
    }
  }

  @RestController
  static class AdvisedController {
    @PulseCacheable
    @GetMapping("/after-advice")
    String getMeteredResult() {
      return "result";
    }
  }

  @Validated
  @RestController
  static class ValidatedController {
    @PulseCacheable
    @Transactional(readOnly = true)
    @GetMapping("/validated")
    String getValidatedResult(@RequestParam @Accepted String code) {
      return code;
    }
  }

  @Retention(RetentionPolicy.RUNTIME)
  @Constraint(validatedBy = AcceptedValidator.class)
  public @interface Accepted {
    String message() default "is not accepted";

    Class<?>[] groups() default {};

    Class<? extends Payload>[] payload() default {};
  }

  public static class AcceptedValidator implements ConstraintValidator<Accepted, String> {
    @PulseConstant static final AtomicBoolean isAccepting = new AtomicBoolean(true);

    @Override
    public boolean isValid(String value, ConstraintValidatorContext context) {
      return isAccepting.get();
    }
  }

  @Aspect
  record MeteringAspect(HttpServletRequest request) {
    @After("within(dev.pulsecache.spring.ProxyTest.AdvisedController)")
    void checkQuota() {
      if (request.getHeader("Exhausted") != null) {
        throw new ResponseStatusException(HttpStatus.TOO_MANY_REQUESTS);
      }
    }
  }

  @Test
  void doesNotCacheMethodOfRequestScopedBean() {
    for (String customer : List.of("a", "a", "a", "a", "b")) {
      assertThat(getBody(back, "/scoped-bean", "Customer", customer)).isEqualTo(customer);
    }
    assertThat(readUncached("bean_scope", back, "/scoped-bean", "Customer", "a")).isEqualTo("a");
    assertThat(sendGet(back, "/scoped-bean", authenticateAs("bob")).getStatusCode().value())
        .isEqualTo(403);
  }

  @Test
  void letsAfterAdviceRefuseHit() {
    assertThat(waitForHit(back, "/after-advice")).isEqualTo("result");
    assertThat(sendGet(back, "/after-advice", "Exhausted", "1").getStatusCode().value())
        .isEqualTo(429);
  }

  @Test
  void validatesArgumentsOfTransactionalMethodOnHit() {
    assertThat(waitForHit(back, "/validated?code=a")).isEqualTo("a");
    AcceptedValidator.isAccepting.set(false);
    assertThat(sendGet(back, "/validated?code=a").getStatusCode().isError()).isTrue();
  }
}
