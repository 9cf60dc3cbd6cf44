package dev.pulsecache.launcher;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFileWatcher;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.launcher.heap.ProcessHeap;
import dev.pulsecache.launcher.local.ReplicaHistory;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link PulseProcess} as the whole JVM: arguments, signals and exit status. */
public final class ProcessRunner {
  private static final Logger logger = LoggerFactory.getLogger(ProcessRunner.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(25);
  private static final Duration FAILURE_POLL_INTERVAL = Duration.ofMillis(250);

  private static final Duration LOG_FLUSH_TIMEOUT = Duration.ofSeconds(2);

  private ProcessRunner() {}

  /**
   * Serves until SIGTERM or SIGINT, drains, and exits the JVM: with status 0, with 1 after a
   * failure, or with 2 for invalid input.
   *
   * @param arguments {@code --config FILE --id ID [--zone ZONE]}
   */
  public static void runMain(
      String[] arguments, BiFunction<ClusterConfig, ProcessConfig, ProcessOptions> optionsFactory) {
    redirectStandardError();
    int exitStatus = 1;
    try {
      runProcess(arguments, optionsFactory);
      exitStatus = 0;
    } catch (InvalidInputException e) {
      String.valueOf(e.getMessage()).lines().forEach(System.err::println);
      exitStatus = 2;
    } catch (IOException e) {
      logger.error("Cannot start: {}", e.toString());
    } catch (TimeoutException e) {
      logger.error("The drain did not finish within {} s", DRAIN_TIMEOUT.toSeconds());
    } catch (Throwable e) {
      logger.error("The process failed", e);
    }
    System.exit(exitStatus);
  }

  private static void redirectStandardError() {
    var output = new NonBlockingStream(System.err);
    System.setErr(new SingleLineStream(new PrintStream(output, true, System.err.charset())));
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> output.waitUntilWritten(LOG_FLUSH_TIMEOUT)));
  }

  private static void runProcess(
      String[] arguments, BiFunction<ClusterConfig, ProcessConfig, ProcessOptions> optionsFactory)
      throws Throwable {
    boolean hasZone = arguments.length == 6 && arguments[4].equals("--zone");
    if ((arguments.length != 4 && !hasZone)
        || !arguments[0].equals("--config")
        || !arguments[2].equals("--id")) {
      throw new InvalidInputException("expected the arguments --config FILE --id ID [--zone ZONE]");
    }
    LauncherAttachment.applyToCurrentProcess();
    var stopRequest = new CountDownLatch(1);
    installSignalHandlers(stopRequest);
    ProcessHeap.startThreads();
    Path clusterFile = Path.of(arguments[1]);
    var watcher = new ClusterFileWatcher(clusterFile, arguments[3]);
    ClusterConfig config = watcher.getConfig();
    ProcessConfig processConfig = config.getOwnProcess(arguments[3], hasZone ? arguments[5] : null);
    CompilerThreads.lowerPrioritiesInBackground(processConfig instanceof ReplicaConfig);
    ReplicaHistory history =
        processConfig instanceof ReplicaConfig replica
            ? new ReplicaHistory(
                clusterFile, config, replica, LauncherAttachment.isStartedByLauncher())
            : null;

    ProcessOptions options = optionsFactory.apply(config, processConfig);
    try (PulseProcess process =
        PulseProcess.start(config, processConfig, options, clusterFile, history)) {
      logger.info("Started {} on {}", processConfig.id(), processConfig.getAddresses());
      process.watchClusterFile(watcher);
      while (!stopRequest.await(FAILURE_POLL_INTERVAL.toMillis(), MILLISECONDS)) {
        process.checkNotFailed();
        if (history != null) {
          var _ = process.isReady(); // Records the first readiness.
        }
      }
      logger.info("Draining {}", processConfig.id());
      process.drain().get(DRAIN_TIMEOUT.toMillis(), MILLISECONDS);
    }
  }

  /**
   * A shutdown hook would drain concurrently with the application's own hooks, and exit with status
   * 143. Reflection avoids javac's warning about {@code sun.misc}, which cannot be suppressed.
   */
  private static void installSignalHandlers(CountDownLatch stopRequest)
      throws ReflectiveOperationException {
    Class<?> signalType = Class.forName("sun.misc.Signal");
    Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
    MethodHandle countDown =
        MethodHandles.lookup().bind(stopRequest, "countDown", MethodType.methodType(void.class));
    Object handler =
        MethodHandleProxies.asInterfaceInstance(
            handlerType, MethodHandles.dropArguments(countDown, 0, signalType));
    for (String name : List.of("TERM", "INT")) {
      Object signal = signalType.getConstructor(String.class).newInstance(name);
      signalType.getMethod("handle", signalType, handlerType).invoke(null, signal, handler);
    }
  }
}
