package dev.pulsecache.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class SingleLineStreamTest {
  @Test
  void textInMessagesCannotStartALogLine() {
    String text = "é\r\nERROR forged\u001b[2J";
    var log = new ByteArrayOutputStream();
    PrintStream original = System.err;
    System.setErr(new SingleLineStream(new PrintStream(log, true, UTF_8)));
    try {
      LoggerFactory.getLogger(getClass())
          .error("key {}", text, new IllegalStateException(text, new ArithmeticException(text)));
    } finally {
      System.setErr(original);
    }

    assertThat(log.toString(UTF_8).lines())
        .noneMatch(line -> line.startsWith("ERROR forged"))
        .filteredOn(line -> line.endsWith("é\\u000d\\nERROR forged\\u001b[2J"))
        .hasSize(3);
  }
}
