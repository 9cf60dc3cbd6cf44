package dev.pulsecache.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** A list of lines. It checks the contract of each callback; a violation stops the replica. */
class RecordingStateMachine implements StateMachine {
  private final List<String> values = new ArrayList<>();
  private long lastIndex;
  private long leadershipTerm;
  private int restoreCount;

  synchronized List<String> getValues() {
    return List.copyOf(values);
  }

  synchronized long getLeadershipTerm() {
    return leadershipTerm;
  }

  synchronized long getLastIndex() {
    return lastIndex;
  }

  synchronized int getRestoreCount() {
    return restoreCount;
  }

  @Override
  public synchronized void applyEntry(long term, long index, byte[] data) {
    assertThat(index).isGreaterThan(lastIndex);
    assertThat(leadershipTerm).isIn(0L, term);
    lastIndex = index;
    values.add(new String(data, UTF_8));
  }

  @Override
  public Snapshot captureSnapshot() {
    List<String> copy = getValues();
    return output -> output.write(String.join("\n", copy).getBytes(UTF_8));
  }

  @Override
  public synchronized void restoreSnapshot(InputStream input) throws IOException {
    assertThat(leadershipTerm).isZero();
    restoreCount++;
    values.clear();
    values.addAll(new String(input.readAllBytes(), UTF_8).lines().toList());
  }

  @Override
  public synchronized void onLeadershipStarted(long term) {
    assertThat(leadershipTerm).isZero();
    leadershipTerm = term;
  }

  @Override
  public synchronized void onLeadershipStopped(long term) {
    assertThat(term).isEqualTo(leadershipTerm);
    leadershipTerm = 0;
  }
}
