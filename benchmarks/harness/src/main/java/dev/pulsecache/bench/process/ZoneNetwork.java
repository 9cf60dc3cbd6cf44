package dev.pulsecache.bench.process;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.transport.ChannelFactory;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.Attribute;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/**
 * The zones as one process sees them. It counts the bytes that a service instance sends to other
 * instances, inside its zone and across zones. Thread-safe.
 */
final class ZoneNetwork {
  static final String SERVICE_BYTES_METER = "pulse.bench.service.bytes";
  static final String CROSS_ZONE_BYTES_METER = "pulse.bench.cross.zone.bytes";

  final String ownZone;

  /** The effect of the distance on a connection to another zone. */
  final FaultEffect crossZoneDelay;

  private final ClusterConfig config;
  private final boolean isInstance;
  private final LongAdder serviceBytes = new LongAdder();
  private final LongAdder crossZoneBytes = new LongAdder();

  /** {@code process} must have a zone. */
  ZoneNetwork(ClusterConfig config, ProcessConfig process, Duration roundTrip) {
    this.config = config;
    ownZone = Objects.requireNonNull(process.zone());
    isInstance = process instanceof InstanceConfig;
    crossZoneDelay = FaultEffect.ofDelay(roundTrip.dividedBy(2), Duration.ZERO);
  }

  void registerMeters(MeterRegistry registry) {
    FunctionCounter.builder(SERVICE_BYTES_METER, serviceBytes, LongAdder::sum).register(registry);
    FunctionCounter.builder(CROSS_ZONE_BYTES_METER, crossZoneBytes, LongAdder::sum)
        .register(registry);
  }

  /** Appends the handler that knows the zone of the peer of {@code channel}, and returns it. */
  Peer addPeer(Channel channel) {
    var peer = new Peer(channel);
    channel.pipeline().addLast(peer);
    return peer;
  }

  /**
   * The other end of one connection. It counts as part of the own zone until its id is known, which
   * on an accepted connection is after the handshake. Confined to the channel's event loop.
   */
  final class Peer extends ChannelOutboundHandlerAdapter {
    private final Attribute<String> idAttribute;
    private boolean isKnown;
    private boolean isBetweenInstances;
    private String zone = ownZone;

    private Peer(Channel channel) {
      idAttribute = channel.attr(ChannelFactory.PEER_ID);
    }

    String getZone() {
      String id = isKnown ? null : idAttribute.get();
      if (id != null) {
        isKnown = true;
        zone = Objects.requireNonNullElse(ProcessZones.findZone(config.zones(), id), ownZone);
        String service = id.substring(0, Math.max(0, id.lastIndexOf('-')));
        isBetweenInstances = isInstance && config.services().containsKey(service);
      }
      return zone;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      boolean crossesZones = !getZone().equals(ownZone);
      if (isBetweenInstances && message instanceof ByteBuf bytes) {
        serviceBytes.add(bytes.readableBytes());
        crossZoneBytes.add(crossesZones ? bytes.readableBytes() : 0);
      }
      var _ = context.write(message, promise);
    }
  }
}
