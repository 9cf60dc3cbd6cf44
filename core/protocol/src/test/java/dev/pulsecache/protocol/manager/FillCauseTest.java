package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.FillCause;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.Status;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test ends a result that has an edge and one that has a guard, and saves both again. */
class FillCauseTest {
  private static final byte[] WRITTEN_KEY = {1, 2};

  private final CacheManager manager =
      new CacheManager(new ManualClock(), TestChain.SETTINGS, TestChain.LARGE, 0);
  private final ScriptedLink callee = new ScriptedLink(manager);

  @BeforeEach
  void saveFirstResults() {
    manager.setGuardThreshold(1);
    callee.receiveLease(2000);
    assertThat(saveResults(1)).containsOnly(FillCause.NEW);
    assertThat(manager.findResult(createKey("guarded")).guards).hasSize(1);
  }

  @Test
  void namesTheKeyOfAnInvalidation() {
    callee.link.receive(
        new Frame.Invalidate(
            new long[] {9, 1}, List.of(Revocation.CLEARED, Revocation.ofWrite(WRITTEN_KEY))));

    assertWritten();
  }

  @Test
  void namesTheKeyOfAProbe() {
    manager.setRerunExecutor(rerun -> rerun.complete(Status.OK, new byte[2]));
    callee.link.receive(
        new Frame.Probe(1, Status.OK, new byte[1], Revocation.ofWrite(WRITTEN_KEY)));

    assertWritten();
  }

  @Test
  void distinguishesTheEvictionsOfACallee() {
    callee.link.receive(new Frame.Invalidate(new long[] {1}, List.of(Revocation.EVICTED)));

    assertThat(saveResults(2)).containsOnly(FillCause.DEPENDENCY_EVICTED);
  }

  @Test
  void reportsAClearedCache() {
    manager.clear(_ -> true, () -> {});

    assertThat(saveResults(2)).containsOnly(FillCause.CLEARED);
  }

  private void assertWritten() {
    assertThat(saveResults(2)).containsOnly(FillCause.WRITTEN);
    assertThat(manager.listWriteSamples())
        .map(FillHistory.WriteSample::key)
        .containsExactly(WRITTEN_KEY, WRITTEN_KEY);
  }

  private List<FillCause> saveResults(long grantId) {
    while (manager.runPendingWork()) {}
    Outcome entry = callee.installEntry("hot", grantId, 0, "value");
    return List.of(saveResult("plain", entry), saveResult("guarded", entry));
  }

  private FillCause saveResult(String name, Outcome input) {
    ReadSet readSet = manager.newReadSet();
    readSet.add(input);
    return ((CachedResponse) manager.save(createKey(name), Status.OK, new byte[1], readSet))
        .getFillCause();
  }
}
