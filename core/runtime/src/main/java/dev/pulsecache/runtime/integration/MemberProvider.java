package dev.pulsecache.runtime.integration;

import dev.pulsecache.config.DiscoveryConfig;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the instances of services that the cluster file does not list. The provider for Kubernetes
 * is found by {@link java.util.ServiceLoader}. Implementations are thread-safe.
 */
@FunctionalInterface
public interface MemberProvider {
  /**
   * One instance of a service.
   *
   * @param id the id that the instance must report, or null to accept any
   * @param zone null if it is unknown
   */
  record Member(@Nullable String id, String host, @Nullable String zone, State state) {}

  enum State {
    /** Also the state of every instance of a source that does not know. */
    READY,
    UNREADY,
    /** The instance is being stopped, and may still serve. */
    TERMINATING
  }

  /** Is called on any thread, and must not block. */
  interface Listener {
    /** Takes the complete list of instances, which replaces the previous one. */
    void handleMembers(List<Member> members);

    /** Reports that the source gave no list. The previous list stays, and the watch continues. */
    void handleFailure(IOException cause);
  }

  interface Watch extends AutoCloseable {
    /** Ends the watch without blocking. A call of the listener may still be in progress. */
    @Override
    void close();
  }

  /** Starts to report the instances of {@code service}. Does not block. */
  Watch watchMembers(String service, DiscoveryConfig.Source source, Listener listener);
}
