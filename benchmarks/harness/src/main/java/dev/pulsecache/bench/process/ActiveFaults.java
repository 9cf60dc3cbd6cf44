package dev.pulsecache.bench.process;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.SystemClock;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The faults of one process, applied through its clock and its channels. Thread-safe. */
final class ActiveFaults implements Clock, ChannelCustomizer {
  private final Map<String, FaultEffect> effects = new HashMap<>();
  private volatile FaultEffect combinedEffect = FaultEffect.NONE;

  private final @Nullable ZoneNetwork network;

  /** {@code network} is null in a cluster without zones. */
  ActiveFaults(@Nullable ZoneNetwork network) {
    this.network = network;
  }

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
    Supplier<FaultEffect> effectSource =
        network == null ? () -> combinedEffect : new PeerEffect(network, network.addPeer(channel));
    channel.pipeline().addLast(new NetworkFaultHandler(channel, effectSource));
  }

  /** The effect on one connection, which depends on its peer's zone. Confined to its loop. */
  private final class PeerEffect implements Supplier<FaultEffect> {
    private final ZoneNetwork zones;
    private final ZoneNetwork.Peer peer;
    private @Nullable FaultEffect processEffect;
    private FaultEffect crossZoneEffect = FaultEffect.NONE;

    PeerEffect(ZoneNetwork zones, ZoneNetwork.Peer peer) {
      this.zones = zones;
      this.peer = peer;
    }

    @Override
    public FaultEffect get() {
      FaultEffect effect = combinedEffect;
      if (peer.getZone().equals(zones.ownZone)) {
        return effect;
      }
      if (!effect.equals(processEffect)) {
        processEffect = effect;
        boolean isCut =
            effect.isolatedZones().contains(zones.ownZone)
                || effect.isolatedZones().contains(peer.getZone());
        crossZoneEffect =
            effect
                .combineWith(zones.crossZoneDelay)
                .combineWith(isCut ? FaultEffect.ofPartition(true) : FaultEffect.NONE);
      }
      return crossZoneEffect;
    }
  }
}
