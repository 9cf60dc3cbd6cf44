package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static org.assertj.core.api.Assertions.assertThat;

import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.logging.log4j.ThreadContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.MDC;
import org.springframework.context.i18n.LocaleContextHolder;
import org.springframework.context.i18n.SimpleLocaleContext;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.ModelAttribute;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;
import org.springframework.web.filter.OncePerRequestFilter;

/** However a filter binds a customer to the request, no other customer gets the result. */
@ExtendWith(TestServices.Extension.class)
class BindingTest {
  private static final ThreadLocal<String> CUSTOMER = new ThreadLocal<>();
  private static final ThreadLocal<String[]> LAZY_ARRAY =
      ThreadLocal.withInitial(() -> new String[] {CUSTOMER.get()});
  private static final ThreadLocal<StringBuilder> LAZY_BUFFER =
      ThreadLocal.withInitial(() -> new StringBuilder(CUSTOMER.get()));
  private static final ThreadLocal<AtomicReference<String>> LAZY_OPAQUE =
      ThreadLocal.withInitial(() -> new AtomicReference<>(CUSTOMER.get()));
  private static final ThreadLocal<Properties> SETTINGS = new ThreadLocal<>();
  private static final ScopedValue<List<String>> PENDING = ScopedValue.newInstance();

  private static final class CustomerLocale extends SimpleLocaleContext {
    final String customer = CUSTOMER.get();

    CustomerLocale() {
      super(Locale.ROOT);
    }
  }

  private static final class CustomerRequest extends HttpServletRequestWrapper {
    final String customer = CUSTOMER.get();

    CustomerRequest(HttpServletRequest request) {
      super(request);
    }
  }

  static class BindingFilter extends OncePerRequestFilter {
    @Override
    protected boolean shouldNotFilter(HttpServletRequest request) {
      return !request.getRequestURI().startsWith("/binding/");
    }

    @Override
    protected void doFilterInternal(
        HttpServletRequest request, HttpServletResponse response, FilterChain chain)
        throws ServletException {
      String customer = request.getHeader("Customer");
      CUSTOMER.set(customer);
      var defaults = new Properties();
      defaults.setProperty("customer", customer);
      SETTINGS.set(new Properties(defaults));
      ThreadContext.push(customer);
      try {
        ScopedValue.where(
                PENDING, new ArrayList<>(customer.equals("none") ? List.of() : List.of(customer)))
            .call(
                () -> {
                  chain.doFilter(new CustomerRequest(request), response);
                  return null;
                });
      } catch (Exception e) {
        throw new ServletException(e);
      } finally {
        ThreadContext.pop();
        Stream.of(CUSTOMER, LAZY_ARRAY, LAZY_BUFFER, LAZY_OPAQUE, SETTINGS)
            .forEach(ThreadLocal::remove);
      }
    }
  }

  /** Each source has its own method, which learns only that input. */
  @RestController
  static class BindingController {
    @ModelAttribute
    void bindCustomer() {
      LocaleContextHolder.setLocaleContext(new CustomerLocale());
      MDC.put("traceId", CUSTOMER.get());
    }

    @PulseCacheable
    @GetMapping("/binding/lazy-array")
    String readLazyArray() {
      return LAZY_ARRAY.get()[0];
    }

    @PulseCacheable
    @GetMapping("/binding/lazy-buffer")
    String readLazyBuffer() {
      return LAZY_BUFFER.get().toString();
    }

    @PulseCacheable
    @GetMapping("/binding/lazy-opaque")
    String readLazyOpaque() {
      return LAZY_OPAQUE.get().get();
    }

    @PulseCacheable
    @GetMapping("/binding/defaults")
    String readDefaults() {
      return SETTINGS.get().getProperty("customer");
    }

    @PulseCacheable
    @GetMapping("/binding/locale-context")
    String readLocaleContext() {
      return ((CustomerLocale) LocaleContextHolder.getLocaleContext()).customer;
    }

    @PulseCacheable
    @GetMapping("/binding/logging-stack")
    String readLoggingStack() {
      return ThreadContext.peek();
    }

    @PulseCacheable
    @GetMapping("/binding/consumed-value")
    String readConsumedValue() {
      return PENDING.get().isEmpty() ? "none" : PENDING.get().removeFirst();
    }

    @PulseCacheable
    @GetMapping("/binding/request-wrapper")
    String readRequestWrapper() {
      return ((ServletRequestAttributes) RequestContextHolder.currentRequestAttributes())
                  .getRequest()
              instanceof CustomerRequest request
          ? request.customer
          : "unknown";
    }

    @PulseCacheable
    @GetMapping("/binding/trace-id")
    String readTraceId() {
      return MDC.get("traceId");
    }

    @PulseCacheable
    @GetMapping("/binding/copied-trace-id")
    String readCopiedTraceId() {
      return MDC.getCopyOfContextMap().get("traceId");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lazy-array", "lazy-buffer", "defaults", "locale-context"})
  void cachesResultOfEachCustomer(String source) {
    for (String customer : List.of("a", "b")) {
      assertThat(waitForHit(back, "/binding/" + source, "Customer", customer)).isEqualTo(customer);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "lazy-opaque, thread_state",
    "logging-stack, thread_state",
    "consumed-value, side_effect",
    "request-wrapper, request_state",
    "trace-id, request_state",
    "copied-trace-id, request_state"
  })
  void doesNotCacheResultWithoutCompleteKey(String source, String reason) {
    for (String customer : List.of("a", "a", "a", "none", "b")) {
      assertThat(getBody(back, "/binding/" + source, "Customer", customer)).isEqualTo(customer);
    }
    assertThat(readUncached(reason, back, "/binding/" + source, "Customer", "a")).isEqualTo("a");
  }

  @Test
  void doesNotServeResultWithoutBaggageToRequestWithBaggage() {
    String target = "/relay?path=/callee/region";
    assertThat(waitForHit(front, target)).isEqualTo("none");
    assertThat(getBody(front, target, "sales-region", "north")).isEqualTo("north");
  }
}
