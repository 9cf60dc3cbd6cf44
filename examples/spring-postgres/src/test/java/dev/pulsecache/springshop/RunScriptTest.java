package dev.pulsecache.springshop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.Test;

class RunScriptTest {
  @Test
  void findsHitsAndNoStaleRead() throws Exception {
    var builder = new ProcessBuilder("./run.sh", "--check").redirectErrorStream(true);
    builder.environment().put("SHOP_CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assumeTrue(!output.contains("needs PostgreSQL") || "true".equals(System.getenv("CI")), output);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).contains(" 0 stale reads", "storefront.getOffer");
  }
}
