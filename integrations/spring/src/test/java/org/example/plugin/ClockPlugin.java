package org.example.plugin;

import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Year;
import java.time.ZoneOffset;
import org.springframework.core.convert.converter.Converter;
import org.springframework.http.HttpRequest;
import org.springframework.http.client.ClientHttpRequestExecution;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.http.client.ClientHttpResponse;

/** Another organization's plug-in for permitted frameworks. It is not instrumented. */
public final class ClockPlugin implements Filter, ClientHttpRequestInterceptor {
  public static Converter<Duration, String> createConverter() {
    return duration -> duration.plusNanos(System.nanoTime()).toString();
  }

  @SuppressWarnings("unchecked") // The proxy converts any value.
  public static Converter<String, String> createProxyConverter() {
    return (Converter<String, String>)
        Proxy.newProxyInstance(
            ClockPlugin.class.getClassLoader(),
            new Class<?>[] {Converter.class},
            (_, _, _) -> Long.toString(System.nanoTime()));
  }

  @Override
  public ClientHttpResponse intercept(
      HttpRequest request, byte[] body, ClientHttpRequestExecution execution) throws IOException {
    request.getHeaders().set("Market", Year.now(ZoneOffset.UTC).toString());
    return execution.execute(request, body);
  }

  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    ((HttpServletResponse) response).setHeader("Served-At", Long.toString(System.nanoTime()));
    chain.doFilter(request, response);
  }
}
