package dev.pulsecache.sidecar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import dev.pulsecache.transport.DevelopmentCertificates;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProxyUsersTest extends SidecarTestBase {
  private static final String ROW_TARGET = "/store/price?key=[1]";

  @Test
  void withTlsRefusesAnotherLocalUser(@TempDir Path directory) throws Exception {
    assumeTrue(
        new UnixSystem().getUid() == 0, "This test needs root to run a client as another user");
    var files = DevelopmentCertificates.createFiles(directory, "pulse", List.of());
    var tls =
        Map.of(
            "certificate",
            files.certificateFile().toString(),
            "private_key",
            files.privateKeyFile().toString(),
            "trusted_certificates",
            files.trustedCertificatesFile().toString());
    try (var sidecar =
        new TestSidecar(
            store,
            Map.of(),
            Map.of("security", Map.of("tls", tls)),
            0,
            List.of(TestSidecar.createInstance(0)))) {
      assertThat(putAsUser(sidecar, 0, ROW_TARGET, "1")).isEqualTo("200");
      assertThat(putAsUser(sidecar, 65534, ROW_TARGET, "2")).isEqualTo("403");
      assertThat(sidecar.sendOutbound("GET /store/price?key=[1]", "", "none").body())
          .isEqualTo("1");

      assertThat(putAsUser(sidecar, 65534, "/version/2", "2")).isEqualTo("403");
      sidecar.application.stop(0);
      assertThat(putAsUser(sidecar, 65534, ROW_TARGET, "2")).isEqualTo("403");
      assertThat(putAsUser(sidecar, 65534, "/version/2", "2")).isEqualTo("200");

      Process listener = listenAsUser(65534, sidecar.application.getAddress().getPort());
      try {
        assertThat(putAsUser(sidecar, 65534, ROW_TARGET, "3")).isEqualTo("200");
      } finally {
        listener.destroy();
        listener.waitFor();
      }
      // A graceful stop closes the listener first.
      assertThat(putAsUser(sidecar, 65534, ROW_TARGET, "4")).isEqualTo("200");
      assertThat(putAsUser(sidecar, 65533, ROW_TARGET, "5")).isEqualTo("403");
    }
  }

  private static Process listenAsUser(int userId, int port) throws IOException {
    String script =
        "require('net').createServer().listen(%d, '127.0.0.1', () => console.log('listening'))"
            .formatted(port);
    Process process =
        new ProcessBuilder("setpriv", "--reuid", String.valueOf(userId), "node", "-e", script)
            .directory(new File("/"))
            .start();
    assertThat(process.inputReader().readLine()).isEqualTo("listening");
    return process;
  }

  private static String putAsUser(TestSidecar sidecar, int userId, String target, String value)
      throws IOException {
    String command =
        "setpriv --reuid %d curl -q -sg --noproxy * -m 60 -o /dev/null -w %%{http_code} -H Pulse-Context:none -X PUT -d %s http://%s%s"
            .formatted(userId, value, sidecar.proxyAddress, target);
    return new ProcessBuilder(command.split(" ")).start().inputReader().readLine();
  }
}
