package dev.pulsecache.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.TlsConfig;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** A cluster member's certificate, private key and trusted authorities, for TLS 1.3. */
public final class TlsCredentials {
  private final TlsConfig config;
  private final ClusterTrustManager trustManager;

  /**
   * Reads the files of {@code config}.
   *
   * @throws InvalidInputException if a file is unusable, or peers would refuse the certificate
   */
  public TlsCredentials(String clusterName, TlsConfig config) {
    this.config = config;
    try {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (X509Certificate authority :
          readCertificates("trusted_certificates", config.trustedCertificatesFile())) {
        authorities.setCertificateEntry("authority-" + authorities.size(), authority);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(authorities);
      trustManager =
          new ClusterTrustManager(
              (X509TrustManager) factory.getTrustManagers()[0], getClusterUri(clusterName));
      X509Certificate[] chain = readCertificates("certificate", config.certificateFile());
      trustManager.checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
    } catch (GeneralSecurityException | IOException e) {
      throw createFileError("certificate", config.certificateFile(), e);
    }
    checkPrivateKey();
  }

  /** Returns the URI subject alternative name that marks a member of {@code clusterName}. */
  public static String getClusterUri(String clusterName) {
    return "pulse-cache://cluster/" + URLEncoder.encode(clusterName, UTF_8);
  }

  /** Returns a client context for the JDK's sockets and HTTP client. */
  public SSLContext createJdkClientContext() {
    return ((JdkSslContext) buildContext(() -> createClientBuilder().sslProvider(SslProvider.JDK)))
        .context();
  }

  SslContext createClientContext() {
    return buildContext(this::createClientBuilder);
  }

  SslContext createServerContext(ClientAuth clientAuth) {
    return buildContext(
        () ->
            SslContextBuilder.forServer(
                    config.certificateFile().toFile(), config.privateKeyFile().toFile())
                .clientAuth(clientAuth));
  }

  TlsConfig getConfig() {
    return config;
  }

  /** Runs a handshake in memory, which fails if the key does not belong to the certificate. */
  private void checkPrivateKey() {
    SslHandler serverHandler =
        createServerContext(ClientAuth.REQUIRE).newHandler(ByteBufAllocator.DEFAULT);
    var server = new EmbeddedChannel(serverHandler);
    var client = new EmbeddedChannel(createClientContext().newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (transferOutput(client, server)) {
        transferOutput(server, client);
      }
    } catch (RuntimeException e) {
      throw createFileError(
          "private_key",
          config.privateKeyFile(),
          new SSLException("unusable with the certificate: " + e.getMessage()));
    } finally {
      client.releaseOutbound();
      server.releaseOutbound();
    }
  }

  @CanIgnoreReturnValue
  private static boolean transferOutput(EmbeddedChannel source, EmbeddedChannel destination) {
    boolean hasOutput = !source.outboundMessages().isEmpty();
    while (source.readOutbound() instanceof ByteBuf bytes) {
      destination.writeInbound(bytes);
    }
    return hasOutput;
  }

  private SslContextBuilder createClientBuilder() {
    return SslContextBuilder.forClient()
        .keyManager(config.certificateFile().toFile(), config.privateKeyFile().toFile())
        .endpointIdentificationAlgorithm(null);
  }

  private SslContext buildContext(Supplier<SslContextBuilder> builder) {
    try {
      return builder.get().trustManager(trustManager).protocols("TLSv1.3").build();
    } catch (SSLException | IllegalArgumentException e) {
      throw createFileError("private_key", config.privateKeyFile(), e);
    }
  }

  private static X509Certificate[] readCertificates(String field, Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      var certificates = CertificateFactory.getInstance("X.509").generateCertificates(input);
      if (certificates.isEmpty()) {
        throw new CertificateException("the file contains no certificate");
      }
      return certificates.toArray(X509Certificate[]::new);
    } catch (IOException | CertificateException e) {
      throw createFileError(field, file, e);
    }
  }

  private static InvalidInputException createFileError(String field, Path file, Exception cause) {
    String detail =
        Files.isReadable(file) ? cause.getMessage() : "the file is missing or unreadable";
    return new InvalidInputException("security.tls.%s: %s: %s".formatted(field, file, detail));
  }
}
