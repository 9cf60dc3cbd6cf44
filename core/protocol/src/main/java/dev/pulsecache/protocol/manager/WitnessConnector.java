package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import java.util.function.Consumer;

/** Opens links to witnesses (R24). */
public interface WitnessConnector {
  /**
   * Returns a new link. {@code listener} gets its frames in later events of the manager's thread.
   */
  FrameSink connect(Frame.Witness witness, Consumer<Frame> listener);
}
