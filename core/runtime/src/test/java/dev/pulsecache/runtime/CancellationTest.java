package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.manager.Manager;
import dev.pulsecache.runtime.handler.ClientOptions;
import dev.pulsecache.runtime.integration.IntegrationContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CancellationTest {
  private static final ReadEndpoint<String, String> READ =
      ReadEndpoint.of("back.read", String.class, String.class);

  /** Shorter than the deadline, which also cancels a run. */
  private static final Duration CANCELLATION_TIMEOUT = TestCluster.TIMEOUT.dividedBy(2);

  private record Run(CompletableFuture<Boolean> cancellation, CompletableFuture<String> output) {}

  private record Read(IntegrationContext context, CallFuture<String> future) {
    void cancelRead() {
      context.cancelRead(future);
    }
  }

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final BlockingQueue<Run> runs = new LinkedBlockingQueue<>();

  @BeforeEach
  void startCluster() {
    cluster.addRead(
        READ,
        (context, request) -> {
          var run = new Run(new CompletableFuture<>(), new CompletableFuture<>());
          if (request.equals("cancellable")) {
            IntegrationContext.of(context).whenCancelled(() -> run.cancellation.complete(true));
          }
          runs.add(run);
          return run.output.join();
        });
    cluster.addRead(ReadEndpoint.of("front.echo", String.class, String.class), (_, text) -> text);
    cluster.start("back-0", "front-0", "front-1");
  }

  @Test
  void discardsOutputOfCancelledRun() throws Exception {
    Read read = startRead("front-0", "cancellable");
    Run cancelled = runs.take();
    read.cancelRead();
    assertThat(cancelled.cancellation).succeedsWithin(CANCELLATION_TIMEOUT);
    assertThatThrownBy(read.future::join).isInstanceOf(ServiceException.class);

    Read next = startRead("front-0", "cancellable");
    cancelled.output.complete("partial");
    runs.take().output.complete("whole");
    assertThat(next.future.join()).isEqualTo("whole");
  }

  @Test
  void cancelsSharedRequestOnlyAfterLastRead() throws Exception {
    startRead("front-0", "cancellable");
    runs.take();
    // These arrive together during the first request, so they share the second one.
    List<Read> reads =
        cluster
            .getLoop("front-0")
            .submit(
                () ->
                    List.of(
                        startRead("front-0", "cancellable"), startRead("front-0", "cancellable")))
            .join();
    assertCancelledByLast(reads.getFirst()::cancelRead, reads.getLast()::cancelRead);
  }

  @Test
  void cancelsSharedRunOnlyAfterLastClient() throws Exception {
    startRead("front-0", "cancellable");
    runs.take();
    var hasFirstClosed = new AtomicBoolean();
    var hasLastClosed = new AtomicBoolean();
    ServiceNode node = cluster.getNode("back-0");
    var key = new CallKey(READ.getName(), READ.getRequestCodec().encode("cancellable"));
    cluster
        .getLoop("back-0")
        .execute(
            () -> {
              for (AtomicBoolean hasClosed : List.of(hasFirstClosed, hasLastClosed)) {
                node.invoke(
                    node.findEndpoint(READ.getName()),
                    key,
                    TestCluster.TIMEOUT.toNanos(),
                    null,
                    new ClientOptions(null, hasClosed::get),
                    _ -> {});
              }
            });
    assertCancelledByLast(() -> hasFirstClosed.set(true), () -> hasLastClosed.set(true));
  }

  private void assertCancelledByLast(Runnable firstCanceller, Runnable lastCanceller)
      throws InterruptedException {
    Run shared = runs.take();
    firstCanceller.run();
    awaitTicks();
    assertThat(shared.cancellation).isNotDone();
    lastCanceller.run();
    assertThat(shared.cancellation).succeedsWithin(CANCELLATION_TIMEOUT);
  }

  @Test
  void cancelsRunWhenCallerStops() throws Exception {
    startRead("front-0", "cancellable");
    Run run = runs.take();
    cluster.stop("front-0");
    assertThat(run.cancellation).succeedsWithin(CANCELLATION_TIMEOUT);
  }

  @Test
  void savesOutputOfRunThatIsNotCancellable() throws Exception {
    Read read = startRead("front-0", "other");
    Run run = runs.take();
    read.cancelRead();
    waitUntil(() -> !read.context.isPending(read.future));
    awaitTicks();
    run.output.complete("whole");
    waitUntil(() -> cluster.getNode("back-0").getStats().join().resultCount() == 1);
    assertThat(startRead("front-1", "other").future.join()).isEqualTo("whole");
  }

  private Read startRead(String callerId, String request) {
    IntegrationContext context = cluster.getNode(callerId).createClientContext(null);
    return new Read(context, context.callAsync(READ, request));
  }

  private void awaitTicks() {
    for (String id : new String[] {"front-0", "back-0"}) {
      var ticked = new CompletableFuture<Boolean>();
      cluster.getLoop(id).schedule(() -> ticked.complete(true), 3 * Manager.TICK_INTERVAL_NS);
      ticked.join();
    }
  }
}
