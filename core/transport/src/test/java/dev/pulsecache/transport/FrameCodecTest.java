package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.FillCause;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import dev.pulsecache.protocol.UnsavedReason;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class FrameCodecTest {
  private static final long[] EXTREME_VALUES = {
    Long.MIN_VALUE, Long.MAX_VALUE, -1, 0, 0x7FFF_FFFF, 1L << 31
  };
  private static final CallKey KEY = new CallKey("cart.größe", new byte[] {1, 2});
  private static final Revocation WRITE = new Revocation(FillCause.WRITTEN, new byte[] {7, 0});
  private static final List<Frame> FRAMES =
      List.of(
          new Frame.Request(1, RequestKind.READ, KEY, 5_000_000_000L, null),
          new Frame.Request(
              Long.MAX_VALUE, RequestKind.WRITE, KEY, -1, "00-trace", new Frame.ClockSample(-7), 2),
          new Frame.EndLease(),
          new Frame.HolderPong(true),
          new Frame.Suspend(new long[] {7, 8, 1L << 32}),
          new Frame.Resume(new long[] {8, 7}),
          new Frame.UnsavedResponse(3, Status.OUTCOME_UNKNOWN, new byte[0], UnsavedReason.DISABLED),
          new Frame.SavedResponse(
              4, Status.OK, new byte[300], (7L << 32) | 9, 16, null, new long[0], 1),
          new Frame.SavedResponse(
              5, Status.NOT_FOUND, new byte[] {8}, 0, 0, new Expiry(1, -2), new long[] {3}, 1),
          new Frame.UnsavedResponse(6, Status.OK, new byte[0], UnsavedReason.DISABLED, 0),
          new Frame.SavedResponse(7, Status.OK, new byte[0], 1, 0, null, new long[0], 1, 1L << 33),
          new Frame.Guard(3, 2),
          new Frame.Guard(3, 16, true),
          new Frame.SavedResponse(8, Status.OK, new byte[0], 1, 16, null, new long[0], 1, 5, true),
          new Frame.Lease(
              1, 7, new long[] {9, 8, 7}, new long[3], null, new long[] {9, 2, Long.MIN_VALUE}),
          new Frame.Invalidate(EXTREME_VALUES),
          new Frame.Invalidate(new long[] {1, 2, 3}, List.of(WRITE, WRITE, Revocation.UNKNOWN)),
          new Frame.Probe(5, Status.OK, new byte[0], WRITE),
          new Frame.Ack(new long[0]),
          new Frame.Ack(new long[] {3, 4}, new int[] {0, Integer.MAX_VALUE}),
          new Frame.Release(new long[] {9, 3, (1L << 32) | 3}),
          new Frame.Probe(6, Status.OK, new byte[] {9}),
          new Frame.Keep(6),
          new Frame.Identify(-8),
          new Frame.Retire(EXTREME_VALUES),
          new Frame.Reclaim(new StorePosition(-1, 9), List.of(KEY, KEY)),
          new Frame.Reclaimed(new long[] {4, Frame.Reclaimed.REFUSED, Frame.Reclaimed.RESEND}),
          new Frame.Lease(1, 1, new long[] {2}, new long[] {3}, null),
          new Frame.Ping(),
          new Frame.Pong(),
          new Frame.GoAway(),
          new Frame.Witness(-5, "stock-1", "host.example", 65_535),
          new Frame.ExitQuery(-5),
          new Frame.ExitNotice(true),
          new Frame.SuspensionDone(-5, -8),
          new Frame.Fence(3, 16),
          new Frame.FenceAck(3, 16),
          new Frame.Zone("zone-1"),
          new Frame.ShardOutage(Frame.ShardOutage.NONE),
          new Frame.Congestion(7, -3),
          new Frame.Cancel(7),
          new Frame.ClockSample(-42),
          new Frame.Lease(
              2_000_000_000L,
              0x8001_000F,
              EXTREME_VALUES,
              new long[] {5, 5, 4, 5, 6, 0},
              new StorePosition(1L << 40, 7)));

  @Test
  void decodesEveryFrameFromSingleBytes() {
    var decoder = new FrameDecoder();
    ByteBuf input = Unpooled.buffer();
    List<Frame> decoded = new ArrayList<>();
    for (byte next : encodeFrames(FRAMES)) {
      Stream.ofNullable(decoder.decode(input.writeByte(next))).forEach(decoded::add);
    }
    assertThat(decoded).usingRecursiveComparison().isEqualTo(FRAMES);
    assertThat(decoded)
        .map(Frame::getClass)
        .isEqualTo(FRAMES.stream().map(Frame::getClass).toList());
  }

  @Test
  void internsEndpointsUpToTheLimitAndSendsTheRestInFull() {
    int endpointCount = WireLimits.MAX_INTERNED_ENDPOINTS + 10;
    List<Frame> requests =
        IntStream.range(0, 2 * endpointCount)
            .mapToObj(i -> new CallKey("service.method" + i % endpointCount, new byte[0]))
            .<Frame>map(key -> new Frame.Request(1, RequestKind.READ, key, 1, null))
            .toList();
    assertThat(decodeFrames(encodeFrames(requests))).isEqualTo(requests);
    Frame first = requests.getFirst();
    assertThat(encodeFrames(List.of(first, first)))
        .hasSize(encodeFrames(List.of(first)).length + 11);
  }

  @Test
  void splitsLargeBatchAtAboutOneBytePerId() {
    long[] grantIds = LongStream.range(0, 600_000).map(index -> (3L << 32) | index).toArray();
    byte[] encoded = encodeFrames(List.of(new Frame.Invalidate(grantIds)));
    assertThat(encoded.length).isLessThan(601_000);
    long[] decodedIds =
        decodeFrames(encoded).stream()
            .flatMapToLong(frame -> Arrays.stream(((Frame.Invalidate) frame).grantIds()))
            .toArray();
    assertThat(decodedIds).isEqualTo(grantIds);
  }

  /** Reordering these constants changes the wire format and needs a new wire version. */
  @Test
  void enumOrdinalsMatchTheSpecification() {
    assertThat(Arrays.toString(FillCause.values()))
        .startsWith(
            "[UNKNOWN, NEW, WRITTEN, EXPIRED, EVICTED, DEPENDENCY_EVICTED, SHADOW, CLEARED, LINK_LOST");
    assertThat(Arrays.toString(RequestKind.values()))
        .startsWith("[READ, READ_UNSAVED, READ_UNCACHED, WRITE");
    assertThat(Arrays.toString(Status.values()))
        .startsWith(
            "[OK, NOT_FOUND, INVALID_REQUEST, UNKNOWN_ENDPOINT, REJECTED, FAILED, OVERLOADED,"
                + " UNAVAILABLE, NOT_LEADER, OUTCOME_UNKNOWN, SESSION_EXPIRED");
    assertThat(Arrays.toString(UnsavedReason.values()))
        .startsWith(
            "[NOT_REQUESTED, NONDETERMINISTIC, UNTRACKED_INPUT, ERROR, INVALIDATED,"
                + " WRITE_IN_PROGRESS, LEASE_BEHIND, TOO_HIGH, OUT_OF_BUDGET, DISABLED");
  }

  @ParameterizedTest
  @CsvSource({
    "63000000, frame type 99 is unknown",
    "01ffffff, frame length is 16777215",
    "07000001 00 07000008 0000000000000000, truncated",
    "07000009 000000000000000000, 1 trailing bytes",
    "04000003 ffff03, grant id count is 65535",
    "04000002 01 02, truncated",
    "0400000b ffffffffffffffffffffff, varint is longer",
    "02000005 01 00 ffff7f, payload length is 2097151",
    "02000002 01 7f, status is 127",
    "01000004 01 00 01 05, endpoint number is 5",
    "03000006 01 00 00 00 40 00, height is 64"
  })
  void rejectsMalformedFrame(String hexBytes, String expectedMessage) {
    byte[] input = HexFormat.of().parseHex(hexBytes.replace(" ", ""));
    assertThatThrownBy(() -> decodeFrames(input))
        .isInstanceOf(WireFormatException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"3, 3, 3", "2, 3, 3", "4, 4, 4", "4, 9, 5", "6, 9,", "1, 2,"})
  void acceptsPeerThatSharesAWireVersion(int minVersion, int maxVersion, Integer expectedVersion) {
    ByteBuf handshake = Unpooled.buffer();
    new Handshake("shop", "cart-0").encode(ClusterVersion.OLDEST, handshake);
    handshake.setByte(4, minVersion).setByte(5, maxVersion);
    if (expectedVersion != null) {
      assertThat(Handshake.decode(handshake))
          .isEqualTo(
              new Handshake("shop", "cart-0", "", 0, expectedVersion, 0, List.of(), null, 0));
    } else {
      assertThatThrownBy(() -> Handshake.decode(handshake))
          .hasMessageContaining("wire versions %d to %d".formatted(minVersion, maxVersion));
    }
  }

  /** Any input is either rejected with {@link WireFormatException} or survives a round trip. */
  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "2m")
  void fuzzLinkInput(byte[] input) {
    List<Frame> frames;
    try {
      ByteBuf buffer = Unpooled.wrappedBuffer(input == null ? new byte[0] : input);
      if (Handshake.decode(buffer) == null) {
        return;
      }
      frames = decodeFrames(ByteBufUtil.getBytes(buffer));
    } catch (WireFormatException _) {
      return;
    }
    byte[] canonicalBytes = encodeFrames(frames);
    assertThat(encodeFrames(decodeFrames(canonicalBytes))).isEqualTo(canonicalBytes);
  }

  static Stream<byte[]> createSeeds() {
    ByteBuf handshake = Unpooled.buffer();
    new Handshake("shop", "cart-0").encode(ClusterVersion.OLDEST, handshake);
    return FRAMES.stream()
        .map(
            frame ->
                ByteBufUtil.getBytes(
                    handshake.copy().writeBytes(encodeFrames(List.of(frame, frame)))));
  }

  private static byte[] encodeFrames(List<Frame> frames) {
    var encoder = new FrameEncoder();
    ByteBuf output = Unpooled.buffer();
    frames.forEach(frame -> encoder.encode(frame, output));
    return ByteBufUtil.getBytes(output);
  }

  private static List<Frame> decodeFrames(byte[] bytes) {
    var decoder = new FrameDecoder();
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    return Stream.generate(() -> decoder.decode(input)).takeWhile(frame -> frame != null).toList();
  }
}
