package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.Status;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R9: a holder does not blame its grantors for its own stall. */
class StalledHolderTest {
  private static final CallKey VIEW = createKey("view");

  private final TestChain chain = new TestChain(LeaseSettings.DEFAULT, TestChain.LARGE);
  private final ScriptedLink callee = new ScriptedLink(chain.service);

  @BeforeEach
  void saveView() {
    callee.receiveLeaseOfDuration(1100, 1100, 1100);
    ReadSet readSet = chain.service.newReadSet();
    readSet.add(callee.installEntry("price", 1, 1, "120"));
    chain.service.save(VIEW, Status.OK, new byte[1], readSet);
    chain.advanceMs(20);
  }

  @Test
  void nothingIsSuspendedWhileTheLeasesReturn() {
    chain.clock.nowNs += 2_000_000_000L;

    chain.advanceMs(300);
    assertThat(chain.service.findResult(VIEW)).isNull();
    callee.receiveLeaseOfDuration(1100, 1100, 1100);
    chain.advanceMs(20);

    assertThat(chain.service.findResult(VIEW)).isNotNull();
    assertThat(chain.service.getStats().linkTimeoutCount()).isZero();
  }

  @Test
  void repeatedStallsDoNotHideAFailedLink() {
    for (int stall = 0; stall < 5; stall++) {
      chain.clock.nowNs += 300_000_000;
      chain.advanceMs(20);
    }

    assertThat(chain.service.getStats().suspendedResultCount()).isOne();
  }
}
