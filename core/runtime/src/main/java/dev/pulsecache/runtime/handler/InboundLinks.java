package dev.pulsecache.runtime.handler;

import dev.pulsecache.protocol.CacheManager;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.GrantorLink;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import java.util.LinkedHashSet;
import java.util.Set;

/** The links from this instance's callers. Event loop only. */
public final class InboundLinks {
  private final CacheManager manager;
  private final Dispatcher dispatcher;
  private final Set<Link> openLinks = new LinkedHashSet<>();
  private boolean isGoingAway;

  public InboundLinks(CacheManager manager, Dispatcher dispatcher) {
    this.manager = manager;
    this.dispatcher = dispatcher;
  }

  /** Registers an established link and returns its listener. */
  public LinkListener acceptLink(Link link) {
    GrantorLink protocolLink = manager.openGrantorLink(link, link.getPeerId());
    openLinks.add(link);
    if (isGoingAway) {
      link.send(new Frame.GoAway());
    }
    return new LinkListener() {
      @Override
      public void onFrame(Frame frame) {
        if (frame instanceof Frame.Request request) {
          dispatcher.handleLinkRequest(protocolLink, link, request);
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

  public boolean isEmpty() {
    return openLinks.isEmpty();
  }
}
