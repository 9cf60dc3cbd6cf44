package dev.pulsecache.transport;

import dev.pulsecache.protocol.Frame;

/**
 * Receives the events of one link, on the event loop, and never from within a call to {@link Link}
 * or {@link Transport}.
 */
public interface LinkListener {
  /** Handles the next frame. An exception is logged and closes the link. */
  void onFrame(Frame frame);

  /** Called exactly once, last, whichever side closed the link, and also if connecting failed. */
  void onClosed(String reason);
}
