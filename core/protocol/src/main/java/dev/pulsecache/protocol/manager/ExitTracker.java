package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One manager's part in R24, which ends the grants of an exited process before their lease. It is
 * inactive until its methods are called. Confined to the manager's thread.
 */
public final class ExitTracker {
  /** A query lasts one lease, after which R7 has had the same effect. */
  private record Query(FrameSink link, long endNs) {}

  /** Null unless this process has a record in its host's registry. */
  @Nullable Witness witness;

  /** Returns the frame that names this process's own witness, or null while there is none. */
  Supplier<Frame.@Nullable Witness> announcement = () -> null;

  private final Manager manager;
  private final Queue<Query> queries = new ArrayDeque<>();
  private @Nullable WitnessConnector connector;

  ExitTracker(Manager manager) {
    this.manager = manager;
  }

  /** Makes the manager ask the witness of each peer whose link closes. */
  public void startQueries(WitnessConnector newConnector) {
    connector = newConnector;
  }

  public void stopQueries() {
    connector = null;
    endQueries(Long.MAX_VALUE);
  }

  /**
   * Records this manager's callers in {@code registry}, and answers queries about the other
   * processes in it. Call it at most once.
   *
   * @param ownWitness returns the same frame each time, or null while none may be announced
   */
  public void joinRegistry(ExitRegistry registry, Supplier<Frame.@Nullable Witness> ownWitness) {
    witness = new Witness(registry);
    announcement = ownWitness;
    manager.grantor.links.values().stream()
        .filter(link -> link.grantCount > 0)
        .forEach(GrantorLink::addToExitRecord);
  }

  /** Returns the link to the witness, or null. {@code listener} gets each of its notices. */
  @Nullable FrameSink sendQuery(Frame.Witness peerWitness, Consumer<Frame.ExitNotice> listener) {
    if (connector == null) {
      return null;
    }
    FrameSink link =
        connector.connect(
            peerWitness,
            frame -> {
              if (frame instanceof Frame.ExitNotice notice) {
                manager.runStep(() -> listener.accept(notice));
              }
            });
    queries.add(
        new Query(link, manager.clock.getMonotonicNs() + manager.settings.leaseDurationNs()));
    link.send(new Frame.ExitQuery(peerWitness.processId()));
    return link;
  }

  void tick(long nowNs) {
    endQueries(nowNs);
    if (witness != null) {
      witness.tick();
    }
  }

  private void endQueries(long nowNs) {
    while (!queries.isEmpty() && nowNs >= queries.element().endNs()) {
      queries.remove().link().close("the exit query has ended");
    }
  }
}
