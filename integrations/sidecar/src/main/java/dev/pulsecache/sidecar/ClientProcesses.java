package dev.pulsecache.sidecar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.sidecar.ListeningSockets.Listener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Samples the processes that send outbound requests. Behind another proxy, such as nginx, they are
 * the application, although they hold no listening socket of its port. Thread-safe.
 */
final class ClientProcesses implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_NS = 1_000_000_000;
  private static final long FIRST_LOOKUP_TIMEOUT_MS = 1000;
  private static final long LOOKUP_TIMEOUT_MS = 10;
  private static final long SURVIVAL_DELAY_MS = 500;
  private static final Pattern INTERPRETER =
      Pattern.compile(".*/(python|node|ruby|perl|java)[0-9.]*");

  /** An interpreter's options that take no separate value, or the script as their value. */
  private static final Pattern SCRIPT_OPTION =
      Pattern.compile("-[BOu]*[BOucem]|-jar|-[DX].+|--(?!(module|eval|print|run)=)[^=]+=.*");

  /** The unit of a start time in {@code /proc/PID/stat}, and the resolution of the uptime. */
  private static final double TICK_S = 0.01;

  /** The index of the start time among the fields after the process's name. */
  private static final int START_TIME_INDEX = 19;

  private final InetSocketAddress proxyAddress;
  private final ListeningSockets sockets;
  private final Set<ProcessHandle> watchedProcesses = ConcurrentHashMap.newKeySet();

  /** One thread runs the lookup, and the other its timeout. */
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("pulse-client-processes").daemon().factory());

  /** Confined to the event loop. */
  private CompletableFuture<@Nullable Void> lastLookup = CompletableFuture.completedFuture(null);

  /** Confined to the event loop. */
  private long nextSampleNs = System.nanoTime();

  private final AtomicBoolean needsFirstSample = new AtomicBoolean();
  private volatile Set<String> listenerPids = Set.of();

  /** Set from a search of all processes until a lookup succeeds. It selects the long timeout. */
  private volatile boolean isOwnerUnknown;

  ClientProcesses(InetSocketAddress proxyAddress) throws IOException {
    this.proxyAddress = proxyAddress;
    this.sockets = new ListeningSockets(proxyAddress);
  }

  /** Makes the next request a sample, whose lookup inspects {@code pids} first. */
  void restartSampling(Set<String> pids) {
    listenerPids = pids;
    needsFirstSample.set(true);
  }

  /**
   * Call it on the event loop, and respond to {@code client} once the future completes, so that its
   * socket stays open.
   */
  CompletableFuture<?> sampleClient(RequestContext context, InetSocketAddress client) {
    long nowNs = System.nanoTime();
    // The first request after a change may be the only one that the new server makes.
    boolean isFirst = !context.isDetached() && needsFirstSample.getAndSet(false);
    if (!isFirst && (context.isDetached() || nowNs - nextSampleNs < 0 || !lastLookup.isDone())) {
      return CompletableFuture.completedFuture(null);
    }
    nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
    var lookup = lastLookup.handleAsync((_, _) -> watchServer(client, context.startNs), executor);
    lastLookup = lookup.thenAccept(_ -> {});
    // A server is younger than a request that has waited in the other proxy, but outlives it.
    context.closeActions.add(
        () -> {
          var _ =
              lookup.thenAcceptAsync(
                  skipped ->
                      skipped.stream()
                          .filter(ClientProcesses::isRunning)
                          .findFirst()
                          .ifPresent(this::watchWithSiblings),
                  task -> scheduleTask(task, SURVIVAL_DELAY_MS));
        });
    // The runtime takes any use of CompletableFuture's timer for a handler's timeout.
    var completion = lastLookup.exceptionally(_ -> null);
    scheduleTask(
        () -> {
          if (!isFirst && !isOwnerUnknown) {
            completion.complete(null);
          }
        },
        LOOKUP_TIMEOUT_MS);
    scheduleTask(() -> completion.complete(null), FIRST_LOOKUP_TIMEOUT_MS);
    return completion;
  }

  /** Unlike {@link ProcessHandle#isAlive}, returns false for a zombie. */
  private static boolean isRunning(ProcessHandle process) {
    try {
      return process.isAlive() && !readStatFields(process)[0].equals("Z");
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns the fields after the process's name. */
  private static String[] readStatFields(ProcessHandle process) throws IOException {
    String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"), ISO_8859_1);
    return stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", -1);
  }

  private void scheduleTask(Runnable task, long delayMs) {
    var _ = executor.schedule(task, delayMs, TimeUnit.MILLISECONDS);
  }

  /** Returns whether a watched process has exited since the previous call. */
  boolean pollExits() {
    return watchedProcesses.removeIf(process -> !isRunning(process));
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
    try {
      sockets.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Watches the client's process or its nearest ancestor that is older than the request. Returns
   * the skipped ones, such as curl and its shell.
   */
  private List<ProcessHandle> watchServer(InetSocketAddress client, long requestStartNs) {
    List<ProcessHandle> skipped = new ArrayList<>();
    Optional<ProcessHandle> process = findOwner(client);
    while (process.isPresent() && !hasStartedBefore(process.get(), requestStartNs)) {
      skipped.add(process.get());
      process = process.get().parent();
    }
    process.ifPresent(this::watchWithSiblings);
    return skipped;
  }

  /**
   * Behind another proxy, also watches the siblings with the same executable and script. They may
   * be workers that no sample meets, and the last of a gradual reload.
   */
  private void watchWithSiblings(ProcessHandle server) {
    watchedProcesses.add(server);
    String serverPid = Long.toString(server.pid());
    Set<String> proxyPids = listenerPids;
    Optional<String> executable = ApplicationProcesses.findExecutable(serverPid);
    if (proxyPids.isEmpty() || proxyPids.contains(serverPid) || executable.isEmpty()) {
      return;
    }
    server.parent().stream()
        .flatMap(ProcessHandle::children)
        .filter(
            sibling ->
                executable.equals(
                    ApplicationProcesses.findExecutable(Long.toString(sibling.pid()))))
        .filter(sibling -> !runsOtherScript(sibling, server, executable.get()))
        .forEach(watchedProcesses::add);
  }

  /** Returns false if either script is unknown, since an argument may also be a port or a name. */
  private static boolean runsOtherScript(
      ProcessHandle sibling, ProcessHandle server, String executable) {
    return INTERPRETER.matcher(executable).matches()
        && Stream.of(sibling, server)
                .flatMap(process -> findScript(process).stream())
                .distinct()
                .count()
            > 1;
  }

  /** Returns an interpreter's script, module or jar, unless an unknown option precedes it. */
  private static Optional<String> findScript(ProcessHandle process) {
    return process.info().arguments().stream()
        .flatMap(Stream::of)
        .dropWhile(SCRIPT_OPTION.asMatchPredicate())
        .findFirst()
        .filter(argument -> !argument.isEmpty() && !argument.startsWith("-"));
  }

  /** {@link ProcessHandle.Info#startInstant} can be a second off. */
  private static boolean hasStartedBefore(ProcessHandle process, long timeNs) {
    try {
      String[] fields = readStatFields(process);
      double uptimeS =
          Double.parseDouble(Files.readString(Path.of("/proc/uptime")).split(" ", -1)[0]);
      double minAgeS = uptimeS - (Long.parseLong(fields[START_TIME_INDEX]) + 1) * TICK_S;
      return minAgeS > (System.nanoTime() - timeNs) / 1e9;
    } catch (IOException _) {
      return false; // It has exited.
    }
  }

  private Optional<ProcessHandle> findOwner(InetSocketAddress client) {
    Listener socket;
    try {
      socket = sockets.findClientSocket(client, proxyAddress);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (socket == null) {
      return Optional.empty();
    }
    var holders = new ApplicationProcesses(Set.of(socket));
    Predicate<ProcessHandle> isOwner = process -> holders.holdsSocket(Long.toString(process.pid()));
    Optional<ProcessHandle> owner =
        Stream.concat(
                watchedProcesses.stream(),
                listenerPids.stream()
                    .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream()))
            .filter(isOwner)
            .findFirst();
    if (owner.isEmpty()) {
      isOwnerUnknown = true;
      owner =
          ProcessHandle.allProcesses()
              .sorted(Comparator.reverseOrder())
              .filter(isOwner)
              .findFirst();
    }
    isOwnerUnknown = owner.isEmpty();
    return owner;
  }
}
