package dev.pulsecache.config;

import java.nio.file.Path;

/** The PEM files for mutual TLS. */
public record TlsConfig(
    Path certificateFile,
    Path privateKeyFile,
    Path trustedCertificatesFile,
    GatewayTlsMode gatewayMode,
    Mode mode) {
  public TlsConfig(
      Path certificateFile,
      Path privateKeyFile,
      Path trustedCertificatesFile,
      GatewayTlsMode gatewayMode) {
    this(certificateFile, privateKeyFile, trustedCertificatesFile, gatewayMode, Mode.REQUIRE);
  }

  /**
   * The steps from plaintext to TLS. Processes of adjacent steps talk to each other, so rolling
   * restarts turn TLS on or off. Only the last step authenticates peers; see
   * journal/rolling-tls.md.
   */
  public enum Mode {
    /** Accepts TLS and plaintext, and connects in plaintext. */
    ALLOW,
    /** Accepts TLS and plaintext, and connects with TLS. */
    PREFER,
    /** Accepts only TLS, and connects with it. */
    REQUIRE
  }

  public boolean acceptsPlaintext() {
    return mode != Mode.REQUIRE;
  }

  public boolean connectsWithTls() {
    return mode != Mode.ALLOW;
  }

  /** How the HTTP gateway uses TLS. */
  public enum GatewayTlsMode {
    /** HTTPS for clients that have a certificate of the cluster. */
    MUTUAL,
    /** HTTPS for any client. */
    SERVER,
    /** HTTP for any client, for use behind a proxy that terminates TLS. */
    PLAINTEXT
  }
}
