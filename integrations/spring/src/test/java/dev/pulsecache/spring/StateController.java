package dev.pulsecache.spring;

import jakarta.servlet.http.HttpServletRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.MDC;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.cloud.context.config.annotation.RefreshScope;
import org.springframework.core.MethodParameter;
import org.springframework.http.MediaType;
import org.springframework.http.converter.HttpMessageConverter;
import org.springframework.http.server.ServerHttpRequest;
import org.springframework.http.server.ServerHttpResponse;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.ModelAttribute;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestAttribute;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.bind.annotation.RestControllerAdvice;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyAdvice;

/** Changes state that outlives the method, and reads configuration that can be refreshed. */
@RestController
class StateController {
  private static final ThreadLocal<String> TOTAL = new ThreadLocal<>();
  private static final ThreadLocal<StringBuilder> BUFFER =
      ThreadLocal.withInitial(StringBuilder::new);
  private static final ThreadLocal<Integer> LIMIT = new ThreadLocal<>();

  @RefreshScope
  static class Discount {
    @Value("${test.discount:0}")
    private int percent;

    int getPercent() {
      return percent;
    }
  }

  @ConfigurationProperties("test")
  static class Settings {
    private int discount;

    void setDiscount(int discount) {
      this.discount = discount;
    }
  }

  private final HttpServletRequest request;
  private final ContextController.TenantBean bean;
  private final Discount discount;
  private final Settings settings;

  StateController(
      HttpServletRequest request,
      ContextController.TenantBean bean,
      Discount discount,
      Settings settings) {
    this.request = request;
    this.bean = bean;
    this.discount = discount;
    this.settings = settings;
  }

  @ModelAttribute
  void prepareRequest(@RequestHeader Optional<Integer> limit) {
    limit.ifPresent(LIMIT::set);
    request.setAttribute("totals", new ArrayList<String>());
  }

  @PulseCacheable
  @GetMapping("/total/{kind}")
  String setTotal(@PathVariable String kind, @RequestAttribute List<String> totals) {
    switch (kind) {
      case "attribute" -> request.setAttribute("total", "5");
      case "bean" -> bean.setName("5");
      case "argument" -> totals.add("5");
      default -> TOTAL.set("5");
    }
    return "rows";
  }

  @PulseCacheable
  @GetMapping("/total/buffer")
  String setTotalInBuffer() {
    BUFFER.get().append("5");
    return "rows";
  }

  @PulseCacheable
  @GetMapping("/total/mdc")
  String setTotalInMdc() {
    MDC.put("total", "5");
    return "rows";
  }

  @PulseCacheable
  @GetMapping("/logged-rows")
  String setLoggingContext() {
    MDC.put("operation", "rows");
    return "rows";
  }

  @PulseCacheable
  @GetMapping("/rows/cacheable")
  int countCacheableRows() {
    return countRows();
  }

  @PulseCacheable
  @GetMapping("/rows/unlimited")
  int countAllRows() {
    LIMIT.remove();
    return 5;
  }

  /** Consumes the limit, as a paging plug-in does with its next query. */
  @GetMapping("/rows")
  int countRows() {
    Integer limit = LIMIT.get();
    LIMIT.remove();
    return limit == null ? 5 : limit;
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping("/discount/{kind}")
  int getDiscount(@PathVariable String kind) {
    return kind.equals("scope") ? discount.getPercent() : settings.discount;
  }

  /** Moves whatever the method has left to the header {@code Total}. */
  @RestControllerAdvice(assignableTypes = StateController.class)
  record TotalAdvice(HttpServletRequest servletRequest, ContextController.TenantBean bean)
      implements ResponseBodyAdvice<Object> {
    @Override
    public boolean supports(MethodParameter type, Class<? extends HttpMessageConverter<?>> writer) {
      return true;
    }

    @Override
    public Object beforeBodyWrite(
        Object body,
        MethodParameter type,
        MediaType contentType,
        Class<? extends HttpMessageConverter<?>> writer,
        ServerHttpRequest request,
        ServerHttpResponse response) {
      if (body instanceof Integer) {
        return body; // Creating the request-scoped bean would keep a discount from callers.
      }
      String total =
          "%s %s %s %s %s %s"
              .formatted(
                  servletRequest.getAttribute("total"),
                  servletRequest.getAttribute("totals"),
                  bean.getName(),
                  TOTAL.get(),
                  BUFFER.get(),
                  MDC.get("total"));
      response.getHeaders().set("Total", total.replaceAll("\\D", ""));
      TOTAL.remove();
      BUFFER.remove();
      MDC.remove("total");
      return body;
    }
  }
}
