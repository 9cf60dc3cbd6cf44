package dev.pulsecache.transport;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import dev.pulsecache.protocol.manager.WitnessConnector;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Opens the links to witnesses on a transport. Event loop only. */
public record WitnessLinks(Transport transport) implements WitnessConnector {
  @Override
  public FrameSink connect(Frame.Witness witness, Consumer<Frame> listener) {
    return transport.connect(
        InetSocketAddress.createUnresolved(witness.host(), witness.port()),
        witness.instanceId(),
        new LinkListener() {
          @Override
          public void onFrame(Frame frame) {
            listener.accept(frame);
          }

          // Without an answer, the lease decides.
          @Override
          public void onClosed(String reason) {}
        });
  }
}
