package dev.pulsecache.bench.process;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.transport.ForwardingLink;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import dev.pulsecache.transport.LinkStatistics;
import dev.pulsecache.transport.Transport;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives a store replica MuCache's order: commit, acknowledge, then invalidate. It acknowledges each
 * invalidation in place of the holder, and sends it only after the writes that had arrived by then
 * are answered. Event loop only.
 */
final class AsyncInvalidation implements Transport {
  private final Transport delegate;

  /** The sequence numbers of the unanswered writes, in ascending order. */
  private final LongLinkedOpenHashSet pendingWrites = new LongLinkedOpenHashSet();

  private final Queue<Deferred> deferredFrames = new ArrayDeque<>();
  private long lastWriteSequence;

  private record Deferred(Link link, Frame frame, long lastWriteSequence) {}

  AsyncInvalidation(Transport delegate) {
    this.delegate = delegate;
  }

  @Override
  public InetSocketAddress listen(InetSocketAddress address, Function<Link, LinkListener> acceptor)
      throws IOException {
    return delegate.listen(address, link -> new InterceptedLink(link, acceptor).createListener());
  }

  @Override
  public Link connect(InetSocketAddress address, @Nullable String peerId, LinkListener listener) {
    return delegate.connect(address, peerId, listener);
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return delegate.getClusterVersion();
  }

  @Override
  public void raiseClusterVersion(ClusterVersion version) {
    delegate.raiseClusterVersion(version);
  }

  @Override
  public void setClusterVersionListener(Consumer<ClusterVersion> listener) {
    delegate.setClusterVersionListener(listener);
  }

  @Override
  public IoLoop getLoop() {
    return delegate.getLoop();
  }

  @Override
  public LinkStatistics getStatistics() {
    return delegate.getStatistics();
  }

  @Override
  public void stopListening() {
    delegate.stopListening();
  }

  @Override
  public void close() {
    delegate.close();
  }

  private void sendDueFrames() {
    long firstPending = pendingWrites.isEmpty() ? Long.MAX_VALUE : pendingWrites.firstLong();
    while (!deferredFrames.isEmpty() && deferredFrames.element().lastWriteSequence < firstPending) {
      Deferred deferred = deferredFrames.remove();
      deferred.link.send(deferred.frame);
    }
  }

  private final class InterceptedLink extends ForwardingLink {
    private final Link link;
    private final Long2LongMap sequencesByRequestId = new Long2LongOpenHashMap();
    private final LinkListener replica;

    InterceptedLink(Link link, Function<Link, LinkListener> acceptor) {
      super(link);
      this.link = link;
      this.replica = acceptor.apply(this);
    }

    LinkListener createListener() {
      return new LinkListener() {
        @Override
        public void onFrame(Frame frame) {
          if (frame instanceof Frame.Request request && request.kind() == RequestKind.WRITE) {
            pendingWrites.add(++lastWriteSequence);
            sequencesByRequestId.put(request.requestId(), lastWriteSequence);
          }
          replica.onFrame(frame);
        }

        @Override
        public void onClosed(String reason) {
          sequencesByRequestId.values().forEach((long sequence) -> pendingWrites.remove(sequence));
          sendDueFrames();
          replica.onClosed(reason);
        }
      };
    }

    @Override
    public void send(Frame frame) {
      switch (frame) {
        case Frame.Invalidate invalidate -> deferInvalidation(invalidate.grantIds());
        case Frame.Probe probe -> deferInvalidation(new long[] {probe.grantId()});
        case Frame.Response response -> {
          link.send(response);
          pendingWrites.remove(sequencesByRequestId.remove(response.requestId()));
        }
        default -> link.send(frame);
      }
      sendDueFrames();
    }

    private void deferInvalidation(long[] grantIds) {
      deferredFrames.add(new Deferred(link, new Frame.Invalidate(grantIds), lastWriteSequence));
      getLoop()
          .execute(
              () -> {
                if (link.isOpen()) {
                  replica.onFrame(new Frame.Ack(grantIds));
                }
              });
    }
  }
}
