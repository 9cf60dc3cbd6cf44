package dev.pulsecache.runtime.scheduler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Uses a new JVM, because the JDK starts its socket pollers once. */
@Timeout(120)
class SocketPollerTest {
  @Test
  void pollsSocketsWhileFirstHandlersSchedulerIsBusy() throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                SocketPollerTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) throws Exception {
    var isBusy = new AtomicBoolean();
    acceptOnVirtualThread(
        slice -> {
          if (!isBusy.get()) {
            ForkJoinPool.commonPool().execute(slice);
          }
        });
    Thread.sleep(200); // Lets the pollers park.
    isBusy.set(true);
    acceptOnVirtualThread(ForkJoinPool.commonPool());
  }

  private static void acceptOnVirtualThread(Executor scheduler) throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var accepted = new FutureTask<>(server::accept);
      Thread thread = VirtualThreads.createThread(scheduler, "handler", accepted);
      thread.start();
      await().atMost(Duration.ofSeconds(30)).until(() -> thread.getState() == Thread.State.WAITING);
      try (var _ = new Socket(server.getInetAddress(), server.getLocalPort())) {
        accepted.get(20, TimeUnit.SECONDS).close();
      }
    }
  }
}
