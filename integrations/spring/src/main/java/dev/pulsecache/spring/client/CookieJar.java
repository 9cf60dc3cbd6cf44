package dev.pulsecache.spring.client;

import java.io.IOException;
import java.net.CookieHandler;
import java.net.CookieManager;
import java.net.CookiePolicy;
import java.net.HttpCookie;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;

/** The cookies that the HTTP client that a link replaces would keep between calls. Thread-safe. */
public final class CookieJar {
  private static final String APACHE_FACTORY_NAME =
      "org.springframework.http.client.HttpComponentsClientHttpRequestFactory";

  private final CookieHandler handler;

  private CookieJar(CookieHandler handler) {
    this.handler = handler;
  }

  /** Returns null unless {@code transport}, as Spring Boot builds it, keeps cookies. */
  static @Nullable CookieJar createFor(Object transport) {
    if (Transports.readField(transport, "httpClient") instanceof HttpClient client) {
      return client.cookieHandler().map(CookieJar::new).orElse(null);
    }
    return transport.getClass().getName().equals(APACHE_FACTORY_NAME)
            && !"ignore"
                .equals(Transports.readField(transport, "httpClient.defaultConfig.cookieSpec"))
        ? new CookieJar(new CookieManager(null, CookieJar::acceptCookie))
        : null;
  }

  private static boolean acceptCookie(URI uri, HttpCookie cookie) {
    cookie.setVersion(
        0); // Max-Age would select the syntax of RFC 2965, which Apache does not send.
    return CookiePolicy.ACCEPT_ORIGINAL_SERVER.shouldAccept(uri, cookie);
  }

  /** Returns the value of {@code Cookie} for a request, which may be empty. */
  String formatHeader(URI uri) throws IOException {
    return String.join(
        "; ", handler.get(uri, Map.of()).getOrDefault(HttpHeaders.COOKIE, List.of()));
  }

  /** Applies the values of {@code Set-Cookie} of a response. */
  void storeCookies(URI uri, List<String> values) throws IOException {
    handler.put(uri, Map.of(HttpHeaders.SET_COOKIE, values));
  }
}
