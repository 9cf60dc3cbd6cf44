package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R25: the steps for which a lease waits do not grow with the number of edges. */
class ManyEdgesTest {
  private static final int ITEM_COUNT = 400;
  private static final int REPORT_COUNT = 400;

  /** A sixteenth of the reports' edges. */
  private static final int MAX_STEP_COUNT = ITEM_COUNT * REPORT_COUNT / 16;

  private static final long[] ITEM_IDS = LongStream.range(0, ITEM_COUNT).toArray();
  private static final long BANNER_ID = ITEM_COUNT;
  private static final CallKey BANNER_PAGE = createKey("banner page");

  private final ManualClock clock = new ManualClock();
  private final CacheManager manager =
      new CacheManager(clock, TestChain.SETTINGS, TestChain.LARGE, 0);
  private final ScriptedLink callee = new ScriptedLink(manager);
  private final ScriptedLink successor = new ScriptedLink(manager);
  private final List<Outcome> items = new ArrayList<>();
  private final List<CachedResponse> reports = new ArrayList<>();

  @BeforeEach
  void saveReports() {
    manager.setGuardThreshold(Integer.MAX_VALUE);
    callee.receiveLease(2000, 2000);
    successor.receiveLease(2000, 2000);
    saveResult(BANNER_PAGE, List.of(callee.installEntry("banner", BANNER_ID, 1, "")));
    for (long id : ITEM_IDS) {
      items.add(callee.installEntry("item" + id, id, 1, ""));
    }
    for (int index = 0; index < REPORT_COUNT; index++) {
      reports.add(saveResult(createKey("report" + index), items));
    }
    runUntilIdle();
  }

  @AfterEach
  void checkTables() {
    runUntilIdle();
    TableInvariants.checkTables(manager);
  }

  @Test
  void leaseFollowsTheRevocationOfEveryDependentAndNoOtherResult() {
    callee.receiveInvalidation(ITEM_IDS);

    assertThat(countStepsUntilRenewal()).isLessThan(MAX_STEP_COUNT);
    assertThat(reports).noneMatch(CachedResponse::isValid);
  }

  @Test
  void leaseFollowsTheSuspensionOfEveryDependent() {
    callee.link.receive(new Frame.Suspend(ITEM_IDS));

    assertThat(countStepsUntilRenewal()).isLessThan(MAX_STEP_COUNT);
    assertThat(reports).noneMatch(CachedResponse::isActive).allMatch(CachedResponse::isValid);
  }

  @Test
  void leaseDoesNotWaitForResumptions() {
    suspendItems();
    callee.link.receive(new Frame.Resume(ITEM_IDS));

    assertThat(countStepsUntilRenewal()).isLessThan(4 * ITEM_COUNT);
    runUntilIdle();
    assertThat(reports).allMatch(CachedResponse::isActive);
  }

  @Test
  void lateLinkLeavesTheLeaseLimitsWithoutFollowingItsEdges() {
    CachedResponse unrelated =
        saveResult(createKey("unrelated"), List.of(successor.installEntry("other", 0, 1, "")));
    for (int tick = 0; tick < 2; tick++) {
      clock.nowNs += 1_100_000_000;
      successor.receiveLease(2000, 2000);
      manager.tick();
    }

    assertThat(countStepsUntil(() -> unrelated.isServable(clock))).isLessThan(MAX_STEP_COUNT);
    assertThat(reports).noneMatch(CachedResponse::isActive);
  }

  @Test
  void readResumesItsResultAheadOfTheOthers() {
    suspendItems();
    IntStream.range(0, ITEM_COUNT).forEach(id -> successor.installEntry("item" + id, id, 1, ""));
    List<CachedResponse> answers = new ArrayList<>();

    assertThat(manager.awaitRenewal(reports.getLast().getKey(), answers::add)).isTrue();
    manager.runPendingWork(1);

    assertThat(answers).containsExactly(reports.getLast());
  }

  @Test
  void backlogGetsStepsInProportionToTheCallersTime() {
    callee.receiveInvalidation(LongStream.range(1000, 100_000).toArray());
    assertThat(manager.runPendingWork()).isTrue();
    clock.nowNs += 20_000_000;

    assertThat(manager.runPendingWork()).isFalse();
  }

  @Test
  void scanRevokesSuspendedResults() {
    suspendItems();
    callee.receiveInvalidation(ITEM_IDS);

    var _ = countStepsUntilRenewal();

    assertThat(reports).noneMatch(CachedResponse::isValid);
  }

  @Test
  void scanFindsTheDependentsOfEachEndpoint() {
    Outcome tax = installEntryOfEndpoint("taxes.get", 1000);
    CachedResponse invoice =
        saveResult(createKey("invoice"), List.of(tax, installEntryOfEndpoint("rates.get", 1001)));
    callee.link.receive(
        new Frame.Suspend(
            LongStream.concat(LongStream.of(1000), LongStream.of(ITEM_IDS)).toArray()));
    runUntilIdle();

    assertThat(invoice.isActive()).isFalse();
  }

