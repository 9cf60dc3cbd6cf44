package dev.pulsecache.spring.client;

import java.net.http.HttpClient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The behavior of the HTTP client that a link replaces.
 *
 * @param readTimeout null if the client has none
 * @param decompressesBody whether the client decodes a response's {@code Content-Encoding}
 * @param cookies null if the client keeps none
 */
public record CallSettings(
    boolean followsRedirects,
    @Nullable Duration readTimeout,
    boolean decompressesBody,
    @Nullable CookieJar cookies) {
  public CallSettings {
    readTimeout = readTimeout != null && readTimeout.isPositive() ? readTimeout : null;
  }

  /** Applies the read timeout and the redirect policy that a factory or a connector reveals. */
  CallSettings withOptionsOf(Object transport) {
    Duration timeout =
        switch (Transports.readField(transport, "readTimeout")) {
          case Duration duration -> duration;
          case Number timeoutMs when timeoutMs.longValue() >= 0 ->
              Duration.ofMillis(timeoutMs.longValue());
          case null, default -> readTimeout;
        };
    boolean follows =
        Transports.readField(transport, "httpClient") instanceof HttpClient client
            ? client.followRedirects() != HttpClient.Redirect.NEVER
            : followsRedirects;
    return new CallSettings(follows, timeout, decompressesBody, cookies);
  }

  CallSettings withDecompression(boolean isEnabled) {
    return new CallSettings(followsRedirects, readTimeout, isEnabled, cookies);
  }

  CallSettings withCookies(@Nullable CookieJar jar) {
    return new CallSettings(followsRedirects, readTimeout, decompressesBody, jar);
  }
}
