package dev.pulsecache.spring;

import brave.baggage.BaggageField;
import brave.context.slf4j.MDCScopeDecorator;
import brave.propagation.TraceContext;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationRegistry;
import io.opentelemetry.api.baggage.Baggage;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.ContextKey;
import io.opentelemetry.sdk.trace.ReadableSpan;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.text.DecimalFormat;
import java.text.NumberFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.Response;
import org.apache.catalina.valves.ValveBase;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;
import org.springframework.boot.tomcat.ConfigurableTomcatWebServerFactory;
import org.springframework.boot.web.server.WebServerFactoryCustomizer;
import org.springframework.context.annotation.Bean;
import org.springframework.context.i18n.LocaleContextHolder;
import org.springframework.http.ResponseEntity;
import org.springframework.security.access.prepost.PreAuthorize;
import org.springframework.security.core.annotation.CurrentSecurityContext;
import org.springframework.security.core.context.SecurityContextHolder;
import org.springframework.web.bind.annotation.CookieValue;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.annotation.RequestScope;

/** Reads state that is bound to the request or its thread. */
@RestController
class ContextController {
  static final ThreadLocal<String> TENANT = new ThreadLocal<>();
  static final AtomicInteger initialRunCount = new AtomicInteger();

  private static final ThreadLocal<String> REFERENCED_TENANT = new ThreadLocal<>();
  private static final ThreadLocal<String> REFLECTED_TENANT = new ThreadLocal<>();
  private static final ThreadLocal<String> INHERITED_TENANT = new InheritableThreadLocal<>();
  private static final ThreadLocal<TenantBean> HOLDER = ThreadLocal.withInitial(TenantBean::new);
  private static final ThreadLocal<AtomicReference<String>> OPAQUE_TENANT = new ThreadLocal<>();
  private static final ThreadLocal<AtomicReference<String>> VALVE_TENANT = new ThreadLocal<>();
  private static final ContextKey<String> TENANT_KEY = ContextKey.named("tenant");
  private static final ExecutorService POOL =
      Executors.newFixedThreadPool(2, Thread.ofPlatform().daemon().factory());
  private static final ScopedValue<String> SCOPED_TENANT = ScopedValue.newInstance();
  private static final ThreadLocal<NumberFormat> FORMAT =
      ThreadLocal.withInitial(() -> new DecimalFormat("000"));

  static {
    // A worker that a request started would inherit that request's tenant.
    ((ThreadPoolExecutor) POOL).prestartAllCoreThreads();
  }

  @RequestScope
  static class TenantBean {
    private String name;

    String getName() {
      return name;
    }

    void setName(String name) {
      this.name = name;
    }
  }

  /** Stores the header {@code Tenant} in every way that applications do. */
  record TenantFilter(TenantBean bean) implements Filter {
    @Override
    public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
        throws IOException, ServletException {
      String tenant = ((HttpServletRequest) request).getHeader("Tenant");
      if (tenant == null) {
        chain.doFilter(request, response);
        return;
      }
      TENANT.set(tenant);
      REFLECTED_TENANT.set(tenant);
      REFERENCED_TENANT.set(tenant);
      INHERITED_TENANT.set(tenant);
      OPAQUE_TENANT.set(new AtomicReference<>(tenant));
      HOLDER.get().setName(tenant);
      bean.setName(tenant);
      request.setAttribute("tenant", tenant);
      Span.current().setAttribute("tenant", tenant);
      findObservationContext().put("tenant", tenant);
      Context context =
          Context.current()
              .with(TENANT_KEY, tenant)
              .with(Baggage.builder().put("region", tenant).build());
      try (var _ = MDC.putCloseable("tenant", tenant);
          var _ = context.makeCurrent()) {
        ScopedValue.where(SCOPED_TENANT, tenant)
            .call(
                () -> {
                  chain.doFilter(request, response);
                  return null;
                });
      } catch (Exception e) {
        throw new ServletException(e);
      } finally {
        TENANT.remove();
        REFLECTED_TENANT.remove();
        REFERENCED_TENANT.remove();
        INHERITED_TENANT.remove();
        OPAQUE_TENANT.remove();
        HOLDER.get().setName(null);
      }
    }
  }

  /** A valve runs before every listener and filter. */
  @Bean
  static WebServerFactoryCustomizer<ConfigurableTomcatWebServerFactory> tenantValveCustomizer() {
    return factory ->
        factory.addEngineValves(
            new ValveBase(true) {
              @Override
              public void invoke(Request request, Response response)
                  throws IOException, ServletException {
                VALVE_TENANT.set(new AtomicReference<>(request.getHeader("Tenant")));
                getNext().invoke(request, response);
              }
            });
  }

  private final TenantBean bean;
  private final HttpServletRequest request;
  private final HttpServletResponse response;

  ContextController(TenantBean bean, HttpServletRequest request, HttpServletResponse response) {
    this.bean = bean;
    this.request = request;
    this.response = response;
  }

  private static Observation.Context findObservationContext() {
    return TestServices.back
        .getBean(ObservationRegistry.class)
        .getCurrentObservation()
        .getContext();
  }

  // Each source has its own method, which learns only that input.

  @PulseCacheable
  @GetMapping("/tenant/thread-local")
  String getTenantFromThreadLocal() {
    return "tenant " + TENANT.get();
  }

