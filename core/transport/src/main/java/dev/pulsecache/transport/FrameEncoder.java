package dev.pulsecache.transport;

import static dev.pulsecache.transport.WirePrimitives.encodeZigZag;
import static dev.pulsecache.transport.WirePrimitives.writePayload;
import static dev.pulsecache.transport.WirePrimitives.writeString;
import static dev.pulsecache.transport.WirePrimitives.writeVarint;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.StorePosition;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes the frames of one direction of one link. The inverse of {@link FrameDecoder}. */
@SuppressWarnings("EnumOrdinal") // Ordinals are wire codes; FrameCodecTest pins them.
final class FrameEncoder {
  /** Writes what follows a range of a batch's ids in their frame. */
  private interface TrailerWriter {
    void writeTrailer(int startIndex, int endIndex);
  }

  private final Map<String, Integer> endpointNumbers = new HashMap<>();

  /** Appends {@code frame}. After an exception, neither the encoder nor the output is usable. */
  void encode(Frame frame, ByteBuf output) {
    switch (frame) {
      case Frame.Request request -> writeRequest(output, request);
      case Frame.SavedResponse response -> writeSavedResponse(output, response);
      case Frame.UnsavedResponse response -> writeUnsavedResponse(output, response);
      case Frame.Invalidate(long[] grantIds, List<Revocation> revocations) ->
          writeBatch(
              output,
              FrameHeader.INVALIDATE,
              grantIds,
              (startIndex, endIndex) ->
                  RevocationCodec.writeRevocations(
                      output, revocations.subList(startIndex, endIndex)));
      case Frame.Suspend(long[] grantIds) ->
          writeBatch(output, FrameHeader.SUSPEND, grantIds, null);
      case Frame.Resume(long[] grantIds) -> writeBatch(output, FrameHeader.RESUME, grantIds, null);
      case Frame.Ack(long[] grantIds, int[] resultCounts) ->
          writeBatch(
              output,
              FrameHeader.ACK,
              grantIds,
              (startIndex, endIndex) -> {
                for (int index = startIndex; index < endIndex; index++) {
                  writeVarint(output, resultCounts[index]);
                }
              });
      case Frame.Release(long[] grantIds) ->
          writeBatch(output, FrameHeader.RELEASE, grantIds, null);
      case Frame.ClockSample(long timestampNs) ->
          output
              .writeInt(FrameHeader.encode(FrameHeader.CLOCK_SAMPLE, Long.BYTES))
              .writeLong(timestampNs);
      case Frame.Lease lease -> writeLease(output, lease);
      case Frame.Guard(long grantId, int height, boolean isSuspended) ->
          output
              .writeInt(FrameHeader.encode(FrameHeader.GUARD, Long.BYTES + 1))
              .writeLong(grantId)
              .writeByte(encodeHeight(height, isSuspended));
      case Frame.Probe probe -> writeProbe(output, probe);
      case Frame.Keep(long grantId) ->
          output.writeInt(FrameHeader.encode(FrameHeader.KEEP, Long.BYTES)).writeLong(grantId);
      case Frame.Identify(long linkId) ->
          output.writeInt(FrameHeader.encode(FrameHeader.IDENTIFY, Long.BYTES)).writeLong(linkId);
      case Frame.Retire(long[] linkIds) -> writeBatch(output, FrameHeader.RETIRE, linkIds, null);
      case Frame.Reclaim reclaim -> writeReclaim(output, reclaim);
      case Frame.EndLease _ -> output.writeInt(FrameHeader.encode(FrameHeader.END_LEASE, 0));
      case Frame.Reclaimed(long[] grantIds) ->
          writeBatch(output, FrameHeader.RECLAIMED, grantIds, null);
      case Frame.Ping _ -> output.writeInt(FrameHeader.encode(FrameHeader.PING, 0));
      case Frame.Pong _ -> output.writeInt(FrameHeader.encode(FrameHeader.PONG, 0));
      case Frame.HolderPong(boolean hasCallers) ->
          output.writeInt(FrameHeader.encode(FrameHeader.HOLDER_PONG, 1)).writeBoolean(hasCallers);
      case Frame.Zone(String name) -> {
        int headerIndex = startFrame(output);
        writeString(output, name);
        finishFrame(output, headerIndex, FrameHeader.ZONE);
      }
      case Frame.ShardOutage(int distance) ->
          output.writeInt(FrameHeader.encode(FrameHeader.SHARD_OUTAGE, 1)).writeByte(distance);
      case Frame.Witness witness -> writeWitness(output, witness);
      case Frame.ExitQuery(long processId) ->
          output
              .writeInt(FrameHeader.encode(FrameHeader.EXIT_QUERY, Long.BYTES))
              .writeLong(processId);
      case Frame.ExitNotice(boolean isReleased) ->
          output.writeInt(FrameHeader.encode(FrameHeader.EXIT_NOTICE, 1)).writeBoolean(isReleased);
      case Frame.SuspensionDone(long processId, long linkId) ->
          output
              .writeInt(FrameHeader.encode(FrameHeader.SUSPENSION_DONE, 2 * Long.BYTES))
              .writeLong(processId)
              .writeLong(linkId);
      case Frame.Fence(long fenceId, int height) ->
          output
              .writeInt(FrameHeader.encode(FrameHeader.FENCE, Long.BYTES + 1))
              .writeLong(fenceId)
              .writeByte(height);
      case Frame.FenceAck(long fenceId, int height) ->
          output
              .writeInt(FrameHeader.encode(FrameHeader.FENCE_ACK, Long.BYTES + 1))
              .writeLong(fenceId)
              .writeByte(height);
      case Frame.Cancel(long requestId) ->
          output.writeInt(FrameHeader.encode(FrameHeader.CANCEL, Long.BYTES)).writeLong(requestId);
      case Frame.GoAway _ -> output.writeInt(FrameHeader.encode(FrameHeader.GO_AWAY, 0));
      case Frame.Congestion(long requestId, int sourceId) ->
          output
              .writeInt(FrameHeader.encode(FrameHeader.CONGESTION, Long.BYTES + Integer.BYTES))
              .writeLong(requestId)
              .writeInt(sourceId);
    }
  }

