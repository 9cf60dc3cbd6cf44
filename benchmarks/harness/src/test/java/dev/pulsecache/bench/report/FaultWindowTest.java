package dev.pulsecache.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.bench.fault.FaultOutcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultWindowTest {
  /** The fault is planned from 10 s to 12 s, and the traffic ends at 60 s. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "no errors,                       12,  0,  0, 59, 10, 20,",
    "undone late,                     30, 10, 31, 59, 10, 36, 31",
    "recovers late,                   12, 10, 40, 59, 10, 45, 40",
    "never undone,                      , 10, 60, 59, 10, 60, 60",
    "fails requests in flight,        12,  9, 12, 59,  9, 20, 12",
    "still failing at the next fault, 12, 10, 30, 25, 10, 35, 30",
    "recovered before the next fault, 12, 15, 30, 15, 10, 15,",
    "undone just before the next one, 15, 15, 30, 15, 10, 15,"
  })
  void lastsUntilTheRecovery(
      String description,
      Double undoneS,
      int errorsStartS,
      int errorsEndS,
      double nextFaultS,
      int expectedStartS,
      int expectedEndS,
      Integer expectedErrorsEndS) {
    FaultOutcome fault = createFault(10, undoneS);
    double[] errorShares =
        IntStream.range(0, 60)
            .mapToDouble(second -> second >= errorsStartS && second < errorsEndS ? 0.5 : 0)
            .toArray();

    assertThat(
            FaultWindow.compute(fault, List.of(fault, createFault(nextFaultS, null)), errorShares))
        .as(description)
        .isEqualTo(new FaultWindow(expectedStartS, expectedEndS, expectedErrorsEndS));
  }

  private static FaultOutcome createFault(double startS, Double endS) {
    return new FaultOutcome(
        "crash", startS, 2, true, List.of("cart-0"), startS, endS, null, null, null);
  }
}
