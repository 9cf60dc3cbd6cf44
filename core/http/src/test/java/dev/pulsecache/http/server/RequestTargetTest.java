package dev.pulsecache.http.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTargetTest {
  @Test
  void decodesPathAndParameters() {
    assertThat(RequestTarget.parse("http://localhost:80/a+b/%C3%A9?x=1;2&x=a+b&empty"))
        .isEqualTo(
            new RequestTarget("/a+b/é", Map.of("x", List.of("1;2", "a b"), "empty", List.of(""))));
  }

  @Test
  void refusesWhatItCannotDecodeExactly() {
    assertThatThrownBy(() -> RequestTarget.parse("/?x=%FF")).hasMessageContaining("UTF-8");
    assertThatThrownBy(() -> RequestTarget.parse("/?x=100%")).hasMessageContaining("hexadecimal");
    assertThatThrownBy(() -> RequestTarget.parse("/?" + "x=1&".repeat(1025)))
        .hasMessageContaining("more than 1024");
  }

  /** Any target is either refused with a problem, or its parameters survive a round trip. */
  @ValueSource(strings = {"", "*", "/a/b?x=%5B1%5D&x=+&y", "http://h?=&&%", "/é?#"})
  @FuzzTest(maxDuration = "2m")
  void fuzzTarget(@NotNull String target) {
    Map<String, List<String>> parameters;
    try {
      parameters = RequestTarget.parse(new String(target.getBytes(UTF_8), ISO_8859_1)).parameters();
    } catch (ProblemException _) {
      return;
    }
    var query = new StringJoiner("&", "/?", "");
    parameters.forEach(
        (name, values) ->
            values.forEach(
                value ->
                    query.add(
                        URLEncoder.encode(name, UTF_8) + "=" + URLEncoder.encode(value, UTF_8))));
    assertThat(RequestTarget.parse(query.toString()).parameters()).isEqualTo(parameters);
  }
}