  /** Java code gets hits only for a primitive result. */
  @PulseCacheable
  char getTenantInitial() {
    initialRunCount.incrementAndGet();
    return TENANT.get().charAt(0);
  }

  @PulseCacheable
  @GetMapping("/tenant/default")
  String getTenantOrDefault() {
    return "tenant " + TENANT.get();
  }

  @PulseCacheable
  @GetMapping("/tenant/method-reference")
  String getTenantFromMethodReference() {
    return "tenant " + Optional.<String>empty().orElseGet(REFERENCED_TENANT::get);
  }

  @PulseCacheable
  @GetMapping("/tenant/holder")
  String getTenantFromHolder() {
    return "tenant " + HOLDER.get().getName();
  }

  @PulseCacheable
  @GetMapping("/tenant/scoped-value")
  String getTenantFromScopedValue() {
    return "tenant " + SCOPED_TENANT.orElse("null");
  }

  @PulseCacheable
  @GetMapping("/tenant/mdc")
  String getTenantFromMdc() {
    return "tenant " + MDC.get("tenant");
  }

  @PulseCacheable
  @GetMapping("/tenant/mdc-map")
  String getTenantFromMdcMap() {
    return "tenant " + MDC.getCopyOfContextMap().get("tenant");
  }

  @PulseCacheable
  @GetMapping("/tenant/mdc-in-task")
  String getTenantFromMdcInTask() throws Exception {
    Map<String, String> entries = MDC.getCopyOfContextMap();
    return POOL.submit(
            () -> {
              MDC.setContextMap(entries);
              return "tenant " + MDC.get("tenant");
            })
        .get();
  }

  @PulseCacheable
  @GetMapping("/tenant/bean")
  String getTenantFromBean() {
    return "tenant " + bean.getName();
  }

  @PulseCacheable
  @GetMapping("/tenant/header")
  String getTenantFromHeader() {
    return "tenant " + request.getHeader("Tenant");
  }

  @PulseCacheable
  @GetMapping("/tenant/attribute")
  String getTenantFromAttribute() {
    return "tenant " + request.getAttribute("tenant");
  }

  @PulseCacheable
  @GetMapping("/tenant/reflection")
  String getTenantByReflection() throws ReflectiveOperationException {
    return "tenant " + ThreadLocal.class.getMethod("get").invoke(REFLECTED_TENANT);
  }

  @PulseCacheable
  @GetMapping("/inherited-tenant")
  String getInheritedTenant() throws Exception {
    var task = new FutureTask<>(INHERITED_TENANT::get);
    Thread.startVirtualThread(task);
    return "tenant " + task.get();
  }

  @PulseCacheable
  @GetMapping("/state/{kind}")
  String useState(@PathVariable String kind) {
    switch (kind) {
      case "opaque" -> {
        return OPAQUE_TENANT.get().get();
      }
      case "valve" -> {
        return VALVE_TENANT.get().get();
      }
      case "otel-baggage" -> {
        return String.valueOf(Baggage.current().getEntryValue("tenant"));
      }
      case "otel-baggage-map" -> {
        return Baggage.current().asMap().get("region").getValue();
      }
      case "otel-baggage-loop" -> {
        var text = new StringBuilder();
        Baggage.current().forEach((_, entry) -> text.append(entry.getValue()));
        return text.toString();
      }
      case "otel-context" -> {
        return Context.current().get(TENANT_KEY);
      }
      case "span-attribute" -> {
        return ((ReadableSpan) Span.current()).getAttribute(AttributeKey.stringKey("tenant"));
      }
      case "observation" -> {
        return findObservationContext().get("tenant");
      }
      case "brave-context" -> {
        return BaggageField.getAllValues(TraceContext.newBuilder().traceId(1).spanId(1).build())
            .toString();
      }
      case "brave-baggage" -> {
        return String.valueOf(BaggageField.create("tenant").getValue());
      }
      case "session" -> request.getSession().setAttribute("visited", true);
      default -> response.setHeader("X-Test", "1");
    }
    return kind;
  }

  /** Uses thread-locals that hold no state of the request. */
  @PulseCacheable
  @GetMapping("/shared")
  String getSharedResult() {
    LoggerFactory.getLogger("test.events").info("A logger reads the MDC");
    // Brave reads baggage fields whenever a span starts, to copy them to the MDC.
    MDCScopeDecorator.get()
        .decorateScope(TraceContext.newBuilder().traceId(1).spanId(1).build(), () -> {})
        .close();
    return FORMAT.get().format(7);
  }

  @PulseCacheable
  @GetMapping("/amount")
  String formatAmount() {
    return String.format(LocaleContextHolder.getLocale(), "%,.2f", 1234.5);
  }

  @PulseCacheable
  @GetMapping("/current-user")
  String getCurrentUser() {
    return SecurityContextHolder.getContext().getAuthentication().getName();
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping({"/user", "/secured/user"})
  ResponseEntity<String> getUser(
      @CurrentSecurityContext(expression = "authentication.name") String user,
      @CookieValue(defaultValue = "none") String cart) {
    return ResponseEntity.ok().varyBy("Cookie").body(user + " " + cart);
  }

  @PulseCacheable
  @PreAuthorize("authentication.name == 'ada'")
  @GetMapping("/authorized")
  Object getAuthorizedResult() {
    return List.of(Optional.of("secret")); // It can be cached only in its rendered form.
  }

  @GetMapping("/trace")
  String getTraceparent() {
    return request.getHeader("traceparent");
  }
}
