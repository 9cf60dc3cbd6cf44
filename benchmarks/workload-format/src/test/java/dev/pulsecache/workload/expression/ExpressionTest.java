package dev.pulsecache.workload.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpressionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      1 + 2 * 3 - N | -3
      -7 // 2 | -4
      -7 % 3 | 2
      7 % -3 | -2
      1 < 2 < 2 | 0
      0 or [] or 5 | 5
      3 and 0 and 1 // 0 | 0
      1 if [] else 2 if 0 else 3 | 3
      ([1, 2] + [3])[-1] | 3
      range(5)[-2:] | [3,4]
      range(5)[-9:2] | [0,1]
      range(5)[3:1] | []
      range(5)[::-2] | [4,2,0]
      [[j for j in range(i)] for i in range(4) if i % 2] | [[0],[0,1,2]]
      [N for N in [N + 1]] + [N] | [11,10]
      [min(3, 1), max([4, 9]), sum(range(4)), len([])] | [1,9,6,0]
      distinct([2, 1, 2, [1], [1]]) | [2,1,[1]]
      [[1, 2] < [1, 3], [1] == 1, 2 in [2], 2 not in [2]] | [1,0,1,0]
      hash([1, 2], 3) == hash(hash(1, 2), 3) | 1
      """)
  void evaluatesAsPythonDoes(String text, String expected) {
    assertThat(evaluateText(text)).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      1 / 2 | expected an operator at column 3
      (1 + 2 | at the end
      missing + 1 | unknown name missing
      len(1, 2) | no function len takes 2
      [1][1] | index 1 is out of range
      1 % 0 | by zero
      9223372036854775807 + 1 | overflow
      range(1000000000) | exceeds the limit
      """)
  void rejectsInvalidExpressions(String text, String expectedMessage) {
    assertThatThrownBy(() -> evaluateText(text)).hasMessageContaining(expectedMessage);
  }

  private static Value evaluateText(String text) {
    var scope = new Scope(Map.of("N", 10L));
    return Expression.parse(text, scope).evaluate(new Bindings(scope.getSlotCount()));
  }
}
