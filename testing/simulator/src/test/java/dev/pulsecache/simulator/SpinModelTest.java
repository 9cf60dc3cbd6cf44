package dev.pulsecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks {@code src/test/spin/protocol.pml}, whose header describes the macros used here. */
@Execution(CONCURRENT)
class SpinModelTest {
  private static final Path MODEL = Path.of("src/test/spin/protocol.pml");

  @TempDir Path workingDirectory;

  @BeforeAll
  static void requireTools(@TempDir Path directory) throws InterruptedException {
    try {
      runCommand(directory, "spin -V");
      runCommand(directory, "gcc --version");
    } catch (IOException e) {
      String message = "Model checking needs spin and gcc in PATH (apt-get install spin gcc)";
      if (Boolean.parseBoolean(System.getenv("CI"))) {
        throw new AssertionError(message, e);
      }
      System.err.println("Skipped: " + message);
      abort(message);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-DLEASED",
        "-DCHAIN",
        "-DEARLY_CUTOFF -DVALUE_COUNT=3 -DLEASED -DFAULTS=0",
        "-DEARLY_CUTOFF -DVALUE_COUNT=4 -DCHAIN -DLEASED"
      })
  void modelHasNoCounterexample(String macros) throws Exception {
    String report = checkModel(macros, "-O1", "-w24 -m1000000");

    System.out.println(
        macros + report.lines().filter(line -> line.contains("states, stored")).toList());
    assertThat(report)
        .contains("errors: 0")
        .doesNotContain("Search not completed", "max search depth too small");
  }

  @ParameterizedTest
  @EnabledIfSystemProperty(named = "spin.large", matches = "true", disabledReason = "takes minutes")
  @ValueSource(
      strings = {
        "-DFAULTS=0",
        "-DCHAIN -DFAULTS=2",
        "-DCHAIN -DLEASED -DSLOTS=2 -DFAULTS=0",
        "-DEARLY_CUTOFF -DVALUE_COUNT=4 -DCHAIN -DFAULTS=0",
        "-DEARLY_CUTOFF -DVALUE_COUNT=3 -DCHAIN"
      })
  void largeModelHasNoCounterexample(String macros) throws Exception {
    modelHasNoCounterexample(macros);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "R1_VALIDITY",
        "R4_BLOCK",
        "R4_COUNT",
        "R4_JOIN",
        "R5_NESTING",
        "R5_ORDER",
        "R6",
        "R7_CLOSE",
        "R7_TIMEOUT",
        "R9_REVOKE",
        "R10_WAIT",
        "R12_INVALIDATE",
        "R12_DEPENDENTS",
        "R3_ALREADY_REVOKING"
      })
  void weakenedRuleServesStaleValue(String clause) throws Exception {
    assertServesStaleValue("-DCHAIN -DWEAKEN_" + clause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PROBE_KEPT_ENTRIES",
        "KEEP_AWAITS_REVOKING",
        "KEEP_AWAITS_UPSTREAM",
        "DROP_BYTES",
        "SERIAL_BATCHES",
        "ABANDONED_PROBE",
        "ATOMIC_BATCH"
      })
  void weakenedEarlyCutoffServesStaleValue(String clause) throws Exception {
    assertServesStaleValue(
        "-DEARLY_CUTOFF -DVALUE_COUNT=4 -DCHAIN -DLEASED -DFAULTS=0 -DWEAKEN_" + clause);
  }

  private void assertServesStaleValue(String macros) throws Exception {
    assertThat(checkModel("-DFRESHNESS_ONLY " + macros, "-O0", "-w20 -m100000"))
        .contains("assertion violated isFresh");
  }

  private String checkModel(String macros, String optimization, String searchOptions)
      throws IOException, InterruptedException {
    Files.copy(MODEL, workingDirectory.resolve("model.pml"));
    runCommand(workingDirectory, "spin " + macros + " -a model.pml");
    // Every step touches global state, so partial order reduction gains nothing.
    runCommand(
        workingDirectory, "gcc -w -DSAFETY -DNOREDUCE -DNOFAIR -o pan pan.c " + optimization);
    return runCommand(workingDirectory, "./pan -n " + searchOptions);
  }

  private static String runCommand(Path directory, String command)
      throws IOException, InterruptedException {
    return ChildProcess.runCommand(directory, command.split(" "));
  }
}
