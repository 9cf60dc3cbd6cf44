package dev.pulsecache.spring.client;

import com.github.benmanes.caffeine.cache.Caffeine;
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
  private static final String JETTY_CLIENT_NAME = "org.eclipse.jetty.client.HttpClient";
  private static final String JETTY_EMPTY_STORE_NAME =
      "org.eclipse.jetty.http.HttpCookieStore$Empty";

  /** All builders that share a client, as those of {@code WebClient} do, share its cookies. */
  private static final Map<Object, CookieHandler> handlersByClient =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .<Object, CookieHandler>build()
          .asMap();

  /** What a client does with its cookies if the request has a {@code Cookie} header of its own. */
  enum MergeRule {
    PREPEND,
    APPEND,
    OMIT
  }

  private final CookieHandler handler;
  private final MergeRule mergeRule;

  CookieJar(CookieHandler handler, MergeRule mergeRule) {
    this.handler = handler;
    this.mergeRule = mergeRule;
  }

  /** Returns null unless {@code transport}, as Spring Boot builds it, keeps cookies. */
  static @Nullable CookieJar createFor(Object transport) {
    Object client = Transports.readField(transport, "httpClient");
    if (client instanceof HttpClient jdkClient) {
      return jdkClient
          .cookieHandler()
          .map(handler -> new CookieJar(handler, MergeRule.PREPEND))
          .orElse(null);
    } else if (client == null || !(hasApacheStore(transport) || hasJettyStore(client))) {
      return null;
    }
    return new CookieJar(
        handlersByClient.computeIfAbsent(
            client, _ -> new CookieManager(null, CookieJar::acceptCookie)),
        hasJettyStore(client) ? MergeRule.APPEND : MergeRule.OMIT);
  }

  private static boolean hasApacheStore(Object transport) {
    return transport.getClass().getName().equals(APACHE_FACTORY_NAME)
        && !"ignore".equals(Transports.readField(transport, "httpClient.defaultConfig.cookieSpec"));
  }

  /** Jetty creates the default store only when its client starts. */
  private static boolean hasJettyStore(Object client) {
    if (!client.getClass().getName().equals(JETTY_CLIENT_NAME)) {
      return false;
    }
    Object store = Transports.readField(client, "cookieStore");
    return store == null || !store.getClass().getName().equals(JETTY_EMPTY_STORE_NAME);
  }

  private static boolean acceptCookie(URI uri, HttpCookie cookie) {
    cookie.setVersion(
        0); // Max-Age would select the syntax of RFC 2965, which neither client sends.
    return CookiePolicy.ACCEPT_ORIGINAL_SERVER.shouldAccept(uri, cookie);
  }

  /** Returns a copy of a request's {@code headers} with the cookies that the client would add. */
  HttpHeaders addCookies(URI uri, HttpHeaders headers) throws IOException {
    HttpHeaders merged = HttpHeaders.copyOf(headers);
    List<String> ownValues = headers.getOrEmpty(HttpHeaders.COOKIE);
    String cookies =
        String.join("; ", handler.get(uri, Map.of()).getOrDefault(HttpHeaders.COOKIE, List.of()));
    if (cookies.isEmpty()) {
      return merged;
    } else if (ownValues.isEmpty()) {
      merged.set(HttpHeaders.COOKIE, cookies);
    } else if (mergeRule == MergeRule.APPEND) {
      merged.set(HttpHeaders.COOKIE, String.join("; ", ownValues) + "; " + cookies);
    } else if (mergeRule == MergeRule.PREPEND) {
      merged.set(HttpHeaders.COOKIE, cookies + "; " + String.join("; ", ownValues));
    }
    return merged;
  }

  /** Applies the values of {@code Set-Cookie} of a response. */
  void storeCookies(URI uri, List<String> values) throws IOException {
    handler.put(uri, Map.of(HttpHeaders.SET_COOKIE, values));
  }
}
