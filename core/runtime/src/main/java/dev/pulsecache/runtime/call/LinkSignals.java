package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;

/** The messages with which runtimes manage a link. Both travel as ordinary frames. */
public final class LinkSignals {
  /** A request that the event loop answers at once. Any response shows that the peer is alive. */
  public static final CallKey PING = new CallKey("$link.ping", new byte[0]);

  /**
   * A draining instance asks the caller to send nothing more, and to close the link when every
   * request on it is answered. No request has its id.
   */
  public static final Frame.Response GO_AWAY =
      new Frame.UnsavedResponse(0, Status.UNAVAILABLE, new byte[0], UnsavedReason.DISABLED);

  private LinkSignals() {}

  /**
   * Returns an interim response which says that {@code request} has met a congested instance. Each
   * caller passes it on at once, so that the entry service admits less. It has the negated id.
   */
  public static Frame createCongestionNotice(Frame.Request request) {
    return new Frame.UnsavedResponse(
        -request.requestId(), Status.OVERLOADED, new byte[0], UnsavedReason.ERROR);
  }
}
