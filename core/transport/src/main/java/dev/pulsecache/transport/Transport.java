package dev.pulsecache.transport;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.protocol.ClusterVersion;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Accepts and opens the links of one process, all on one event loop. */
public interface Transport extends AutoCloseable {
  /**
   * Accepts links and returns the bound address. Blocks, so it must not be called on the loop.
   *
   * @param acceptor called on the loop for each established link; returns that link's listener
   */
  @CanIgnoreReturnValue
  InetSocketAddress listen(InetSocketAddress address, Function<Link, LinkListener> acceptor)
      throws IOException;

  /**
   * Returns a link that connects in the background and buffers frames until it is established.
   * Event loop only.
   *
   * @param address may be unresolved
   * @param expectedPeerId the instance id that the peer must report, or null to accept any
   */
  Link connect(InetSocketAddress address, @Nullable String expectedPeerId, LinkListener listener);

  /**
   * Sets the id that this store replica reports in handshakes. A caller on another host links to it
   * only once a second address confirms it; see {@link StoreIdCheck}. Event loop only.
   */
  default void setStoreId(long storeId) {}

  /** Sets the link addresses of the other replicas of this replica's shard. Event loop only. */
  default void setShardPeers(Map<String, InetSocketAddress> addressesById) {}

  /**
   * Runs {@code onAnswer} on the loop if a new connection to {@code address} is answered. It opens
   * no link. Without a network, every address answers. Event loop only.
   */
  default void probeAddress(InetSocketAddress address, String peerId, Runnable onAnswer) {
    onAnswer.run();
  }

  /** Returns the version whose formats this process may write. Thread-safe. */
  default ClusterVersion getClusterVersion() {
    return ClusterVersion.LATEST;
  }

  /**
   * Adopts {@code version} if it is later, announces it on every link, and from then on refuses the
   * peers that lack support for it. Event loop only.
   */
  default void raiseClusterVersion(ClusterVersion version) {}

  /** {@code listener} runs on the loop before a later version takes effect. Event loop only. */
  default void setClusterVersionListener(Consumer<ClusterVersion> listener) {}

  IoLoop getLoop();

  LinkStatistics getStatistics();

  /** Refuses new connections and keeps the open links. Thread-safe. */
  void stopListening();

  /** Stops listening and closes every link, but not the loop. Thread-safe; waits for the loop. */
  @Override
  void close();
}
