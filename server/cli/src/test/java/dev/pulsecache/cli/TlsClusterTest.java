package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class TlsClusterTest {
  @Test
  void commitsAWriteWithGeneratedCertificates(@TempDir Path directory) throws Exception {
    var pulse = new PulseCli(directory);
    Files.writeString(
        directory.resolve("cluster.yaml"),
        Files.readString(Path.of(PulseCli.GROCERY_CLUSTER))
            + pulse.getOutput("certificates", "--cluster", "grocery", "--host", "shop.test")
            + "    gateway: plaintext\nrequest_timeout: 20s\n");
    try {
      pulse.getOutput("up", "--config", "cluster.yaml");
      JsonNode gateway = pulse.getProcess("gateway-0");
      assertThat(gateway.get("admin_url").asString()).startsWith("https://");
      String url =
          gateway.get("http_url").asString()
              + "/gateway/set_product?shop=1&sku=milk&name=Milk&priceCents=250";
      assertThat(PulseCli.sendRequest("POST", url).statusCode()).isEqualTo(200);
    } finally {
      pulse.runCommand("down");
    }
  }
}
