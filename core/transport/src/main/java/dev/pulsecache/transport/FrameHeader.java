package dev.pulsecache.transport;

/** The four bytes that start a frame: an 8-bit type and the 24-bit length of what follows. */
final class FrameHeader {
  static final int BYTES = Integer.BYTES;

  static final int REQUEST = 1;
  static final int UNSAVED_RESPONSE = 2;
  static final int SAVED_RESPONSE = 3;
  static final int INVALIDATE = 4;
  static final int ACK = 5;
  static final int RELEASE = 6;
  static final int CLOCK_SAMPLE = 7;
  static final int LEASE = 8;
  static final int PROBE = 9;
  static final int KEEP = 10;
  static final int GUARD = 11;
  static final int PING = 12;
  static final int PONG = 13;
  static final int GO_AWAY = 14;
  static final int CONGESTION = 15;
  static final int IDENTIFY = 20;
  static final int RETIRE = 21;
  static final int RECLAIM = 22;
  static final int RECLAIMED = 23;
  static final int END_LEASE = 24;
  static final int SUSPEND = 25;
  static final int RESUME = 26;
  static final int HOLDER_PONG = 27;
  static final int TIMESTAMP = 28;
  static final int CLUSTER_VERSION = 29;
  static final int SHARD_OUTAGE = 30;
  static final int CANCEL = 31;
  static final int WITNESS = 40;
  static final int EXIT_QUERY = 41;
  static final int EXIT_NOTICE = 42;
  static final int SUSPENSION_DONE = 43;
  static final int FENCE = 44;
  static final int FENCE_ACK = 45;
  static final int ZONE = 50;
  static final int STORE_ID = 60;

  /** In a request, the criticality rank is above this many bits of the kind. */
  static final int REQUEST_KIND_BITS = 4;

  /** Added to the height of a grant that is suspended from its start. */
  static final int SUSPENDED_BIT = 32;

  private FrameHeader() {}

  static int encode(int type, int length) {
    return (type << 24) | length;
  }

  static int getType(int header) {
    return header >>> 24;
  }

  static int getLength(int header) {
    return WirePrimitives.checkLimit(
        "frame length", header & 0xFF_FFFF, WireLimits.MAX_FRAME_BYTES);
  }
}
