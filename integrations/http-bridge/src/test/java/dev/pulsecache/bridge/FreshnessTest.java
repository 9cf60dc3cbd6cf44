package dev.pulsecache.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreshnessTest {
  private static final Instant REQUEST_TIME = Instant.parse("2026-03-02T12:00:00Z");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          Cache-Control: max-age=60                                        | 60
          Cache-Control: MAX-AGE="060"                                     | 60
          Cache-Control: max-age=-1                                        | 0
          Cache-Control: max-age=1.5                                       | 0
          Cache-Control: max-age                                           | 0
          Cache-Control: max-age=99999999999999999999999                   | 2147483648
          Cache-Control: max-age=60 & Cache-Control: max-age=5             | 5
          Cache-Control: max-age=60, s-maxage=5                            | 5
          Cache-Control: max-age=5, s-maxage=60                            | 60
          Cache-Control: note="a, max-age=5", max-age=60                   | 60
          Cache-Control: max-age=60 & Age: 100                             | -40
          Cache-Control: max-age=60 & Age: 10, 50                          | 50
          Cache-Control: max-age=60 & Age: -10                             | 60
          Cache-Control: max-age=60 & Date: Mon, 02 Mar 2026 11:59:15 GMT  | 15
          Cache-Control: max-age=60 & Expires: 0                           | 60
          Cache-Control: max-age=60 & Pulse-Expires: 2026-03-02T12:00:07Z  | 7
          Expires: Mon, 02 Mar 2026 12:00:30 GMT                           | 30
          Expires: Monday, 02-Mar-26 12:00:30 GMT                          | 30
          Expires: Mon Mar  2 12:00:30 2026                                | 30
          Expires: Mon, 02 Mar 2026 11:59:30 GMT                           | -30
          Expires: Mon, 02 Mar 2026 12:00:30 GMT & Age: 20                 | 10
          Expires: Mon, 02 Mar 2026 12:00:30 AEST                          | 0
          Expires: Mon, 02 Mar 2026 12:00:30 GMT & Expires: 0              | 0
          Expires: 0                                                       | 0
          Age: 100                                                         |
          """)
  void computesTheRemainingLifetime(String headerLines, Long expectedSeconds) {
    var headers = new DefaultHttpHeaders();
    for (String line : headerLines.split(" & ", -1)) {
      String[] parts = line.split(": ", 2);
      headers.add(parts[0], parts[1]);
    }
    if (!headers.contains("Date")) {
      headers.add("Date", "Mon, 02 Mar 2026 12:00:00 GMT");
    }
    var directives = new CacheDirectives(headers.getAll("Cache-Control"));
    assertThat(Freshness.findExpiryTime(headers, directives, REQUEST_TIME))
        .isEqualTo(expectedSeconds == null ? null : REQUEST_TIME.plusSeconds(expectedSeconds));
  }
}
