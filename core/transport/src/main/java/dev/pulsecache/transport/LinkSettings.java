package dev.pulsecache.transport;

import dev.pulsecache.protocol.LeaseSettings;

/**
 * The resource limits of a process's links.
 *
 * @param connectTimeoutNs the time allowed for name resolution, TCP, TLS and the handshake
 * @param maxQueuedBytes a link with more unsent bytes is closed; it stops being writable at a
 *     quarter of this
 * @param maxInboundLinkCount further inbound connections are refused
 * @param maxClockDrift the greatest relative difference between the rates of any two clocks
 */
public record LinkSettings(
    long connectTimeoutNs, int maxQueuedBytes, int maxInboundLinkCount, double maxClockDrift) {
  public static final LinkSettings DEFAULT = new LinkSettings(3_000_000_000L, 64 << 20, 16_384);

  public LinkSettings(long connectTimeoutNs, int maxQueuedBytes, int maxInboundLinkCount) {
    this(
        connectTimeoutNs,
        maxQueuedBytes,
        maxInboundLinkCount,
        LeaseSettings.DEFAULT.maxClockDrift());
  }

  /** Returns the default limits for a process with {@code lease}. */
  public static LinkSettings forLease(LeaseSettings lease) {
    return new LinkSettings(
        DEFAULT.connectTimeoutNs,
        DEFAULT.maxQueuedBytes,
        DEFAULT.maxInboundLinkCount,
        Math.max(DEFAULT.maxClockDrift, lease.maxClockDrift()));
  }
}