  private void writeRequest(ByteBuf output, Frame.Request request) {
    int headerIndex = startFrame(output);
    writeVarint(output, request.requestId());
    writeVarint(
        output,
        request.kind().ordinal() | (request.criticalityRank() << FrameHeader.REQUEST_KIND_BITS));
    writeVarint(output, request.timeoutNs());
    writeEndpoint(output, request.key().getEndpoint());
    String traceContext = request.traceContext();
    output.writeBoolean(traceContext != null);
    if (traceContext != null) {
      writeString(output, traceContext);
    }
    writePayload(output, request.key().getArgument());
    Frame.ClockSample sample = request.clockSample();
    output.writeBoolean(sample != null);
    if (sample != null) {
      output.writeLong(sample.timestampNs());
    }
    finishFrame(output, headerIndex, FrameHeader.REQUEST);
  }

  private void writeEndpoint(ByteBuf output, String endpoint) {
    int number = endpointNumbers.getOrDefault(endpoint, 0);
    writeVarint(output, number);
    if (number == 0) {
      writeString(output, endpoint);
      if (endpointNumbers.size() < WireLimits.MAX_INTERNED_ENDPOINTS) {
        endpointNumbers.put(endpoint, endpointNumbers.size() + 1);
      }
    }
  }

  private static void writeUnsavedResponse(ByteBuf output, Frame.UnsavedResponse response) {
    int headerIndex = startFrame(output);
    writeResponseFields(output, response);
    writeVarint(output, response.reason().ordinal());
    writeServiceTime(output, response);
    finishFrame(output, headerIndex, FrameHeader.UNSAVED_RESPONSE);
  }

  private static void writeSavedResponse(ByteBuf output, Frame.SavedResponse response) {
    int headerIndex = startFrame(output);
    writeResponseFields(output, response);
    GrantIdCodec.writeGrantId(output, response.grantId(), 0);
    writeVarint(output, encodeHeight(response.height(), response.isSuspended()));
    Expiry expiry = response.expiry();
    output.writeBoolean(expiry != null);
    if (expiry != null) {
      output.writeLong(expiry.epochMs()).writeLong(expiry.monotonicNs());
    }
    GrantIdCodec.writeGrantIds(output, response.guardIds(), 0, response.guardIds().length);
    writeVarint(output, response.runCount());
    writeServiceTime(output, response);
    finishFrame(output, headerIndex, FrameHeader.SAVED_RESPONSE);
  }