  @Test
  void scanThatFindsFewDependentsIsAbandoned() {
    List<Outcome> taxes =
        IntStream.range(1000, 1050)
            .mapToObj(id -> callee.installEntry("tax" + id, id, 1, ""))
            .toList();
    List<CachedResponse> invoices =
        IntStream.range(0, 40)
            .mapToObj(id -> saveResult(createKey("invoice" + id), taxes))
            .toList();
    callee.receiveInvalidation(LongStream.range(1000, 1050).toArray());

    assertThat(countStepsUntilRenewal()).isLessThan(MAX_STEP_COUNT / 2);
    assertThat(invoices).noneMatch(CachedResponse::isValid);
    assertThat(reports).allMatch(CachedResponse::isValid);
  }

  @Test
  void everyEntryIsAcknowledgedAfterAScan() {
    CachedResponse page =
        saveResult(createKey("page"), List.of(callee.installEntry("tax", 1000, 1, "")));
    callee.receiveInvalidation(
        LongStream.concat(LongStream.of(1000), LongStream.of(ITEM_IDS)).toArray());
    runUntilIdle();

    assertThat(page.isValid()).isFalse();
    assertThat(
            callee.output.frames.stream()
                .mapToInt(frame -> frame instanceof Frame.Ack ack ? ack.grantIds().length : 0)
                .sum())
        .isEqualTo(ITEM_COUNT + 1);
  }

  @Test
  void resultResumesWithItsLastInputInAnyOrder() {
    var random = new Random(1);
    List<Outcome> inputs = new ArrayList<>(items.subList(0, 8));
    List<CachedResponse> pages = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      Collections.shuffle(inputs, random);
      pages.add(saveResult(createKey("page" + index), inputs.subList(0, 4)));
    }
    for (int step = 0; step < 200; step++) {
      long[] ids = {random.nextInt(inputs.size())};
      callee.link.receive(random.nextInt(3) == 0 ? new Frame.Suspend(ids) : new Frame.Resume(ids));
      runUntilIdle();

      assertThat(pages).allMatch(page -> page.isActive() == hasActiveInputs(page));
    }
  }

  @Test
  void replacementTakesOverTheDependentsOfBothEntries() {
    var replacement = (CachedResponse) successor.installEntry("item0", 7, 1, "");
    CachedResponse page = saveResult(createKey("page"), List.of(replacement));
    assertThat(manager.holder.replacer.tryReplace((CachedResponse) items.getFirst(), replacement))
        .isTrue();
    runUntilIdle();
    assertThat(reports).allMatch(CachedResponse::isValid);

    successor.link.receive(new Frame.Suspend(new long[] {7}));
    runUntilIdle();

    assertThat(page.isActive()).isFalse();
    assertThat(reports).noneMatch(CachedResponse::isActive);
    assertThat(
            manager.holder.edges.getEntry(
                manager.grantor.results.get(page.slot, Grantor.FIRST_EDGE)))
        .isEqualTo(replacement.slot);
  }

  /** The item may have changed and changed back while the lease had lapsed. */
  @Test
  void auditDoesNotSpanTheReplacementOfAMarkedEntry() {
    long auditStartNs = clock.nowNs;
    clock.nowNs += 1;
    callee.link.receive(new Frame.Suspend(new long[] {0}));
    manager.runPendingWork(1);
    successor.installEntry("item0", 7, 1, "");
    runUntilIdle();

    assertThat(reports.getFirst().isServable(clock)).isTrue();
    assertThat(reports.getFirst().isComparable(clock, auditStartNs)).isFalse();
  }

  private boolean hasActiveInputs(CachedResponse result) {
    EdgeTable edges = manager.holder.edges;
    return IntStream.iterate(
            manager.grantor.results.get(result.slot, Grantor.FIRST_EDGE),
            edge -> edge != EdgeTable.NONE,
            edge -> edges.get(edge, EdgeTable.NEXT_OF_RESULT))
        .noneMatch(edge -> manager.holder.entries.isSuspended(edges.getEntry(edge)));
  }

  private Outcome installEntryOfEndpoint(String endpoint, long grantId) {
    return callee.link.install(
        new CallKey(endpoint, new byte[0]),
        0,
        new Frame.SavedResponse(0, Status.OK, new byte[0], grantId, 1, null, new long[0], 1));
  }

  private CachedResponse saveResult(CallKey key, List<Outcome> inputs) {
    ReadSet readSet = manager.newReadSet();
    inputs.forEach(readSet::add);
    return (CachedResponse) manager.save(key, Status.OK, new byte[1], readSet);
  }

  private void suspendItems() {
    callee.link.receive(new Frame.Suspend(ITEM_IDS));
    runUntilIdle();
  }

  /** Lets the leases lapse, and counts the steps until a renewal makes the banner's page hit. */
  private int countStepsUntilRenewal() {
    clock.nowNs += 3_000_000_000L;
    callee.receiveLease(2000, 2000);
    successor.receiveLease(2000, 2000);
    return countStepsUntil(() -> manager.findResult(BANNER_PAGE) != null);
  }

  private int countStepsUntil(BooleanSupplier condition) {
    int stepCount = 0;
    for (; !condition.getAsBoolean(); stepCount++) {
      assertThat(stepCount).isLessThan(2 * ITEM_COUNT * REPORT_COUNT);
      manager.runPendingWork(1);
    }
    return stepCount;
  }

  private void runUntilIdle() {
    while (manager.runPendingWork()) {}
  }
}
