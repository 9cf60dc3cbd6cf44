package dev.pulsecache.cli;

import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.transport.DevelopmentCertificates;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "certificates",
    description =
        "Creates development certificates and prints the cluster file's security section.")
final class CertificatesCommand implements Callable<Integer> {
  @Option(
      names = "--cluster",
      paramLabel = "NAME",
      required = true,
      description = "The name in the cluster file.")
  private String clusterName;

  @Option(
      names = "--output-dir",
      paramLabel = "DIR",
      defaultValue = "tls",
      description = "Where to write the PEM files. Default: ${DEFAULT-VALUE}.")
  private Path outputDirectory;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "A name or IP address that HTTPS clients use, besides loopback. Repeatable.")
  private List<String> hosts = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    List<String> allHosts = new ArrayList<>(List.of("localhost", "127.0.0.1", "::1"));
    allHosts.addAll(hosts);
    TlsConfig files =
        DevelopmentCertificates.createFiles(
            outputDirectory.toAbsolutePath(), clusterName, allHosts);
    System.out.printf(
        """
        # Give HTTP clients only %s and %s. The files below grant full access.
        security:
          tls:
            certificate: %s
            private_key: %s
            trusted_certificates: %s
        """,
        DevelopmentCertificates.CLIENT_CERTIFICATE_FILE,
        DevelopmentCertificates.CLIENT_KEY_FILE,
        quotePath(files.certificateFile()),
        quotePath(files.privateKeyFile()),
        quotePath(files.trustedCertificatesFile()));
    return ExitCode.OK;
  }

  private static String quotePath(Path file) {
    return "'" + file.toString().replace("'", "''") + "'";
  }
}
