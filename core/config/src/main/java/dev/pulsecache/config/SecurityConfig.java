package dev.pulsecache.config;

import org.jspecify.annotations.Nullable;

/**
 * Transport security.
 *
 * @param tls null for plaintext
 * @param allowPlaintext whether addresses other than loopback may be used without {@code tls}. It
 *     saves certificates and the CPU time of TLS. It is off by default because any host that
 *     reaches a port could then read and write all data. Turn it on only in a network whose hosts
 *     are all trusted. See journal/links.md.
 */
public record SecurityConfig(@Nullable TlsConfig tls, boolean allowPlaintext) {
  /** Returns the URL scheme of admin addresses. */
  public String getAdminScheme() {
    return tls != null && tls.connectsWithTls() ? "https" : "http";
  }

  /** Returns the URL scheme of gateway addresses. */
  public String getGatewayScheme() {
    return tls != null && tls.gatewayMode() == TlsConfig.GatewayTlsMode.PLAINTEXT
        ? "http"
        : getAdminScheme();
  }
}
