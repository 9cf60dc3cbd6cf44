package dev.pulsecache.bench.process;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.SystemClock;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;

/** The faults of one process, applied through its clock and its channels. Thread-safe. */
final class ActiveFaults implements Clock, ChannelCustomizer {
  private final Map<String, FaultEffect> effects = new HashMap<>();
  private volatile FaultEffect combinedEffect = FaultEffect.NONE;

  /** Replaces the effect of one fault, and returns the combined effect of all. */
  synchronized FaultEffect setEffect(String faultId, FaultEffect effect) {
    effects.put(faultId, effect);
    effects.remove(faultId, FaultEffect.NONE);
    combinedEffect = effects.values().stream().reduce(FaultEffect.NONE, FaultEffect::combineWith);
    return combinedEffect;
  }

  @Override
  public long getMonotonicNs() {
    return SystemClock.INSTANCE.getMonotonicNs();
  }

  @Override
  public long getEpochMs() {
    return SystemClock.INSTANCE.getEpochMs() + combinedEffect.clockOffsetMs();
  }

  @Override
  public void customize(Channel channel) {
    channel.pipeline().addLast(new NetworkFaultHandler(channel, () -> combinedEffect));
  }
}
