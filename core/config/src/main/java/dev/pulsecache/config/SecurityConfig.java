package dev.pulsecache.config;

import org.jspecify.annotations.Nullable;

/**
 * Transport security.
 *
 * @param tls null for plaintext
 * @param allowPlaintext whether addresses other than loopback may be used without {@code tls}
 */
public record SecurityConfig(@Nullable TlsConfig tls, boolean allowPlaintext) {
  /** Returns the URL scheme of admin addresses. */
  public String getAdminScheme() {
    return tls == null ? "http" : "https";
  }

  /** Returns the URL scheme of gateway addresses. */
  public String getGatewayScheme() {
    return tls == null || tls.gatewayMode() == TlsConfig.GatewayTlsMode.PLAINTEXT
        ? "http"
        : "https";
  }
}
