package dev.pulsecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the models in {@code src/test/spin}, whose headers describe the macros used here. */
@Execution(CONCURRENT)
class SpinModelTest {
  private static final Path PROTOCOL_MODEL = Path.of("src/test/spin/protocol.pml");
  private static final Path MIGRATION_MODEL = Path.of("src/test/spin/migration.pml");
  private static final Path RESHARDING_MODEL = Path.of("src/test/spin/resharding.pml");
  private static final Path HIT_MODEL = Path.of("src/test/spin/hit.pml");
  private static final Path EXIT_MODEL = Path.of("src/test/spin/exit.pml");
  private static final Path SECONDARY_MODEL = Path.of("src/test/spin/secondary.pml");
  private static final Path RECOVERY_MODEL = Path.of("src/test/spin/recovery.pml");
  private static final Path HISTORY_MODEL = Path.of("src/test/spin/history.pml");
  private static final Path GROUP_MODEL = Path.of("src/test/spin/groups.pml");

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
        "-DSUSPENSION -DCHAIN -DFAULTS=0",
        "-DEARLY_CUTOFF -DVALUE_COUNT=3 -DLEASED -DFAULTS=0",
        "-DEARLY_CUTOFF -DVALUE_COUNT=4 -DCHAIN -DLEASED"
      })
  void protocolModelHasNoCounterexample(String macros) throws Exception {
    assertHasNoCounterexample(PROTOCOL_MODEL, macros);
  }

  @ParameterizedTest
  @EnabledIfSystemProperty(named = "spin.large", matches = "true", disabledReason = "takes minutes")
  @ValueSource(
      strings = {
        "-DFAULTS=0",
        "-DSUSPENSION -DFAULTS=0",
        "-DSUSPENSION -DCHAIN",
        "-DSUSPENSION -DEARLY_CUTOFF -DVALUE_COUNT=4 -DCHAIN -DFAULTS=0",
        "-DCHAIN -DFAULTS=2",
        "-DCHAIN -DLEASED -DSLOTS=2 -DFAULTS=0",
        "-DEARLY_CUTOFF -DVALUE_COUNT=4 -DCHAIN -DFAULTS=0",
        "-DEARLY_CUTOFF -DVALUE_COUNT=3 -DCHAIN"
      })
  void largeProtocolModelHasNoCounterexample(String macros) throws Exception {
    assertHasNoCounterexample(PROTOCOL_MODEL, macros);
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
    assertServesStaleValue(PROTOCOL_MODEL, "-DCHAIN -DWEAKEN_" + clause);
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
        PROTOCOL_MODEL,
        "-DEARLY_CUTOFF -DVALUE_COUNT=4 -DCHAIN -DLEASED -DFAULTS=0 -DWEAKEN_" + clause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"LEASE", "GRANT", "TWO_FLAGS", "LEASE_PRESERVES_FLAG"})
  void weakenedSuspensionServesStaleValue(String clause) throws Exception {
    assertServesStaleValue(
        PROTOCOL_MODEL, "-DSUSPENSION -DCHAIN -DFAULTS=0 -DWEAKEN_R20_" + clause);
  }

  @ParameterizedTest
  @EnabledIfSystemProperty(named = "spin.large", matches = "true", disabledReason = "takes minutes")
  @ValueSource(
      strings = {
        "-DWEAKEN_R20_EVERY_INPUT",
        "-DWEAKEN_R20_KEPT_ENTRIES -DEARLY_CUTOFF -DVALUE_COUNT=4 -DCHAIN",
        "-DWEAKEN_R20_KEPT_RESULTS -DEARLY_CUTOFF -DVALUE_COUNT=4 -DCHAIN",
        "-DWEAKEN_R20_PROBED_GRANTS -DEARLY_CUTOFF -DVALUE_COUNT=4 -DCHAIN",
        "-DWEAKEN_R20_KEEP_PRESERVES_FLAGS -DEARLY_CUTOFF -DVALUE_COUNT=4 -DCHAIN"
      })
  void largeWeakenedSuspensionServesStaleValue(String macros) throws Exception {
    assertServesStaleValue(PROTOCOL_MODEL, "-DSUSPENSION -DFAULTS=0 " + macros);
  }

  @ParameterizedTest
  @ValueSource(strings = {"INVALIDATE", "SUSPEND -DSUSPENDED_GRANTS"})
  @EnabledIfSystemProperty(named = "spin.large", matches = "true", disabledReason = "takes minutes")
  void resumptionThatPassesAnEarlierFrameServesStaleValue(String macros) throws Exception {
    assertServesStaleValue(
        MIGRATION_MODEL,
        "-DSUSPENSION -DONE_LATE_LINK -DGUARDS -DHOT_GUARDS -DWEAKEN_R20_RESUME_AFTER_" + macros);
  }

  @Test
  void hitModelHasNoCounterexample() throws Exception {
    assertHasNoCounterexample(HIT_MODEL, "-DFRESHNESS_ONLY");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-DWEAKEN_R8_DEADLINE_FIRST", "-DWEAKEN_R8_RESUMED_COUNT"})
  void weakenedHitServesStaleValue(String macros) throws Exception {
    assertServesStaleValue(HIT_MODEL, macros);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-DSUSPENSION -DSUSPENDED_GRANTS -DHOT_RESPONSES",
        "-DSUSPENSION -DONE_LATE_LINK -DGUARDS",
        "-DSUSPENSION -DONE_LATE_LINK -DSTORE -DSILENT_LINKS",
        "-DGUARDS",
        "-DGUARDS -DHOT_RESPONSES -DLEASED",
        "-DGUARDS -DHOT_GUARDS -DLEASED",
        "-DEARLY_CUTOFF -DVALUE_COUNT=3",
        "-DGUARDS -DEARLY_CUTOFF -DVALUE_COUNT=3 -DLEASED",
        "-DSTORE",
        "-DSUSPENSION -DONE_LATE_LINK -DSTORE -DNO_CONTENT",
        "-DSTORE -DEARLY_CUTOFF -DVALUE_COUNT=3 -DLEASED"
      })
  void migrationModelHasNoCounterexample(String macros) throws Exception {
    assertHasNoCounterexample(MIGRATION_MODEL, macros);
  }

  @ParameterizedTest
  @EnabledIfSystemProperty(named = "spin.large", matches = "true", disabledReason = "takes minutes")
  @ValueSource(
      strings = {
        "-DSUSPENSION -DSUSPENDED_GRANTS -DEARLY_CUTOFF -DVALUE_COUNT=3",
        "-DSUSPENSION -DONE_LATE_LINK -DGUARDS -DHOT_GUARDS -DSUSPENDED_GRANTS",
        "-DSUSPENSION -DONE_LATE_LINK -DGUARDS -DHOT_RESPONSES -DHOT_GUARDS",
        "-DSUSPENSION -DONE_LATE_LINK -DSTORE -DHOT_RESPONSES",
        "-DSUSPENSION -DONE_LATE_LINK -DSTORE -DEARLY_CUTOFF -DVALUE_COUNT=3",
        "-DSUSPENSION -DSTORE -DSILENT_LINKS",
        "-DLINK_COUNT=3",
        "-DGUARDS -DHOT_RESPONSES -DHOT_GUARDS",
        "-DGUARDS -DUNRELATED_GUARDS -DHOT_RESPONSES -DHOT_GUARDS",
        "-DGUARDS -DEARLY_CUTOFF -DVALUE_COUNT=3",
        "-DGUARDS -DHOT_GUARDS -DEARLY_CUTOFF -DVALUE_COUNT=3 -DLEASED",
        "-DGUARDS -DHOT_RESPONSES -DEARLY_CUTOFF -DVALUE_COUNT=3 -DLEASED",
        "-DSTORE -DHOT_RESPONSES",
        "-DSTORE -DLINK_COUNT=3 -DLEASED",
        "-DSTORE -DHOT_RESPONSES -DEARLY_CUTOFF -DVALUE_COUNT=4 -DLEASED"
      })
  void largeMigrationModelHasNoCounterexample(String macros) throws Exception {
    assertHasNoCounterexample(MIGRATION_MODEL, macros);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-DWEAKEN_R9_HOLD_BACK",
        "-DWEAKEN_R9_REVOKE",
        "-DWEAKEN_R10_REGISTER -DSTORE",
        "-DWEAKEN_R10_REMOVE_OPEN -DSTORE",
        "-DWEAKEN_R10_REMOVE_WITH_GRANTS -DSTORE",
        "-DWEAKEN_R10_INHERIT_LINKS -DSTORE",
        "-DWEAKEN_R10_INHERIT_WAIT -DSTORE",
        "-DWEAKEN_R10_SILENT_READ -DSTORE -DSILENT_LINKS",
        "-DWEAKEN_R10_SILENT_LEASE -DSTORE -DSILENT_LINKS",
        "-DWEAKEN_R10_SILENT_LAPSED -DSTORE -DSILENT_LINKS",
        "-DWEAKEN_R15_REMOVED_GUARD -DGUARDS -DLEASED",
        "-DWEAKEN_R15_CONSUME_GUARD -DGUARDS -DLEASED",
        "-DWEAKEN_R15_PROBE_GUARD -DHOT_RESPONSES -DLEASED -DEARLY_CUTOFF -DVALUE_COUNT=3",
        "-DWEAKEN_R16_BYTES",
        "-DWEAKEN_R16_KEPT_BYTES -DEARLY_CUTOFF -DVALUE_COUNT=3",
        "-DWEAKEN_R16_PROBED -DEARLY_CUTOFF -DVALUE_COUNT=3",
        "-DWEAKEN_R16_STORE_KEY -DSTORE -DNO_CONTENT",
        "-DWEAKEN_R16_LEASE",
        "-DWEAKEN_R16_MINIMUM",
        "-DWEAKEN_R16_VALIDITY -DGUARDS -DLEASED",
        "-DWEAKEN_R16_NEW_GUARDS -DGUARDS -DLEASED",
        "-DWEAKEN_R16_RETAIN_GUARD -DGUARDS -DHOT_GUARDS -DLEASED",
        "-DWEAKEN_R16_SUSPENDED -DSUSPENSION -DSUSPENDED_GRANTS",
        "-DWEAKEN_R16_LEASE_IF_SUSPENDED -DSUSPENSION",
        "-DWEAKEN_R17_LEASE -DSTORE -DSUSPENSION",
        "-DWEAKEN_R17_UNCHANGED -DSTORE",
        "-DWEAKEN_R17_BLOCKED -DSTORE",
        "-DWEAKEN_R17_DEADLINE -DSTORE",
        "-DWEAKEN_R17_MINIMUM -DSTORE",
        "-DWEAKEN_R17_APPLIED_LEASE -DSTORE",
        "-DWEAKEN_R17_PROBED -DSTORE -DLEASED -DEARLY_CUTOFF -DVALUE_COUNT=4",
        "-DWEAKEN_R18_CLOSED -DSTORE -DLEASED",
        "-DWEAKEN_R18_ENTRIES",
        "-DWEAKEN_R18_DEPENDENTS_FREED",
        "-DWEAKEN_R18_SUSPENDED -DSUSPENSION",
        "-DWEAKEN_R20_HIT_CHECKS_GUARDS -DSUSPENSION -DHOT_RESPONSES"
      })
  void weakenedMigrationServesStaleValue(String macros) throws Exception {
    assertServesStaleValue(MIGRATION_MODEL, macros);
  }

  @Test
  void reshardingModelHasNoCounterexample() throws Exception {
    assertHasNoCounterexample(RESHARDING_MODEL, "-DTERM_COUNT=2");
  }

  @ParameterizedTest
  @EnabledIfSystemProperty(named = "spin.large", matches = "true", disabledReason = "takes minutes")
  @ValueSource(strings = {"-DTERM_COUNT=3", "-DATTEMPT_COUNT=3"})
  void largeReshardingModelHasNoCounterexample(String macros) throws Exception {
    assertHasNoCounterexample(RESHARDING_MODEL, macros);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE",
        "AWAIT_PREDECESSOR",
        "MAP_CHANGES_ALL_KEYS",
        "FENCE_COPIES",
        "BLOCK_SAVES",
        "BLOCK_RECLAIMS",
        "FREEZE_WRITES",
        "IMPORT_TERM",
        "IMPORT_OWNER",
        "DELETE_EARLIER_COPY",
        "AWAIT_WRITES",
        "REPEAT_FREEZE",
        "FREEZE_READS"
      })
  void weakenedReshardingServesStaleValue(String clause) throws Exception {
    assertServesStaleValue(RESHARDING_MODEL, "-DWEAKEN_" + clause);
  }

  @Test
  void groupModelHasNoCounterexample() throws Exception {
    assertHasNoCounterexample(GROUP_MODEL, "-DFRESHNESS_ONLY");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FOREIGN_GRANT",
        "FOREIGN_RECLAIM",
        "OWN_RECLAIM",
        "JOIN_CLOSED",
        "BLOCKED_KEYS",
        "CHANGED_KEYS",
        "OPEN_DELETION"
      })
  void weakenedGroupServesStaleValue(String clause) throws Exception {
    assertServesStaleValue(GROUP_MODEL, "-DWEAKEN_R22_" + clause);
  }

  @Test
  void exitModelHasNoCounterexample() throws Exception {
    assertHasNoCounterexample(EXIT_MODEL, "-DFRESHNESS_ONLY");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXIT",
        "CALLERS",
        "RECORD_FIRST",
        "OWN_TASKS",
        "FENCE",
        "FENCE_ORDER",
        "CLOSED_LINK",
        "HOLDER_TASKS"
      })
  void weakenedExitRuleServesStaleValue(String clause) throws Exception {
    assertServesStaleValue(EXIT_MODEL, "-DWEAKEN_R24_" + clause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-DRESTARTABLE=2", "-DGROWTH -DSERIAL -DRESTARTS=1 -DRESTARTABLE=7"})
  void recoveryModelHasNoCounterexample(String macros) throws Exception {
    assertHasNoCounterexample(RECOVERY_MODEL, macros);
  }

  @ParameterizedTest
  @EnabledIfSystemProperty(named = "spin.large", matches = "true", disabledReason = "takes minutes")
  @ValueSource(strings = {"-DRESTARTS=2", "-DGROWTH -DSERIAL -DRESTARTABLE=3"})
  void largeRecoveryModelHasNoCounterexample(String macros) throws Exception {
    assertHasNoCounterexample(RECOVERY_MODEL, macros);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "OWN_WITNESS -DRESTARTS=1",
        "BOUND -DRESTARTS=1",
        "FORWARD_IDS -DRESTARTS=1",
        "DISCARD_SUPPORT -DRESTARTS=1",
        "PROOF_COVERS_LOG -DRESTARTS=1",
        "PROOF_AFTER_CATCH_UP -DRESTARTABLE=2",
        "PEER_WITNESS -DSERIAL",
        "TWO_ROUNDS",
        "SAME_MEMBERS -DGROWTH -DRESTARTS=0",
        "SWITCH_ON_START -DGROWTH -DSERIAL -DRESTARTABLE=3"
      })
  void weakenedRecoveryDecidesBothProposals(String macros) throws Exception {
    assertServesStaleValue(RECOVERY_MODEL, "-DWEAKEN_" + macros);
  }

  @Test
  @EnabledIfSystemProperty(named = "spin.large", matches = "true", disabledReason = "takes minutes")
  void proofThatOmitsTheMembersDecidesBothProposals() throws Exception {
    assertServesStaleValue(
        RECOVERY_MODEL, "-DWEAKEN_PROOF_COVERS_MEMBERS -DGROWTH -DSERIAL -DRESTARTABLE=3");
  }

  @Test
  void secondaryLeaseModelHasNoCounterexample() throws Exception {
    assertHasNoCounterexample(SECONDARY_MODEL, "-DFRESHNESS_ONLY");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HIT",
        "MINIMUM",
        "R6",
        "PRIMARY_R6",
        "SAVE_SUSPENDED",
        "GRANT",
        "GRANT_SUSPENDED",
        "CANCEL_DEADLINE",
        "CANCEL_LIMIT",
        "FENCE"
      })
  void weakenedSecondaryLeaseServesStaleValue(String clause) throws Exception {
    assertServesStaleValue(SECONDARY_MODEL, "-DWEAKEN_R26_" + clause);
  }

  @Test
  void historyModelHasNoCounterexample() throws Exception {
    assertHasNoCounterexample(HISTORY_MODEL, "-DSTARTS=3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOINED_ID -DSTARTS=4", "JOIN_AFTER_ROUNDS", "STORE_QUORUM_IDS"})
  void weakenedHistoryMisjudgesADisk(String macros) throws Exception {
    assertServesStaleValue(HISTORY_MODEL, "-DWEAKEN_" + macros);
  }

  private void assertHasNoCounterexample(Path model, String macros) throws Exception {
    String report = checkModel(model, macros, "-O1", "-w24 -m2000000");

    System.out.println(
        macros + report.lines().filter(line -> line.contains("states, stored")).toList());
    assertThat(report)
        .contains("errors: 0")
        .doesNotContain("Search not completed", "max search depth too small");
  }

  private void assertServesStaleValue(Path model, String macros) throws Exception {
    assertThat(checkModel(model, "-DFRESHNESS_ONLY " + macros, "-O0", "-w20 -m200000"))
        .contains("assertion violated isFresh");
  }

  private String checkModel(Path model, String macros, String optimization, String searchOptions)
      throws IOException, InterruptedException {
    Files.copy(model, workingDirectory.resolve("model.pml"));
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
