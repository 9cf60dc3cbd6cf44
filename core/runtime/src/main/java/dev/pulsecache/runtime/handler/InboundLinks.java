package dev.pulsecache.runtime.handler;

import dev.pulsecache.config.HeapShare;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.CacheManager;
import dev.pulsecache.protocol.manager.GrantorLink;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import dev.pulsecache.transport.RetainedBodies;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The links from this instance's callers. Event loop only. */
public final class InboundLinks {
  private final CacheManager manager;
  private final Dispatcher dispatcher;
  private final HandlerServices services;
  private final RetainedBodies heldBodies =
      new RetainedBodies(HeapShare.LINK_RESPONSES.getBytes(), ResponsePacer.MIN_HELD_BYTES);
  private final Set<Link> openLinks = new LinkedHashSet<>();
  private final Function<CallKey, @Nullable Outcome> queryHandler;
  private boolean isGoingAway;

  /** {@code queryHandler} answers the runtime's own calls, and returns null for all others. */
  public InboundLinks(
      CacheManager manager,
      Dispatcher dispatcher,
      HandlerServices services,
      Function<CallKey, @Nullable Outcome> queryHandler) {
    this.queryHandler = queryHandler;
    this.services = services;
    this.manager = manager;
    this.dispatcher = dispatcher;
  }

  /** Registers an established link and returns its listener. */
  public LinkListener acceptLink(Link link) {
    GrantorLink protocolLink = manager.openGrantorLink(link, link.getPeerId());
    var callerLink = new CallerLink(link, protocolLink);
    openLinks.add(link);
    if (isGoingAway) {
      link.send(new Frame.GoAway());
    }
    return new LinkListener() {
      @Override
      public void onFrame(Frame frame) {
        if (frame instanceof Frame.Request request) {
          protocolLink.receiveClockSample(request);
          Outcome answer = queryHandler.apply(request.key());
          if (answer == null) {
            dispatcher.handleLinkRequest(callerLink, request);
          } else {
            callerLink.sendResponse(request, answer);
          }
        } else if (frame instanceof Frame.Cancel(long requestId)) {
          callerLink.cancelRead(requestId);
        } else if (frame instanceof Frame.Ping) {
          link.send(new Frame.Pong());
        } else {
          protocolLink.receive(frame);
        }
      }

      @Override
      public void onClosed(String reason) {
        openLinks.remove(link);
        protocolLink.onClosed();
      }
    };
  }

  /** Asks every caller to close its link once its requests are answered. */
  public void sendGoAway() {
    isGoingAway = true;
    openLinks.forEach(link -> link.send(new Frame.GoAway()));
  }

  /** Lets later links stay. */
  public void cancelGoAway() {
    isGoingAway = false;
  }

  public boolean isEmpty() {
    return openLinks.isEmpty();
  }

  /** Answers the requests of one link. */
  final class CallerLink {
    final Long2ObjectOpenHashMap<PeerRequest> pendingReadsById = new Long2ObjectOpenHashMap<>(1);

    private final Link link;
    private final GrantorLink protocolLink;
    private final ResponsePacer pacer;

    private CallerLink(Link link, GrantorLink protocolLink) {
      this.link = link;
      this.protocolLink = protocolLink;
      this.pacer = new ResponsePacer(link, services.loop(), services.caller().getClock());
    }

    boolean isOpen() {
      return link.isOpen();
    }

    /** The response may have crossed the cancellation. */
    private void cancelRead(long requestId) {
      PeerRequest read = pendingReadsById.get(requestId);
      if (read != null) {
        read.complete(Failures.CANCELLED);
      }
    }

    long getLastWriteDelayNs() {
      return link.getLastWriteDelayNs();
    }

    void deferNotice(PeerRequest request) {
      dispatcher.requestsWithDeferredNotice.add(request);
    }

    void sendCongestionNotice(Frame.Request request, int sourceId) {
      link.send(new Frame.Congestion(request.requestId(), sourceId));
    }

    /** A held result gets its grant when it is sent, and only if it is still valid then (R1). */
    void sendResponse(Frame.Request request, Outcome outcome) {
      byte[] body = outcome.body();
      if (!pacer.mustHold(body.length)) {
        protocolLink.respond(request, outcome);
      } else if (heldBodies.retainBody(body)) {
        pacer.holdResponse(
            request,
            isAwaited -> {
              heldBodies.releaseBody(body);
              protocolLink.respond(request, isAwaited ? outcome : Failures.TIMEOUT);
            });
      } else {
        heldBodies.releaseBody(body);
        Status status =
            request.kind() == RequestKind.WRITE ? Status.OUTCOME_UNKNOWN : Status.OVERLOADED;
        protocolLink.respond(request, Failures.create(status, heldBodies.describeLimit()));
      }
    }
  }
}
