package dev.pulsecache.transport;

import static dev.pulsecache.transport.WirePrimitives.decodeZigZag;
import static dev.pulsecache.transport.WirePrimitives.readBoundedVarint;
import static dev.pulsecache.transport.WirePrimitives.readEnum;
import static dev.pulsecache.transport.WirePrimitives.readPayload;
import static dev.pulsecache.transport.WirePrimitives.readString;
import static dev.pulsecache.transport.WirePrimitives.readVarint;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import dev.pulsecache.protocol.UnsavedReason;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the frames of one direction of one link. It allocates in proportion to its input. */
final class FrameDecoder {
  private static final RequestKind[] REQUEST_KINDS = RequestKind.values();
  private static final int MAX_KIND_AND_RANK =
      ((Frame.Request.MAX_CRITICALITY_RANK + 1) << FrameHeader.REQUEST_KIND_BITS) - 1;
  private static final Status[] STATUSES = Status.values();
  private static final UnsavedReason[] UNSAVED_REASONS = UnsavedReason.values();

  /** The highest bit of a lease's height mask. */
  private static final int MAX_HEIGHT = Integer.SIZE - 1;

  private final List<String> endpoints = new ArrayList<>();

  /**
   * Consumes the next frame, or consumes nothing and returns null if it is incomplete.
   *
   * @throws WireFormatException if the frame is malformed; the decoder is then unusable
   */
  @Nullable Frame decode(ByteBuf input) {
    if (input.readableBytes() < FrameHeader.BYTES) {
      return null;
    }
    int header = input.getInt(input.readerIndex());
    int type = FrameHeader.getType(header);
    int length = FrameHeader.getLength(header);
    if (input.readableBytes() < FrameHeader.BYTES + length) {
      return null;
    }
    // Lowering the writer index confines reads to this frame without allocating a slice.
    int writerIndex = input.writerIndex();
    input.skipBytes(FrameHeader.BYTES).writerIndex(input.readerIndex() + length);
    try {
      Frame frame = readFrame(type, input);
      if (input.isReadable()) {
        throw new WireFormatException(
            "frame of type %d has %d trailing bytes".formatted(type, input.readableBytes()));
      }
      return frame;
    } catch (IndexOutOfBoundsException _) {
      throw new WireFormatException(
          "frame of type %d is truncated at %d bytes".formatted(type, length));
    } finally {
      input.writerIndex(writerIndex);
    }
  }

  private Frame readFrame(int type, ByteBuf input) {
    return switch (type) {
      case FrameHeader.REQUEST -> readRequest(input);
      case FrameHeader.UNSAVED_RESPONSE, FrameHeader.SAVED_RESPONSE -> readResponse(type, input);
      case FrameHeader.INVALIDATE -> readInvalidation(input);
      case FrameHeader.SUSPEND -> new Frame.Suspend(GrantIdCodec.readGrantIds(input));
      case FrameHeader.RESUME -> new Frame.Resume(GrantIdCodec.readGrantIds(input));
      case FrameHeader.ACK -> readAck(input);
      case FrameHeader.RELEASE -> new Frame.Release(GrantIdCodec.readGrantIds(input));
      case FrameHeader.CLOCK_SAMPLE -> new Frame.ClockSample(input.readLong());
      case FrameHeader.LEASE -> readLease(input);
      case FrameHeader.PROBE ->
          new Frame.Probe(
              input.readLong(),
              readEnum(input, "status", STATUSES),
              readPayload(input),
              RevocationCodec.readRevocations(input, 1).getFirst());
      case FrameHeader.GUARD -> readGuard(input);
      case FrameHeader.KEEP -> new Frame.Keep(input.readLong());
      case FrameHeader.PING -> new Frame.Ping();
      case FrameHeader.PONG -> new Frame.Pong();
      case FrameHeader.HOLDER_PONG -> new Frame.HolderPong(input.readBoolean());
      case FrameHeader.ZONE -> new Frame.Zone(readString(input));
      case FrameHeader.SHARD_OUTAGE ->
          new Frame.ShardOutage(readBoundedVarint(input, "distance", Frame.ShardOutage.NONE));
      case FrameHeader.WITNESS ->
          new Frame.Witness(
              input.readLong(), readString(input), readString(input), input.readUnsignedShort());
      case FrameHeader.EXIT_QUERY -> new Frame.ExitQuery(input.readLong());
      case FrameHeader.EXIT_NOTICE -> new Frame.ExitNotice(input.readBoolean());
      case FrameHeader.SUSPENSION_DONE ->
          new Frame.SuspensionDone(input.readLong(), input.readLong());
      case FrameHeader.FENCE ->
          new Frame.Fence(input.readLong(), readBoundedVarint(input, "height", MAX_HEIGHT));
      case FrameHeader.FENCE_ACK ->
          new Frame.FenceAck(input.readLong(), readBoundedVarint(input, "height", MAX_HEIGHT));
      case FrameHeader.CANCEL -> new Frame.Cancel(input.readLong());
      case FrameHeader.GO_AWAY -> new Frame.GoAway();
      case FrameHeader.CONGESTION -> new Frame.Congestion(input.readLong(), input.readInt());
      case FrameHeader.END_LEASE -> new Frame.EndLease();
      case FrameHeader.IDENTIFY -> new Frame.Identify(input.readLong());
      case FrameHeader.RETIRE -> new Frame.Retire(GrantIdCodec.readGrantIds(input));
      case FrameHeader.RECLAIM -> readReclaim(input);
      case FrameHeader.RECLAIMED -> new Frame.Reclaimed(GrantIdCodec.readGrantIds(input));
      default -> throw new WireFormatException("frame type " + type + " is unknown");
    };
  }

