package dev.pulsecache.protocol.manager;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.origin.KeyRange;
import dev.pulsecache.protocol.origin.RangeRead;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ScanBarrierTest {
  private final TestChain chain = new TestChain(TestChain.LARGE);

  private record EmptyScan(KeyRange range) implements RangeRead {
    @Override
    public byte[] readBody() {
      return new byte[0];
    }

    @Override
    public KeyRange getRequestedRange() {
      return range;
    }

    @Override
    public KeyRange getReadRange() {
      return range;
    }
  }

  @Test
  void scanWaitsForAnyNumberOfProposals() {
    chain.readRow("registers the link");
    List<WriteBarrier> barriers =
        createKeys(100_000).stream()
            .map(key -> chain.origin.beginWrite(List.of(key), () -> {}))
            .toList();
    chain.runUntilIdle();
    barriers.forEach(WriteBarrier::markProposed);

    startScan(KeyRange.ALL);
    barriers.subList(0, barriers.size() - 1).forEach(WriteBarrier::release);
    assertThat(chain.serviceToOrigin.toHolder.frames).isEmpty();
    barriers.getLast().release();

    assertThat(chain.serviceToOrigin.toHolder.frames)
        .singleElement()
        .isInstanceOf(Frame.Response.class);
  }

  @Test
  void batchWaitsOnceForEachRangeThatCoversItsKeys() {
    chain.readRow("registers the link");
    List<byte[]> keys = createKeys(1000);
    keys.forEach(key -> startScan(KeyRange.ALL.startAt(key)));
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    chain.origin.beginWrite(keys.reversed(), () -> {});
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    chain.runUntilIdle();

    assertThat(chain.origin.getNotifiedGrantCount()).isEqualTo(keys.size());
    // There are 500,500 pairs of a key and a range that covers it.
    assertThat(allocatedBytes).isLessThan(8 << 20);
  }

  private void startScan(KeyRange range) {
    chain.origin.readRange(
        chain.serviceToOrigin.upstream,
        TestChain.createRequest(range.toResultKey()),
        new EmptyScan(range));
  }

  private static List<byte[]> createKeys(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "k%06d".formatted(index).getBytes(UTF_8))
        .toList();
  }
}
