package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class IoLoopTest {
  @AutoClose private final IoLoop loop = new EpollLoop("test-loop");

  @Test
  void flushesAlthoughTheTaskQueueNeverEmpties() {
    var flushed = new CompletableFuture<Void>();
    loop.execute(
        () -> {
          resubmitUntilDone(flushed);
          loop.requestFlush(() -> flushed.complete(null));
        });
    assertThat(flushed).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void periodicTimerSurvivesAnErrorThatCannotBeLogged() {
    var runCount = new AtomicInteger();
    var repeated = new CompletableFuture<Void>();
    var _ =
        loop.scheduleWithFixedDelay(
            () -> {
              if (runCount.incrementAndGet() == 1) {
                throw new UnloggableError();
              }
              repeated.complete(null);
            },
            1_000_000);
    assertThat(repeated).succeedsWithin(Duration.ofSeconds(30));
  }

  private static final class UnloggableError extends OutOfMemoryError {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new OutOfMemoryError("injected");
    }
  }

  @Test
  void systemClockAdvancesWithNanoTimeOnAndOffTheLoop() throws Exception {
    long referenceStartNs = System.nanoTime();
    long startNs = loop.submit(SystemClock.INSTANCE::getMonotonicNs).join();
    Thread.sleep(20);
    long elapsedNs = SystemClock.INSTANCE.getMonotonicNs() - startNs;
    assertThat(elapsedNs).isBetween(20_000_000L, System.nanoTime() - referenceStartNs);
  }

  private void resubmitUntilDone(CompletableFuture<?> future) {
    if (!future.isDone()) {
      loop.execute(() -> resubmitUntilDone(future));
    }
  }

  @Test
  void acceptsAllWaitingConnectionsInOneIteration() throws Exception {
    var iterationCount = new AtomicInteger();
    var acceptIterations = new LinkedBlockingQueue<Integer>();
    loop.addIterationHook(iterationCount::incrementAndGet);
    Channel server =
        ChannelFactory.LOOPBACK.listen(
            loop,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            100,
            channel -> {
              acceptIterations.add(iterationCount.get());
              var _ = channel.close();
            });
    SocketAddress address = server.localAddress();

    loop.runUnlessStopped(
        () -> {
          for (int index = 0; index < 20; index++) {
            try (var client = new Socket()) {
              client.connect(address);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        });

    Integer firstIteration = acceptIterations.take();
    for (int index = 1; index < 20; index++) {
      assertThat(acceptIterations.take()).isEqualTo(firstIteration);
    }
  }
}
