package dev.pulsecache.transport;

/**
 * The resource limits of a process's links.
 *
 * @param connectTimeoutNs the time allowed for name resolution, TCP, TLS and the handshake
 * @param maxQueuedBytes a link with more unsent bytes is closed; it stops being writable at a
 *     quarter of this
 * @param maxInboundLinkCount further inbound connections are refused
 */
public record LinkSettings(long connectTimeoutNs, int maxQueuedBytes, int maxInboundLinkCount) {
  public static final LinkSettings DEFAULT = new LinkSettings(3_000_000_000L, 64 << 20, 16_384);
}