  private static int encodeHeight(int height, boolean isSuspended) {
    return isSuspended ? height | FrameHeader.SUSPENDED_BIT : height;
  }

  private static void writeServiceTime(ByteBuf output, Frame.Response response) {
    if (response.serviceTimeNs() != Frame.Response.UNKNOWN_SERVICE_TIME) {
      writeVarint(output, response.serviceTimeNs());
    }
  }

  private static void writeResponseFields(ByteBuf output, Frame.Response response) {
    writeVarint(output, response.requestId());
    writeVarint(output, response.status().ordinal());
    writePayload(output, response.body());
  }

  private static void writeBatch(
      ByteBuf output, int type, long[] grantIds, @Nullable TrailerWriter trailerWriter) {
    int startIndex = 0;
    do {
      int endIndex = Math.min(grantIds.length, startIndex + WireLimits.MAX_GRANT_IDS_PER_FRAME);
      int headerIndex = startFrame(output);
      GrantIdCodec.writeGrantIds(output, grantIds, startIndex, endIndex);
      if (trailerWriter != null) {
        trailerWriter.writeTrailer(startIndex, endIndex);
      }
      finishFrame(output, headerIndex, type);
      startIndex = endIndex;
    } while (startIndex < grantIds.length);
  }

  private static void writeProbe(ByteBuf output, Frame.Probe probe) {
    int headerIndex = startFrame(output);
    output.writeLong(probe.grantId());
    writeVarint(output, probe.status().ordinal());
    writePayload(output, probe.body());
    RevocationCodec.writeRevocations(output, List.of(probe.revocation()));
    finishFrame(output, headerIndex, FrameHeader.PROBE);
  }

  private static void writeLease(ByteBuf output, Frame.Lease lease) {
    int headerIndex = startFrame(output);
    writeVarint(output, lease.leaseDurationNs());
    output.writeInt(lease.heightMask());
    writeDeltas(output, lease.deadlinesNs());
    writeDeltas(output, lease.rounds());
    StorePosition position = lease.position();
    output.writeBoolean(position != null);
    if (position != null) {
      writePosition(output, position);
    }
    long[] secondaryDeadlinesNs = lease.secondaryDeadlinesNs();
    for (int index = 0;
        secondaryDeadlinesNs != null && index < secondaryDeadlinesNs.length;
        index++) {
      writeVarint(output, encodeZigZag(lease.deadlinesNs()[index] - secondaryDeadlinesNs[index]));
    }
    finishFrame(output, headerIndex, FrameHeader.LEASE);
  }

  private static void writeWitness(ByteBuf output, Frame.Witness witness) {
    int headerIndex = startFrame(output);
    output.writeLong(witness.processId());
    writeString(output, witness.instanceId());
    writeString(output, witness.host());
    output.writeShort(witness.port());
    finishFrame(output, headerIndex, FrameHeader.WITNESS);
  }

  private static void writePosition(ByteBuf output, StorePosition position) {
    writeVarint(output.writeLong(position.termId()), position.changeCount());
  }

  private void writeReclaim(ByteBuf output, Frame.Reclaim reclaim) {
    int headerIndex = startFrame(output);
    writePosition(output, reclaim.position());
    writeVarint(output, reclaim.calls().size());
    for (CallKey call : reclaim.calls()) {
      writeEndpoint(output, call.getEndpoint());
      writePayload(output, call.getArgument());
    }
    finishFrame(output, headerIndex, FrameHeader.RECLAIM);
  }

  private static void writeDeltas(ByteBuf output, long[] values) {
    long previous = 0;
    for (long value : values) {
      writeVarint(output, encodeZigZag(value - previous));
      previous = value;
    }
  }

  private static int startFrame(ByteBuf output) {
    int headerIndex = output.writerIndex();
    output.writeInt(0);
    return headerIndex;
  }

  private static void finishFrame(ByteBuf output, int headerIndex, int type) {
    int length = output.writerIndex() - headerIndex - FrameHeader.BYTES;
    output.setInt(headerIndex, FrameHeader.encode(type, length));
  }
}
