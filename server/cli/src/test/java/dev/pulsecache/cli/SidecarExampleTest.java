package dev.pulsecache.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.Test;

class SidecarExampleTest {
  @Test
  void findsNoStaleReadUnderConcurrentWrites() throws Exception {
    String script = PulseCli.PROJECT_ROOT.resolve("examples/sidecar/run.sh").toString();
    Process process = new ProcessBuilder(script, "--check").redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assumeTrue(!output.contains("needs Node.js") || "true".equals(System.getenv("CI")), output);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
