package dev.pulsecache.bench.process;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows one connection what TCP would show it under packet loss or delay, without privileges.
 * Confined to the channel's event loop.
 *
 * <p>Dropped packets stall a stream and lose no bytes. Data, connection attempts and closes wait in
 * order, and arrive with the first retransmission after the partition ends; retransmissions back
 * off exponentially. A one-way partition also drops acknowledgements, so the open direction stalls
 * one retransmission timeout after its first unacknowledged write. Unlike in a real partition, the
 * kernel still accepts connections, which then stay silent, and still delivers resets.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
final class NetworkFaultHandler extends ChannelDuplexHandler {
  /** Linux's TCP_RTO_MIN. */
  private static final long MIN_RETRANSMISSION_TIMEOUT_NS = 200_000_000;

  /** Linux's TCP_RTO_MAX. */
  private static final long MAX_RETRANSMISSION_TIMEOUT_NS = 120_000_000_000L;

  private static final long POLL_INTERVAL_NS = 20_000_000;

  private record Packet(long dueNs, @Nullable Object payload, Runnable delivery) {}

  private final Channel channel;
  private final Supplier<FaultEffect> effectSource;
  private final PacketQueue inbound = new PacketQueue(this::dropsInbound);
  private final PacketQueue outbound = new PacketQueue(this::isOutboundStalled);
  private OptionalLong firstUnacknowledgedNs = OptionalLong.empty();
  private boolean isCloseRequested;

  NetworkFaultHandler(Channel channel, Supplier<FaultEffect> effectSource) {
    this.channel = channel;
    this.effectSource = effectSource;
    // The peer's FIN then arrives as an event, which can be held back.
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (isCloseRequested) {
      ReferenceCountUtil.release(bytes);
    } else {
      inbound.addPacket(0, bytes, () -> context.fireChannelRead(bytes).fireChannelReadComplete());
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inbound.addPacket(0, null, context::close);
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    inbound.discardPackets();
    outbound.discardPackets();
  }

  @Override
  public void connect(
      ChannelHandlerContext context,
      SocketAddress remote,
      SocketAddress local,
      ChannelPromise promise) {
    outbound.addPacket(drawDelayNs(), null, () -> context.connect(remote, local, promise));
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    long delayNs = drawDelayNs();
    if (delayNs == 0 && !dropsInbound() && outbound.packets.isEmpty()) {
      firstUnacknowledgedNs = OptionalLong.empty();
      context.write(bytes, promise);
    } else {
      outbound.addPacket(delayNs, bytes, () -> context.writeAndFlush(bytes));
      promise.trySuccess();
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    isCloseRequested = true;
    inbound.discardPackets();
    channel.closeFuture().addListener(_ -> promise.trySuccess());
    if (channel.isActive()) {
      outbound.addPacket(drawDelayNs(), null, context::close);
    } else {
      context.close();
    }
  }

  private long drawDelayNs() {
    FaultEffect effect = effectSource.get();
    return effect.delayNs() + ThreadLocalRandom.current().nextLong(effect.jitterNs() + 1);
  }

  private boolean dropsInbound() {
    return effectSource.get().dropsInbound();
  }

  private boolean isOutboundStalled() {
    if (!dropsInbound()) {
      firstUnacknowledgedNs = OptionalLong.empty();
      return false;
    }
    long nowNs = System.nanoTime();
    firstUnacknowledgedNs = OptionalLong.of(firstUnacknowledgedNs.orElse(nowNs));
    return effectSource.get().dropsOutbound()
        || !channel.isActive()
        || nowNs - firstUnacknowledgedNs.getAsLong() > MIN_RETRANSMISSION_TIMEOUT_NS;
  }

  /** One direction of the connection. A task is scheduled whenever it holds a packet. */
  private final class PacketQueue {
    private final Queue<Packet> packets = new ArrayDeque<>();
    private final BooleanSupplier isStalled;

    /** Zero unless the last transmission was lost. */
    private long retransmissionTimeoutNs;

    private long lastTransmissionNs = System.nanoTime();

    PacketQueue(BooleanSupplier isStalled) {
      this.isStalled = isStalled;
    }

    void addPacket(long delayNs, @Nullable Object payload, Runnable delivery) {
      packets.add(new Packet(System.nanoTime() + delayNs, payload, delivery));
      if (packets.size() == 1) {
        deliverPackets();
      }
    }

    void discardPackets() {
      packets.forEach(packet -> ReferenceCountUtil.release(packet.payload));
      packets.clear();
    }

    private void deliverPackets() {
      while (!packets.isEmpty()) {
        long remainingNs = packets.element().dueNs - System.nanoTime();
        if (remainingNs > 0 || !tryTransmission()) {
          channel
              .eventLoop()
              .schedule(
                  this::deliverPackets,
                  remainingNs > 0 ? remainingNs : POLL_INTERVAL_NS,
                  TimeUnit.NANOSECONDS);
          return;
        }
        packets.remove().delivery.run();
      }
    }

    /** A closing channel skips the backoff, because its owner may be waiting to reconnect. */
    private boolean tryTransmission() {
      long nowNs = System.nanoTime();
      if (nowNs - lastTransmissionNs >= retransmissionTimeoutNs || isCloseRequested) {
        lastTransmissionNs = nowNs;
        retransmissionTimeoutNs =
            isStalled.getAsBoolean()
                ? Math.clamp(
                    2 * retransmissionTimeoutNs,
                    MIN_RETRANSMISSION_TIMEOUT_NS,
                    MAX_RETRANSMISSION_TIMEOUT_NS)
                : 0;
      }
      return retransmissionTimeoutNs == 0;
    }
  }
}
