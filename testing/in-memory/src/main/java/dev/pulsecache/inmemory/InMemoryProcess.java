package dev.pulsecache.inmemory;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.discovery.Discovery;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.LinkSettings;
import dev.pulsecache.transport.Transport;
import dev.pulsecache.transport.TransportFactory;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * One life of a process: its event loop, clock, random generator and links. Only the simulation's
 * driver may inject faults. A restart is a new process that listens on the same address.
 */
public final class InMemoryProcess implements Clock, TransportFactory {
  private static final long START_EPOCH_MS = 1_800_000_000_000L;
  private static final int SEQUENCE_BITS = 40;

  final InMemorySimulation simulation;
  final SimulatedHost host;
  final SimulatedLoop loop;
  final List<InMemoryTransport> transports = new ArrayList<>();
  WriteObserver writeObserver = (_, _) -> {};
  PacketObserver packetObserver = (_, _, _) -> {};
  long requestCpuNs;

  private final String id;
  private final int index;
  private final RandomGenerator random;
  private final long clockOriginNs;
  private final AtomicLong nextSequence;
  private final Set<InMemoryProcess> unreachablePeers = new HashSet<>();
  private long wallClockOffsetMs;
  private long sendDelayNs;
  private long sendJitterNs;
  private boolean dropsInbound;
  private boolean dropsOutbound;
  private boolean isPaused;
  private volatile boolean isStopped;

  InMemoryProcess(
      InMemorySimulation simulation,
      SimulatedHost host,
      String id,
      int index,
      SplittableRandom random) {
    this.simulation = simulation;
    this.host = host;
    this.id = id;
    this.index = index;
    this.random = random;
    this.clockOriginNs = random.nextLong(TimeUnit.DAYS.toNanos(100));
    this.nextSequence = new AtomicLong((long) index << SEQUENCE_BITS);
    this.loop = new SimulatedLoop(this);
    host.addLoop(loop);
  }

  public String getId() {
    return id;
  }

  /** Returns the number of processes that were created before this one. */
  public int getIndex() {
    return index;
  }

  public SimulatedHost getHost() {
    return host;
  }

  public IoLoop getLoop() {
    return loop;
  }

  /** Returns the generator of the loop and its handlers, which never run at the same time. */
  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the options that make a service node or a store node run in this process. */
  public NodeOptions createNodeOptions() {
    return new NodeOptions(
        this,
        random,
        ChannelFactory.LOOPBACK,
        this,
        this::executeSlice,
        new Discovery(name -> List.of(InetAddress.ofLiteral(name))),
        () -> false);
  }

  private void executeSlice(Runnable slice) {
    loop.execute(
        () -> {
          consumeCpu(simulation.costs.sliceNs());
          slice.run();
        });
  }

  @Override
  public Transport createTransport(
      IoLoop unused, String clusterName, String instanceId, LinkSettings settings) {
    transports.add(new InMemoryTransport(this, clusterName, instanceId, settings));
    return transports.getLast();
  }

  /** Returns the time since the start of the simulation. All processes agree on it. */
  public long getTimeNs() {
    return loop.getTimeNs();
  }

  @Override
  public long getMonotonicNs() {
    return clockOriginNs + getTimeNs();
  }

  @Override
  public long getEpochMs() {
    return START_EPOCH_MS + wallClockOffsetMs + TimeUnit.NANOSECONDS.toMillis(getTimeNs());
  }

  /** Occupies a core for {@code durationNs} at speed 1. For the loop and its handlers. */
  public void consumeCpu(long durationNs) {
    loop.consumeCpu(durationNs);
  }

  /**
   * Slows the next {@code workNs} of CPU time, as code is slow until the JIT compiler has compiled
   * it.
   */
  public void startUncompiledCode(long workNs) {
    loop.startUncompiledCode(workNs);
  }

  /**
   * Lets the driver read the node's state, even while it is paused: inside {@code inspection},
   * {@link IoLoop#execute} runs its task at once.
   */
  public void runInspection(Runnable inspection) {
    loop.runInspection(inspection);
  }

  /** Returns the CPU time consumed so far. */
  public long getBusyNs() {
    return loop.getBusyNs();
  }

  /** Blocks the calling handler for {@code durationNs} of simulated time. */
  public void sleep(long durationNs) {
    Thread thread = Thread.currentThread();
    var isDue = new AtomicBoolean();
    loop.schedule(
        () -> {
          isDue.set(true);
          LockSupport.unpark(thread);
        },
        durationNs);
    while (!isDue.get()) {
      LockSupport.park();
    }
  }

  /** Runs {@code task} on the loop of {@code receiver}, as one packet arrives. Event loop only. */
  public void sendMessage(InMemoryProcess receiver, Runnable task) {
    new TcpStream(this, receiver).write(task);
  }

  long drawSendDelayNs() {
    return sendDelayNs + (sendJitterNs == 0 ? 0 : random.nextLong(sendJitterNs));
  }

  long allocateSequence() {
    return nextSequence.getAndIncrement();
  }

  /** Sets the CPU time for each request that arrives, in a process that has no handlers. */
  public void setRequestCpuNs(long durationNs) {
    requestCpuNs = durationNs;
  }

  public void setWriteObserver(WriteObserver observer) {
    writeObserver = observer;
  }

  public void setPacketObserver(PacketObserver observer) {
    packetObserver = observer;
  }

  /** Returns the peer of each established link that this process opened. */
  public List<InMemoryProcess> listCallees() {
    return transports.stream().flatMap(InMemoryTransport::streamCallees).toList();
  }

  /** Kills the process. Its peers see their links close. */
  public void stop() {
    if (!isStopped) {
      isStopped = true;
      transports.forEach(InMemoryTransport::resetLinks);
      loop.sendPackets(getTimeNs());
      if (!loop.inEventLoop()) {
        loop.discardWork();
      }
    }
  }

  public boolean isStopped() {
    return isStopped;
  }

  /** Suspends or resumes the process, as SIGSTOP and SIGCONT do. Its clocks keep running. */
  public void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
  }

  /** Returns whether the process is neither stopped nor paused. */
  public boolean isRunning() {
    return !isStopped && !isPaused;
  }

  /** Sets which directions of all of this process's traffic are cut. */
  public void setIsolation(boolean dropsInbound, boolean dropsOutbound) {
    this.dropsInbound = dropsInbound;
    this.dropsOutbound = dropsOutbound;
    simulation.retryBlockedMessages();
  }

  /** Cuts or restores the traffic from this process to {@code peer}. */
  public void setReachable(InMemoryProcess peer, boolean isReachable) {
    if (isReachable) {
      unreachablePeers.remove(peer);
      peer.loop.retryBlockedMessages();
    } else {
      unreachablePeers.add(peer);
    }
  }

  public boolean canReach(InMemoryProcess peer) {
    return equals(peer)
        || !(dropsOutbound
            || peer.dropsInbound
            || !host.isConnectedTo(peer.host)
            || (!unreachablePeers.isEmpty() && unreachablePeers.contains(peer)));
  }

  /** Delays what the process sends by {@code delayNs} plus up to {@code jitterNs}. */
  public void setSendDelay(long delayNs, long jitterNs) {
    sendDelayNs = delayNs;
    sendJitterNs = jitterNs;
  }

  public void stepWallClock(long offsetMs) {
    wallClockOffsetMs += offsetMs;
  }

  @Override
  public String toString() {
    return id;
  }
}
