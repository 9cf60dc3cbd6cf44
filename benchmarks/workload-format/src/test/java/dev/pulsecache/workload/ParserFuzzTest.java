package dev.pulsecache.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithUtf8Length;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.Scope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Any text either parses, or fails with the parser's documented exception and a message. */
class ParserFuzzTest {
  @ValueSource(
      strings = {
        "",
        "a: &x [*x]",
        """
        name: shop
        request_timeout: 2s
        services:
          cart: {instances: 2}
          stock:
            instances: [{id: stock-0, link: "localhost:7000", admin: "[::1]:9000"}]
        store: {shards: 1}
        security: {tls: {certificate: a, private_key: b, trusted_certificates: c, gateway: server}}
        """
      })
  @FuzzTest(maxDuration = "2m")
  void fuzzClusterFile(@NotNull String text) {
    try {
      assertThat(ClusterFile.parse(text).getConfig().name()).isNotBlank();
    } catch (InvalidInputException e) {
      assertThat(e).hasMessageStartingWith("cluster");
    }
  }

  @MethodSource("readWorkloads")
  @FuzzTest(maxDuration = "2m")
  void fuzzWorkloadFile(@NotNull @WithUtf8Length(max = 8192) String text) {
    try {
      assertThat(WorkloadFile.parse(text, Overrides.NONE).mergedText()).isNotBlank();
    } catch (InvalidInputException e) {
      assertThat(e).hasMessageStartingWith("workload");
    }
  }

  static List<String> readWorkloads() throws IOException {
    return List.of(
        Files.readString(Path.of("../workloads/hot-item.yaml")),
        Files.readString(Path.of("../workloads/pullwick-faults.yaml")));
  }

  @ValueSource(
      strings = {
        "[0] + [hash(i, N) % 7 for i in range(3) if not i][1:-1]",
        "1 < N <= 3 or -2 // 5"
      })
  @FuzzTest(maxDuration = "2m")
  void fuzzExpression(@NotNull String text) {
    try {
      assertThat(Expression.parse(text, new Scope(Map.of("N", 2L))).streamNodes()).isNotEmpty();
    } catch (IllegalArgumentException e) {
      assertThat(e).message().isNotBlank();
    }
  }
}
