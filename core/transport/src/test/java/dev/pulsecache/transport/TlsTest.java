package dev.pulsecache.transport;

import static dev.pulsecache.transport.TestProcess.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.protocol.Frame;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.util.io.pem.PemObject;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class TlsTest {
  private static final Frame SAMPLE = new Frame.ClockSample(1);

  @TempDir private static Path directory;
  private static TlsConfig member;
  private static TlsConfig untrustedAuthority;
  private static TlsConfig otherCluster;

  @BeforeAll
  static void createCertificates() throws Exception {
    member = DevelopmentCertificates.createFiles(directory, "shop", List.of("localhost", "::1"));
    untrustedAuthority =
        DevelopmentCertificates.createFiles(directory.resolve("untrusted"), "shop", List.of());
    otherCluster =
        DevelopmentCertificates.createFiles(directory.resolve("other"), "staging", List.of());
    Files.write(
        member.trustedCertificatesFile(),
        Files.readAllBytes(otherCluster.trustedCertificatesFile()),
        StandardOpenOption.APPEND);
  }

  static List<ChannelFactory> createMemberFactories() throws Exception {
    return List.of(createFactory(member), createExternalFactory(member));
  }

  @ParameterizedTest
  @MethodSource("createMemberFactories")
  void acceptsClusterMember(ChannelFactory clientFactory) throws Exception {
    try (var server = new TestProcess(createFactory(member), "stock-0");
        var client = new TestProcess(clientFactory, "cart-0")) {
      var outbound = client.connect(server.address, "stock-0", SAMPLE);
      var inbound = takeNext(server.acceptedLinks);
      inbound.sendFrames(takeNext(inbound.frames));
      assertThat(takeNext(outbound.frames)).isEqualTo(SAMPLE);
    }
  }

  @ParameterizedTest
  @CsvSource({
    ",ALLOW",
    "ALLOW,",
    "ALLOW,ALLOW",
    "ALLOW,PREFER",
    "PREFER,ALLOW",
    "PREFER,REQUIRE",
    "REQUIRE,PREFER"
  })
  void adjacentModesLinkAndAnswerProbes(TlsConfig.Mode clientMode, TlsConfig.Mode serverMode)
      throws Exception {
    try (var server = new TestProcess(createModeFactory(serverMode), "stock-0");
        var client = new TestProcess(createModeFactory(clientMode), "cart-0")) {
      var outbound = client.connect(server.address, "stock-0", SAMPLE);
      var inbound = takeNext(server.acceptedLinks);
      inbound.sendFrames(takeNext(inbound.frames));
      assertThat(takeNext(outbound.frames)).isEqualTo(SAMPLE);

      var answer = new CompletableFuture<Boolean>();
      client.loop.execute(
          () ->
              client.transport.probeAddress(
                  server.address, "stock-0", () -> answer.complete(true)));
      assertThat(answer).succeedsWithin(Duration.ofSeconds(30));
    }
  }

  @Test
  void intermediateModeNeedsPermissionForPlaintextOffLoopback() throws Exception {
    try (var server = new TestProcess(createModeFactory(TlsConfig.Mode.PREFER), "stock-0")) {
      assertThatThrownBy(() -> server.transport.listen(new InetSocketAddress(0), _ -> null))
          .hasMessageContaining("security.allow_plaintext");
    }
  }

  private static ChannelFactory createModeFactory(TlsConfig.Mode mode) {
    return mode == null
        ? ChannelFactory.LOOPBACK
        : createFactory(
            new TlsConfig(
                member.certificateFile(),
                member.privateKeyFile(),
                member.trustedCertificatesFile(),
                member.gatewayMode(),
                mode));
  }

  static List<ChannelFactory> createNonMemberFactories() throws Exception {
    return List.of(
        ChannelFactory.LOOPBACK,
        createExternalFactory(null),
        createExternalFactory(
            new TlsConfig(
                directory.resolve(DevelopmentCertificates.CLIENT_CERTIFICATE_FILE),
                directory.resolve(DevelopmentCertificates.CLIENT_KEY_FILE),
                member.trustedCertificatesFile(),
                member.gatewayMode())),
        createExternalFactory(untrustedAuthority),
        createExternalFactory(otherCluster));
  }

  @ParameterizedTest
  @MethodSource("createNonMemberFactories")
  void refusesClientWithoutClusterCertificate(ChannelFactory clientFactory) throws Exception {
    try (var server = new TestProcess(createFactory(member), "stock-0");
        var client = new TestProcess(clientFactory, "cart-0")) {
      var outbound = client.connect(server.address, null, SAMPLE);
      takeNext(outbound.closeReasons);
      assertThat(outbound.link.wasEstablished()).isFalse();
      assertThat(server.acceptedLinks).isEmpty();
    }
  }

  @Test
  void refusesServerOfAnotherCluster() throws Exception {
    var serverFactory =
        new ChannelFactory(
            new TlsCredentials("staging", otherCluster),
            ClientPolicy.ANONYMOUS,
            false,
            ChannelCustomizer.NONE);
    try (var server = new TestProcess(serverFactory, "stock-0");
        var client = new TestProcess(createFactory(member), "cart-0")) {
      assertThat(takeNext(client.connect(server.address, null, SAMPLE).closeReasons))
          .contains("URI:pulse-cache://cluster/shop");
    }
  }

  @Test
  void namesTheUnusableFileAtStartup() {
    assertRefused(
        directory.resolve("absent.pem"),
        member.privateKeyFile(),
        "security.tls.certificate",
        "absent.pem",
        "missing");
    assertRefused(
        otherCluster.certificateFile(),
        otherCluster.privateKeyFile(),
        "security.tls.certificate",
        "pulse-cache://cluster/shop");
    assertRefused(member.certificateFile(), member.certificateFile(), "security.tls.private_key");
    assertRefused(
        member.certificateFile(), otherCluster.privateKeyFile(), "unusable with the certificate");
  }

  @Test
  void acceptsAPrivateKeyInTraditionalForm() throws Exception {
    Path keyFile = directory.resolve("traditional.pem");
    try (var keyParser = new PEMParser(Files.newBufferedReader(member.privateKeyFile()));
        var certificateParser = new PEMParser(Files.newBufferedReader(member.certificateFile()));
        var writer = new JcaPEMWriter(Files.newBufferedWriter(keyFile))) {
      var key = (PrivateKeyInfo) keyParser.readObject();
      var certificate = (X509CertificateHolder) certificateParser.readObject();
      var traditionalKey =
          new ECPrivateKey(
              256,
              ECPrivateKey.getInstance(key.parsePrivateKey()).getKey(),
              certificate.getSubjectPublicKeyInfo().getPublicKeyData(),
              key.getPrivateKeyAlgorithm().getParameters());
      writer.writeObject(new PemObject("EC PRIVATE KEY", traditionalKey.getEncoded()));
    }

    var credentials =
        new TlsCredentials(
            "shop",
            new TlsConfig(
                member.certificateFile(),
                keyFile,
                member.trustedCertificatesFile(),
                member.gatewayMode()));

    assertThat(credentials.getCertificateExpiry()).isInTheFuture();
  }

  @Test
  void protectsThePrivateKeyFile() throws Exception {
    assertThat(
            PosixFilePermissions.toString(Files.getPosixFilePermissions(member.privateKeyFile())))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> DevelopmentCertificates.createFiles(directory, "shop", List.of()))
        .hasMessageContaining("exists");
  }

  private static void assertRefused(
      Path certificateFile, Path privateKeyFile, String... expectedParts) {
    var config =
        new TlsConfig(
            certificateFile,
            privateKeyFile,
            member.trustedCertificatesFile(),
            member.gatewayMode());
    assertThatThrownBy(() -> createFactory(config))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll(expectedParts);
  }

  private static ChannelFactory createFactory(TlsConfig config) {
    return new ChannelFactory(
        new TlsCredentials("shop", config), ClientPolicy.MEMBERS, false, ChannelCustomizer.NONE);
  }

  /** Returns a client that trusts the server and presents {@code identity} without checking it. */
  private static ChannelFactory createExternalFactory(TlsConfig identity) throws Exception {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .trustManager(member.trustedCertificatesFile().toFile())
            .endpointIdentificationAlgorithm(null);
    if (identity != null) {
      builder.keyManager(identity.certificateFile().toFile(), identity.privateKeyFile().toFile());
    }
    SslContext context = builder.build();
    return new ChannelFactory(
        null,
        ClientPolicy.ANONYMOUS,
        false,
        channel -> channel.pipeline().addLast(context.newHandler(channel.alloc())));
  }
}
