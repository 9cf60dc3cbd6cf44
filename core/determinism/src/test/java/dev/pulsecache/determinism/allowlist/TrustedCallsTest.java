package dev.pulsecache.determinism.allowlist;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrustedCallsTest {
  @ParameterizedTest
  @CsvSource({
    "com.acme.Rates.get, com.acme.Rates.get, true",
    "' com.acme.Rates#get ', com.acme.Rates.get, true",
    "com.acme.Rates::new, com.acme.Rates.new, true",
    "com.acme.Rates.<init>, com.acme.Rates.new, true",
    "com.acme.Rates.Entry.get, com.acme.Rates$Entry.get, true",
    "com.acme.Rates.*, com.acme.Rates.get, true",
    "com.acme.**, com.acme.tax.Rates.get, true",
    "com.acme.Rates.get, com.acme.Rates.getAll, false",
    "com.acme.Rates.*, com.acme.RatesClient.get, false",
    "com.acme.**, com.acmecorp.Rates.get, false"
  })
  void matchesMember(String pattern, String memberName, boolean isExpected) {
    assertThat(TrustedCalls.parse(Profile.SPRING, List.of(pattern)).containsMember(memberName))
        .isEqualTo(isExpected);
  }

  @ParameterizedTest
  @CsvSource({
    "'', must have the form",
    "**, must have the form",
    "com.*.Rates.get, must have the form",
    "com.acme.Rates.get*, must have the form",
    "com/acme/Rates.get, must have the form",
    "com.acme.Rates.get(), no parameter list",
    "com.acme.*, write com.acme.** for its classes",
    "com.acme.Rates, write com.acme.Rates.* for a class"
  })
  void explainsMalformedPattern(String pattern, String expectedAdvice) {
    List<String> patterns = List.of("com.acme.**", pattern);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TrustedCalls.parse(Profile.JAVA_HANDLER, patterns))
        .withMessageStartingWith("application.trusted_calls[1] is \"" + pattern + "\"")
        .withMessageContaining(expectedAdvice);
  }
}
