package dev.pulsecache.transport;

import static dev.pulsecache.transport.WirePrimitives.readBoundedVarint;
import static dev.pulsecache.transport.WirePrimitives.readEnum;
import static dev.pulsecache.transport.WirePrimitives.writePayload;
import static dev.pulsecache.transport.WirePrimitives.writeVarint;

import dev.pulsecache.protocol.FillCause;
import dev.pulsecache.protocol.Revocation;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;

/** Run-length encodes the revocations that end an {@code INVALIDATE} or {@code PROBE} frame. */
final class RevocationCodec {
  private static final FillCause[] CAUSES = FillCause.values();

  private RevocationCodec() {}

  @SuppressWarnings("EnumOrdinal") // Ordinals are wire codes; FrameCodecTest pins them.
  static void writeRevocations(ByteBuf output, List<Revocation> revocations) {
    int runLength = 0;
    for (int index = 0; index < revocations.size(); index++) {
      Revocation revocation = revocations.get(index);
      runLength++;
      if (index + 1 == revocations.size() || !revocation.equals(revocations.get(index + 1))) {
        writeVarint(output, runLength);
        writeVarint(output, revocation.cause().ordinal());
        writePayload(output, revocation.key());
        runLength = 0;
      }
    }
  }

  static List<Revocation> readRevocations(ByteBuf input, int count) {
    var revocations = new Revocation[count];
    int index = 0;
    while (index < count) {
      int endIndex = index + readBoundedVarint(input, "run length", count - index);
      FillCause cause = readEnum(input, "revocation cause", CAUSES);
      byte[] key = WirePrimitives.readBytes(input, "key length", Revocation.MAX_KEY_BYTES);
      Arrays.fill(revocations, index, endIndex, new Revocation(cause, key));
      index = endIndex;
    }
    return Arrays.asList(revocations);
  }
}
