package dev.pulsecache.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.PrivateFiles;
import dev.pulsecache.config.TlsConfig;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;

/**
 * Creates a throwaway authority, and a certificate each for the cluster's members and for its HTTP
 * clients, with the JDK's {@code keytool}.
 */
public final class DevelopmentCertificates {
  public static final String CLIENT_CERTIFICATE_FILE = "client-certificate.pem";
  public static final String CLIENT_KEY_FILE = "client-key.pem";

  /** Not a secret: the temporary key store is protected by its directory's permissions. */
  private static final String KEY_STORE_PASSWORD = "temporary";

  private DevelopmentCertificates() {}

  /**
   * Writes PEM files that are valid for one year, and returns those of a member. The authority's
   * private key is discarded.
   *
   * @param hosts the names and IP addresses by which HTTPS clients reach the cluster
   * @throws InvalidInputException if a host is invalid or one of the files exists
   */
  public static TlsConfig createFiles(Path outputDirectory, String clusterName, List<String> hosts)
      throws IOException, InterruptedException, GeneralSecurityException {
    var files =
        new TlsConfig(
            outputDirectory.resolve("certificate.pem"),
            outputDirectory.resolve("private-key.pem"),
            outputDirectory.resolve("authority.pem"),
            TlsConfig.GatewayTlsMode.MUTUAL);
    Path clientCertificateFile = outputDirectory.resolve(CLIENT_CERTIFICATE_FILE);
    Path clientKeyFile = outputDirectory.resolve(CLIENT_KEY_FILE);
    for (Path file :
        List.of(
            files.certificateFile(),
            files.privateKeyFile(),
            files.trustedCertificatesFile(),
            clientCertificateFile,
            clientKeyFile)) {
      if (Files.exists(file)) {
        throw new InvalidInputException(file + " exists; remove it or choose another directory");
      }
    }
    var names = new StringJoiner(",").add("uri:" + TlsCredentials.getClusterUri(clusterName));
    hosts.forEach(host -> names.add(formatAlternativeName(host)));
    KeyStore keyStore =
        generateKeyStore(names.toString(), "uri:" + TlsCredentials.getClientUri(clusterName));

    Files.createDirectories(outputDirectory);
    writeKeyPair(keyStore, "member", files.certificateFile(), files.privateKeyFile());
    writeKeyPair(keyStore, "client", clientCertificateFile, clientKeyFile);
    writePem(
        files.trustedCertificatesFile(),
        "CERTIFICATE",
        keyStore.getCertificate("authority").getEncoded());
    return files;
  }

  private static String formatAlternativeName(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return "ip:" + host;
    }
    if (!host.matches("\\p{Alnum}[\\p{Alnum}-]*(\\.\\p{Alnum}[\\p{Alnum}-]*)*")) {
      throw new InvalidInputException("host '" + host + "' is not a DNS name or an IP address");
    }
    return "dns:" + host;
  }

  private static KeyStore generateKeyStore(String memberNames, String clientNames)
      throws IOException, InterruptedException, GeneralSecurityException {
    Path directory = Files.createTempDirectory("pulse-certificates");
    Path file = directory.resolve("keys.p12");
    try {
      generateKeyPair(
          file,
          "authority",
          "-ext",
          "BasicConstraints:critical=ca:true",
          "-ext",
          "KeyUsage:critical=keyCertSign");
      generateSignedKeyPair(file, "member", "serverAuth,clientAuth", memberNames);
      generateSignedKeyPair(file, "client", "clientAuth", clientNames);
      return KeyStore.getInstance(file.toFile(), KEY_STORE_PASSWORD.toCharArray());
    } finally {
      Files.deleteIfExists(file);
      Files.delete(directory);
    }
  }

  private static void generateSignedKeyPair(
      Path keyStoreFile, String alias, String usages, String alternativeNames)
      throws IOException, InterruptedException {
    generateKeyPair(
        keyStoreFile,
        alias,
        "-signer",
        "authority",
        "-ext",
        "KeyUsage:critical=digitalSignature",
        "-ext",
        "ExtendedKeyUsage=" + usages,
        "-ext",
        "SubjectAlternativeName=" + alternativeNames);
  }

  private static void generateKeyPair(Path keyStoreFile, String alias, String... options)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-groupname", "secp256r1"));
    command.addAll(List.of("-startdate", "-1d", "-validity", "366"));
    command.addAll(List.of("-keystore", keyStoreFile.toString(), "-storepass", KEY_STORE_PASSWORD));
    command.addAll(List.of("-alias", alias, "-dname", "CN=Pulse Cache development " + alias));
    command.addAll(List.of(options));
    Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
    if (keytool.waitFor() != 0) {
      throw new IOException("keytool failed: " + output.strip());
    }
  }

  private static void writeKeyPair(
      KeyStore keyStore, String alias, Path certificateFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    Files.createFile(keyFile, PrivateFiles.FILE_PERMISSIONS);
    writePem(
        keyFile,
        "PRIVATE KEY",
        keyStore.getKey(alias, KEY_STORE_PASSWORD.toCharArray()).getEncoded());
    writePem(certificateFile, "CERTIFICATE", keyStore.getCertificate(alias).getEncoded());
  }

  private static void writePem(Path file, String label, byte[] content) throws IOException {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    Files.writeString(
        file, "-----BEGIN %s-----%n%s%n-----END %s-----%n".formatted(label, base64, label));
  }
}
