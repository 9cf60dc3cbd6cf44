package dev.pulsecache.transport;

/** The size limits of the wire format. Sending or receiving more closes the link. */
public final class WireLimits {
  /** The limit of a request's argument and of a response's body. Check it before sending. */
  public static final int MAX_PAYLOAD_BYTES = 8 << 20;

  /** The limit, in UTF-8, of an endpoint name, trace context, cluster name or instance id. */
  public static final int MAX_STRING_BYTES = 1024;

  static final int MAX_FRAME_BYTES = MAX_PAYLOAD_BYTES + 4 * MAX_STRING_BYTES;

  /** A larger batch is sent as several frames, so that the receiver starts on the first. */
  static final int MAX_GRANT_IDS_PER_FRAME = 16_384;

  /** Endpoint names beyond this count on one link are sent in full in every request. */
  static final int MAX_INTERNED_ENDPOINTS = 1024;

  private WireLimits() {}
}
