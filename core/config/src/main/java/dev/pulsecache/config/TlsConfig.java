package dev.pulsecache.config;

import java.nio.file.Path;

/** The PEM files for mutual TLS. */
public record TlsConfig(
    Path certificateFile,
    Path privateKeyFile,
    Path trustedCertificatesFile,
    GatewayTlsMode gatewayMode) {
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
