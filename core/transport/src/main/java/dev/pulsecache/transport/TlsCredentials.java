package dev.pulsecache.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.TlsConfig;
import io.netty.handler.ssl.SslContext;
import java.net.URLEncoder;
import java.time.Instant;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cluster member's certificate, private key and trusted authorities, for TLS 1.3. A reload
 * applies to new connections, and resumes no session of the previous files. Thread-safe.
 */
public final class TlsCredentials {
  private static final Logger logger = LoggerFactory.getLogger(TlsCredentials.class);

  private final String clusterName;
  private final TlsConfig config;
  private volatile TlsContexts contexts;

  /** Why the files on disk are not in use, or null if they are. */
  private volatile @Nullable String reloadError;

  /**
   * Reads the files of {@code config}.
   *
   * @throws InvalidInputException if a file is unusable, or peers would refuse the certificate
   */
  public TlsCredentials(String clusterName, TlsConfig config) {
    this.clusterName = clusterName;
    this.config = config;
    this.contexts = new TlsContexts(clusterName, config, TlsContexts.PemFiles.read(config));
  }

  /** Returns the URI subject alternative name that marks a member of {@code clusterName}. */
  public static String getClusterUri(String clusterName) {
    return "pulse-cache://cluster/" + URLEncoder.encode(clusterName, UTF_8);
  }

  /**
   * Returns the name of a client that may call the gateways of {@code clusterName}, and no more.
   */
  static String getClientUri(String clusterName) {
    return "pulse-cache://client/" + URLEncoder.encode(clusterName, UTF_8);
  }

  /**
   * Loads the files if their content has changed. Keeps the previous ones, and logs why, while they
   * are unusable together, as between the writes of a certificate and its key. Blocks.
   */
  public synchronized void reloadFiles() {
    try {
      var files = TlsContexts.PemFiles.read(config);
      if (!files.equals(contexts.files)) {
        contexts = new TlsContexts(clusterName, config, files);
        logger.info("Reloaded security.tls; the certificate expires at {}", getCertificateExpiry());
      }
      reloadError = null;
    } catch (InvalidInputException e) {
      String message = String.valueOf(e.getMessage());
      if (!message.equals(reloadError)) {
        logger.error("Keeping the previous certificates: {}", message);
      }
      reloadError = message;
    }
  }

  public boolean hasReloadFailed() {
    return reloadError != null;
  }

  /** Returns when the certificate, or one of its intermediates, expires. */
  public Instant getCertificateExpiry() {
    return contexts.certificateExpiry;
  }

  /** Returns when the trusted authority that issued the certificate expires. */
  public Instant getAuthorityExpiry() {
    return contexts.authorityExpiry;
  }

  /** Returns a client context for the JDK's HTTP client: the same object until a reload. */
  public SSLContext getJdkClientContext() {
    return contexts.getJdkClientContext();
  }

  SslContext getClientContext(boolean negotiatesHttp2) {
    return negotiatesHttp2 ? contexts.getHttp2ClientContext() : contexts.clientContext;
  }

  SslContext getServerContext(ClientPolicy policy, boolean negotiatesHttp2) {
    return negotiatesHttp2
        ? contexts.getHttp2ServerContext(policy)
        : contexts.getServerContext(policy);
  }

  TlsConfig getConfig() {
    return config;
  }
}