  private Frame readRequest(ByteBuf input) {
    long requestId = readVarint(input);
    int kindAndRank = readBoundedVarint(input, "request kind", MAX_KIND_AND_RANK);
    int kindIndex = kindAndRank & ((1 << FrameHeader.REQUEST_KIND_BITS) - 1);
    RequestKind kind =
        REQUEST_KINDS[
            WirePrimitives.checkLimit("request kind", kindIndex, REQUEST_KINDS.length - 1)];
    long timeoutNs = readVarint(input);
    String endpoint = readEndpoint(input);
    String traceContext = input.readBoolean() ? readString(input) : null;
    CallKey key = new CallKey(endpoint, readPayload(input));
    Frame.ClockSample sample = input.readBoolean() ? new Frame.ClockSample(input.readLong()) : null;
    return new Frame.Request(
        requestId,
        kind,
        key,
        timeoutNs,
        traceContext,
        sample,
        kindAndRank >> FrameHeader.REQUEST_KIND_BITS);
  }

  private String readEndpoint(ByteBuf input) {
    int number = readBoundedVarint(input, "endpoint number", endpoints.size());
    if (number > 0) {
      return endpoints.get(number - 1);
    }
    // One instance across all links lets key comparisons succeed by identity.
    String endpoint = readString(input).intern();
    if (endpoints.size() < WireLimits.MAX_INTERNED_ENDPOINTS) {
      endpoints.add(endpoint);
    }
    return endpoint;
  }

  private static Frame readResponse(int type, ByteBuf input) {
    long requestId = readVarint(input);
    Status status = readEnum(input, "status", STATUSES);
    byte[] body = readPayload(input);
    if (type == FrameHeader.UNSAVED_RESPONSE) {
      return new Frame.UnsavedResponse(
          requestId,
          status,
          body,
          readEnum(input, "unsaved reason", UNSAVED_REASONS),
          readServiceTime(input));
    }
    long grantId = GrantIdCodec.readGrantId(input, 0);
    int height = readGrantHeight(input);
    Expiry expiry = input.readBoolean() ? new Expiry(input.readLong(), input.readLong()) : null;
    return new Frame.SavedResponse(
        requestId,
        status,
        body,
        grantId,
        height & MAX_HEIGHT,
        expiry,
        GrantIdCodec.readGrantIds(input),
        readBoundedVarint(input, "run count", Integer.MAX_VALUE),
        readServiceTime(input),
        height > MAX_HEIGHT);
  }

  private static Frame readGuard(ByteBuf input) {
    long grantId = input.readLong();
    int height = readGrantHeight(input);
    return new Frame.Guard(grantId, height & MAX_HEIGHT, height > MAX_HEIGHT);
  }

  private static int readGrantHeight(ByteBuf input) {
    return readBoundedVarint(input, "height", MAX_HEIGHT | FrameHeader.SUSPENDED_BIT);
  }

  private static long readServiceTime(ByteBuf input) {
    return input.isReadable() ? readVarint(input) : Frame.Response.UNKNOWN_SERVICE_TIME;
  }

  private static Frame readInvalidation(ByteBuf input) {
    long[] grantIds = GrantIdCodec.readGrantIds(input);
    return new Frame.Invalidate(grantIds, RevocationCodec.readRevocations(input, grantIds.length));
  }

  private static Frame readAck(ByteBuf input) {
    long[] grantIds = GrantIdCodec.readGrantIds(input);
    var resultCounts = new int[grantIds.length];
    Arrays.setAll(resultCounts, _ -> readBoundedVarint(input, "result count", Integer.MAX_VALUE));
    return new Frame.Ack(grantIds, resultCounts);
  }

  private static Frame readLease(ByteBuf input) {
    long leaseDurationNs = readVarint(input);
    int heightMask = input.readInt();
    int heightCount = Integer.bitCount(heightMask);
    long[] deadlinesNs = readDeltas(input, heightCount);
    return new Frame.Lease(
        leaseDurationNs,
        heightMask,
        deadlinesNs,
        readDeltas(input, heightCount),
        input.readBoolean() ? readPosition(input) : null,
        input.isReadable() ? readSecondaryDeadlines(input, deadlinesNs) : null);
  }

  private static long[] readSecondaryDeadlines(ByteBuf input, long[] deadlinesNs) {
    var timesNs = new long[deadlinesNs.length];
    Arrays.setAll(timesNs, index -> deadlinesNs[index] - decodeZigZag(readVarint(input)));
    return timesNs;
  }

  private static StorePosition readPosition(ByteBuf input) {
    return new StorePosition(input.readLong(), readVarint(input));
  }

  private Frame readReclaim(ByteBuf input) {
    StorePosition position = readPosition(input);
    List<CallKey> calls = new ArrayList<>();
    for (int count = readBoundedVarint(input, "call count", WireLimits.MAX_GRANT_IDS_PER_FRAME);
        count > 0;
        count--) {
      calls.add(new CallKey(readEndpoint(input), readPayload(input)));
    }
    return new Frame.Reclaim(position, calls);
  }

  private static long[] readDeltas(ByteBuf input, int count) {
    long[] values = new long[count];
    long value = 0;
    for (int i = 0; i < count; i++) {
      value += decodeZigZag(readVarint(input));
      values[i] = value;
    }
    return values;
  }
}
