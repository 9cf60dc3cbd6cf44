package dev.pulsecache.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.TlsConfig;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** The TLS contexts of one version of a member's files. Thread-safe. */
final class TlsContexts {
  /** The files' content, read once so that every context has the same key and certificate. */
  record PemFiles(String certificate, String privateKey, String authorities) {
    static PemFiles read(TlsConfig config) {
      return new PemFiles(
          readFile("certificate", config.certificateFile()),
          readFile("private_key", config.privateKeyFile()),
          readFile("trusted_certificates", config.trustedCertificatesFile()));
    }

    @Override
    public String toString() {
      return "PemFiles"; // Never prints the key.
    }
  }

  private static final ApplicationProtocolConfig HTTP2 =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          ApplicationProtocolNames.HTTP_2);

  final PemFiles files;
  final SslContext clientContext;
  final Instant certificateExpiry;
  final Instant authorityExpiry;

  private final TlsConfig config;
  private final ClusterTrustManager trustManager;
  private final ClusterTrustManager gatewayTrustManager;
  private final Map<ClientPolicy, SslContext> serverContexts = new EnumMap<>(ClientPolicy.class);

  @GuardedBy("this")
  private final Map<ClientPolicy, SslContext> http2ServerContexts =
      new EnumMap<>(ClientPolicy.class);

  @GuardedBy("this")
  private @Nullable SslContext http2ClientContext;

  @GuardedBy("this")
  private @Nullable SSLContext jdkClientContext;

  /** Throws {@link InvalidInputException} if a file is unusable, or peers would refuse it. */
  TlsContexts(String clusterName, TlsConfig config, PemFiles files) {
    this.config = config;
    this.files = files;
    try {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (X509Certificate authority :
          parseCertificates(
              "trusted_certificates", config.trustedCertificatesFile(), files.authorities())) {
        authorities.setCertificateEntry("authority-" + authorities.size(), authority);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(authorities);
      var chainValidator = (X509TrustManager) factory.getTrustManagers()[0];
      String clusterUri = TlsCredentials.getClusterUri(clusterName);
      trustManager = new ClusterTrustManager(chainValidator, clusterUri);
      gatewayTrustManager =
          new ClusterTrustManager(
              chainValidator, TlsCredentials.getClientUri(clusterName), clusterUri);
      X509Certificate[] chain =
          parseCertificates("certificate", config.certificateFile(), files.certificate());
      trustManager.checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
      certificateExpiry = streamExpiries(Stream.of(chain)).min(Instant::compareTo).orElseThrow();
      authorityExpiry =
          streamExpiries(
                  Stream.of(trustManager.getAcceptedIssuers())
                      .filter(authority -> hasSigned(authority, chain)))
              .max(Instant::compareTo)
              .orElse(certificateExpiry);
    } catch (GeneralSecurityException | IOException e) {
      throw createFileError("certificate", config.certificateFile(), e);
    }
    clientContext = buildContext(this::createClientBuilder);
    for (ClientPolicy policy : ClientPolicy.values()) {
      serverContexts.put(policy, buildContext(() -> createServerBuilder(policy)));
    }
    checkPrivateKey();
  }

  synchronized SSLContext getJdkClientContext() {
    if (jdkClientContext == null) {
      jdkClientContext =
          ((JdkSslContext) buildContext(() -> createClientBuilder().sslProvider(SslProvider.JDK)))
              .context();
    }
    return jdkClientContext;
  }

  SslContext getServerContext(ClientPolicy policy) {
    return Objects.requireNonNull(serverContexts.get(policy));
  }

  synchronized SslContext getHttp2ServerContext(ClientPolicy policy) {
    return http2ServerContexts.computeIfAbsent(
        policy,
        _ -> buildContext(() -> createServerBuilder(policy).applicationProtocolConfig(HTTP2)));
  }

  synchronized SslContext getHttp2ClientContext() {
    if (http2ClientContext == null) {
      http2ClientContext =
          buildContext(() -> createClientBuilder().applicationProtocolConfig(HTTP2));
    }
    return http2ClientContext;
  }

  private static Stream<Instant> streamExpiries(Stream<X509Certificate> certificates) {
    return certificates.map(certificate -> certificate.getNotAfter().toInstant());
  }

  /** Compares signatures, because an authority and its successor may have the same name. */
  private static boolean hasSigned(X509Certificate authority, X509Certificate[] chain) {
    try {
      chain[chain.length - 1].verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** Runs a handshake in memory, which fails if the key does not belong to the certificate. */
  private void checkPrivateKey() {
    SslHandler serverHandler =
        getServerContext(ClientPolicy.MEMBERS).newHandler(ByteBufAllocator.DEFAULT);
    var server = new EmbeddedChannel(serverHandler);
    var client = new EmbeddedChannel(clientContext.newHandler(ByteBufAllocator.DEFAULT));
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

  private SslContextBuilder createServerBuilder(ClientPolicy policy) {
    return SslContextBuilder.forServer(openText(files.certificate()), openText(files.privateKey()))
        .trustManager(
            policy == ClientPolicy.MEMBERS_OR_CLIENTS ? gatewayTrustManager : trustManager)
        .clientAuth(policy.clientAuth);
  }

  private SslContextBuilder createClientBuilder() {
    return SslContextBuilder.forClient()
        .keyManager(openText(files.certificate()), openText(files.privateKey()))
        .trustManager(trustManager)
        .endpointIdentificationAlgorithm(null);
  }

  private SslContext buildContext(Supplier<SslContextBuilder> builder) {
    try {
      return builder.get().protocols("TLSv1.3").build();
    } catch (SSLException | IllegalArgumentException e) {
      throw createFileError("private_key", config.privateKeyFile(), e);
    }
  }

  /** This charset maps every byte to itself. */
  private static String readFile(String field, Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException e) {
      throw createFileError(field, file, e);
    }
  }

  private static InputStream openText(String content) {
    return new ByteArrayInputStream(content.getBytes(ISO_8859_1));
  }

  private static X509Certificate[] parseCertificates(String field, Path file, String content) {
    try {
      var certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(openText(content));
      if (certificates.isEmpty()) {
        throw new CertificateException("the file contains no certificate");
      }
      return certificates.toArray(X509Certificate[]::new);
    } catch (CertificateException e) {
      throw createFileError(field, file, e);
    }
  }

  private static InvalidInputException createFileError(String field, Path file, Exception cause) {
    String detail =
        Files.isReadable(file) ? cause.getMessage() : "the file is missing or unreadable";
    return new InvalidInputException("security.tls.%s: %s: %s".formatted(field, file, detail));
  }
}
