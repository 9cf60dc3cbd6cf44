package dev.pulsecache.protocol.manager;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final byte[] BODY = new byte[100];

  private static List<String> selectRows(int report, int rowCount) {
    return IntStream.range(0, rowCount).mapToObj(i -> "row" + (report * 7 + i) % 500).toList();
  }

  @Test
  void edgeCostsAtMost24BytesWithAllBookkeeping() {
    var chain = new TestChain(new MemoryLimits(1 << 24, 1 << 24));
    chain.service.setGuardThreshold(Integer.MAX_VALUE);
    for (int report = 0; report < 3000; report++) {
      chain.call("report" + report, selectRows(report, 200), BODY);
    }
    ManagerStats stats = chain.service.getStats();
    assertThat(stats.edgeCount()).isEqualTo(600_000);
    assertThat(stats.dependencyBytes()).isLessThanOrEqualTo(24L * stats.edgeCount());
  }

  @Test
  void largeBodiesCountWithTheirHeapRegions() {
    int bodyLength = (16 << 20) + 1;
    var limits = new MemoryLimits(5L * bodyLength + 1000, 1 << 20);
    var chain = new TestChain(limits);
    var body = new byte[bodyLength];

    for (int report = 0; report < 10; report++) {
      chain.call("report" + report, List.of(), body);
    }

    assertThat(chain.service.getStats().resultBytes())
        .isBetween(2L * bodyLength, limits.resultBytes())
        .matches(byteCount -> byteCount % (1 << 20) == 0);
    TableInvariants.checkTables(chain.service);
  }

  @Test
  void freedEdgesMakeRoomForOtherRecords() {
    var limits = new MemoryLimits(1 << 24, 1 << 23);
    var chain = new TestChain(limits);
    chain.service.setGuardThreshold(Integer.MAX_VALUE);
    for (int report = 0; report < 2500; report++) {
      chain.call("report" + report, selectRows(report, 200), BODY);
    }
    assertThat(chain.service.getStats().edgeCount()).isGreaterThan(300_000);

    for (int report = 0; report < 3000; report++) {
      chain.call("a".repeat(8000) + report, List.of(), BODY);
      MemoryBudget budget = chain.service.budget;
      assertThat(budget.dependencyBytes + budget.getFreeSlotBytes())
          .isLessThanOrEqualTo(limits.dependencyBytes() / 4 * 5);
    }

    assertThat(chain.service.getStats().resultCount()).isGreaterThan(800);
    TableInvariants.checkTables(chain.service);
  }

  @Test
  void scanStaysWithinBudgetAndKeepsPopularResults() {
    var limits = new MemoryLimits(1 << 24, 1 << 20);
    var chain = new TestChain(limits);
    int popularMissCount = 0;
    for (int report = 100; report < 20_000; report++) {
      assertThat(chain.call("report" + report, selectRows(report, 20), BODY))
          .isInstanceOf(CachedResponse.class);
      int popular = report % 50;
      if (report > 10_000 && !chain.isCachedAtGateway("report" + popular)) {
        popularMissCount++;
      }
      chain.call("report" + popular, selectRows(popular, 20), BODY);
      assertThat(chain.service.getStats().dependencyBytes())
          .isLessThanOrEqualTo(limits.dependencyBytes());
    }
    assertThat(chain.service.getStats().evictionCount()).isGreaterThan(15_000);
    assertThat(popularMissCount).isZero();
  }

  @Test
  void firstOverflowKeepsEarliestResultsThatHitOnlyAtHolders() {
    var chain = new TestChain(new MemoryLimits(1 << 24, 1 << 20));
    for (int report = 0; report < 5_000; report++) {
      chain.call("report" + report, selectRows(report, 20), new byte[0]);
    }
    assertThat(chain.service.getStats().evictionCount()).isPositive();
    assertThat(chain.isCachedAtGateway("report0")).isTrue();
  }

  @Test
  void scanOfNewRowsKeepsResultsThatHitOnlyAtHolders() {
    var chain = new TestChain(new MemoryLimits(1 << 24, 1 << 20));
    for (int report = 0; report < 20_000; report++) {
      chain.call("report" + report, List.of("price" + report, "stock" + report), BODY);
      assertThat(chain.isCachedAtGateway("report0")).as("after report %d", report).isTrue();
    }
    assertThat(chain.service.getStats().evictionCount()).isGreaterThan(50_000);
  }

  @Test
  void callLargerThanBudgetSucceedsUnsaved() {
    var chain = new TestChain(new MemoryLimits(1 << 20, 20_000));
    Outcome outcome = chain.call("report", selectRows(0, 400), BODY);
    assertThat(outcome)
        .isEqualTo(new Outcome.Unsaved(Status.OK, BODY, UnsavedReason.OUT_OF_BUDGET));
  }

  @Test
  void resultWithoutBodyIsStillRevoked() {
    var chain = new TestChain(new MemoryLimits(250, 1 << 20));
    for (int report = 0; report < 10; report++) {
      chain.call("report" + report, List.of("row"), BODY);
    }
    assertThat(chain.service.getStats().resultBytes()).isLessThanOrEqualTo(250);
    assertThat(chain.service.findResult(TestChain.createKey("report0"))).isNull();
    assertThat(chain.isCachedAtGateway("report0")).isTrue();

    var isReady = chain.beginWrite("row");
    chain.runUntilIdle();

    assertThat(isReady).isTrue();
    assertThat(chain.isCachedAtGateway("report0")).isFalse();
  }

  @Test
  void invalidationReclaimsAllMemory() {
    var chain = new TestChain(TestChain.LARGE);
    chain.service.setGuardThreshold(Integer.MAX_VALUE);
    long emptyBytes = chain.service.getStats().dependencyBytes();
    for (int report = 0; report < 10_000; report++) {
      chain.call("report" + report, List.of("row"), BODY);
    }
    chain.beginWrite("row");
    chain.runUntilIdle();
    for (Manager manager : List.of(chain.origin, chain.service, chain.gateway)) {
      assertThat(manager.getStats().dependencyBytes()).isEqualTo(emptyBytes);
      assertThat(manager.getStats().resultBytes()).isZero();
    }
  }
}
