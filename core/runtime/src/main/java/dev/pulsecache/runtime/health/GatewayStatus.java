package dev.pulsecache.runtime.health;

import dev.pulsecache.protocol.CallKey;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one instance of an entry service tells another. See docs/internals/wire-format.md.
 *
 * @param isEstablished whether it has been ready for long enough to warm others
 */
record GatewayStatus(
    String instanceId, StoreReach reach, boolean isEstablished, ReadSampler.Sample sample) {
  static final String ENDPOINT = "$gateway.status";

  private static final List<StoreReach> REACHES_BY_CODE =
      List.of(StoreReach.FAST, StoreReach.MODERATE, StoreReach.SLOW, StoreReach.UNREACHABLE);

  /** Returns the call that asks for the status, with at most {@code readCount} recent reads. */
  static CallKey createQuery(int readCount) {
    return new CallKey(ENDPOINT, ByteBuffer.allocate(Integer.BYTES).putInt(readCount).array());
  }

  static int decodeReadCount(CallKey query) {
    byte[] argument = query.getArgument();
    return argument.length < Integer.BYTES ? 0 : ByteBuffer.wrap(argument).getInt();
  }

  byte[] encode() {
    var bytes = new ByteArrayOutputStream();
    try (var output = new DataOutputStream(bytes)) {
      output.writeUTF(instanceId);
      output.writeByte(REACHES_BY_CODE.indexOf(reach));
      output.writeBoolean(isEstablished);
      output.writeLong(sample.timeNs());
      output.writeLong(sample.readCount());
      output.writeLong(sample.missCount());
      output.writeLong(sample.lateMissCount());
      output.writeLong(sample.unansweredCount());
      output.writeShort(sample.reads().size());
      for (CallKey read : sample.reads()) {
        output.writeUTF(read.getEndpoint());
        output.writeShort(read.getArgument().length);
        output.write(read.getArgument());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Returns null if {@code body} is malformed. Ignores further fields of a later release. */
  static @Nullable GatewayStatus decode(byte[] body) {
    try (var input = new DataInputStream(new ByteArrayInputStream(body))) {
      String instanceId = input.readUTF();
      int reachCode = Math.min(input.readUnsignedByte(), REACHES_BY_CODE.size() - 1);
      boolean isEstablished = input.readBoolean();
      var sample =
          new ReadSampler.Sample(
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readLong(),
              decodeReads(input));
      return new GatewayStatus(instanceId, REACHES_BY_CODE.get(reachCode), isEstablished, sample);
    } catch (IOException e) {
      return null;
    }
  }

  private static List<CallKey> decodeReads(DataInputStream input) throws IOException {
    List<CallKey> reads = new ArrayList<>();
    for (int remainingCount = input.readUnsignedShort(); remainingCount > 0; remainingCount--) {
      String endpoint = input.readUTF();
      byte[] argument = new byte[input.readUnsignedShort()];
      input.readFully(argument);
      reads.add(new CallKey(endpoint, argument));
    }
    return reads;
  }
}
