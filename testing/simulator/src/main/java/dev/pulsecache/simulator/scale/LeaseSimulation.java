package dev.pulsecache.simulator.scale;

import static dev.pulsecache.simulator.environment.Scheduler.MILLISECOND_NS;
import static dev.pulsecache.simulator.environment.Scheduler.SECOND_NS;

import dev.pulsecache.protocol.CacheManager;
import dev.pulsecache.protocol.CachedResponse;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.GrantorLink;
import dev.pulsecache.protocol.HolderLink;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.Manager;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.OriginLog;
import dev.pulsecache.protocol.OriginManager;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.ProtocolLink;
import dev.pulsecache.protocol.ReadSet;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.simulator.environment.Network;
import dev.pulsecache.simulator.environment.Scheduler;
import dev.pulsecache.simulator.environment.SeededRandom;
import dev.pulsecache.simulator.environment.SimulatedClock;
import dev.pulsecache.simulator.environment.SimulatedProcess;
import dev.pulsecache.simulator.environment.SimulatedSocket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Runs a production manager per process on given links, with default lease settings and no faults.
 * Each link gets one entry of each of its heights, and then carries only control frames.
 */
final class LeaseSimulation {
  private static final MemoryLimits LIMITS = new MemoryLimits(1 << 20, 1 << 23);
  private static final long MAX_DELAY_NS = 2 * MILLISECOND_NS;
  private static final long MAX_WALL_CLOCK_ERROR_NS = 10 * MILLISECOND_NS;
  private static final long SLICE_DELAY_NS = 200_000;
  private static final int MEASURED_SECONDS = 3;
  private static final int SAMPLE_COUNT = 7;
  private static final byte[] BODY = {};

  /**
   * The steady state of the whole deployment.
   *
   * @param lapsedEntryCount the most entries that were not servable at any sample
   */
  record Measurement(long controlFramesPerSecond, long lapsedEntryCount) {}

  private record Connection(SimulatedSocket socket, HolderLink link, int heightMask) {
    /** The request id is the height that the response is to have. */
    Frame.Request createRequest(long height) {
      var key = new CallKey(socket.getPeerName(), new byte[] {(byte) height});
      return new Frame.Request(height, link.prepareRead(), key, SECOND_NS, null);
    }
  }

  private final class Node implements OriginLog {
    final SimulatedProcess process;
    final Manager manager;
    final List<Outcome> entries = new ArrayList<>();
    final Map<Long, Outcome> entriesByHeight = new HashMap<>();
    private boolean isSliceScheduled;

    Node(int index, boolean isOrigin) {
      var clock = new SimulatedClock(scheduler, random.nextInt(), 1);
      clock.setWallClockErrorNs(random.nextLong(-MAX_WALL_CLOCK_ERROR_NS, MAX_WALL_CLOCK_ERROR_NS));
      this.process = new SimulatedProcess("process" + index, scheduler, random, clock);
      this.manager =
          isOrigin
              ? new OriginManager(clock, LeaseSettings.DEFAULT, LIMITS, this, 0)
              : new CacheManager(clock, LeaseSettings.DEFAULT, LIMITS);
      process.schedule(random.nextLong(Manager.TICK_INTERVAL_NS), this::tick);
    }

    private void tick() {
      manager.tick();
      manager.runPendingWork();
      process.schedule(Manager.TICK_INTERVAL_NS, this::tick);
    }

    @Override
    public void checkLeadership(Runnable onConfirmed) {
      process.schedule(MAX_DELAY_NS, onConfirmed);
    }

    @Override
    public void commitSuccessorWait(long waitNs, Runnable onApplied) {
      process.schedule(MAX_DELAY_NS, onApplied);
    }

    Connection connect(Node grantor, int heightMask) {
      SimulatedSocket socket = network.connect(process, grantor.process, grantor::acceptConnection);
      HolderLink link = ((CacheManager) manager).openHolderLink(socket, socket.getPeerName());
      var connection = new Connection(socket, link, heightMask);
      receiveFrames(
          socket,
          link,
          Frame.Response.class,
          response -> {
            Outcome entry =
                link.install(connection.createRequest(response.requestId()).key(), response);
            entries.add(entry);
            entriesByHeight.put(response.requestId(), entry);
          });
      link.requestLease();
      return connection;
    }

    private void acceptConnection(SimulatedSocket socket) {
      GrantorLink link = manager.openGrantorLink(socket, socket.getPeerName());
      receiveFrames(socket, link, Frame.Request.class, request -> serveRequest(link, request));
    }

    private void serveRequest(GrantorLink link, Frame.Request request) {
      switch (manager) {
        case OriginManager origin -> origin.read(link, request, BODY, false, () -> BODY);
        case CacheManager cache -> {
          Outcome result = cache.findResult(request.key());
          if (result == null) {
            ReadSet readSet = cache.newReadSet();
            Outcome input = entriesByHeight.get(request.requestId() - 1);
            if (input != null) {
              readSet.add(input);
            }
            result = cache.save(request.key(), Status.OK, BODY, readSet);
          }
          link.respond(request, result);
        }
      }
    }

    private <F extends Frame> void receiveFrames(
        SimulatedSocket socket, ProtocolLink link, Class<F> dataType, Consumer<F> onData) {
      socket.setListeners(
          frame -> {
            if (dataType.isInstance(frame)) {
              onData.accept(dataType.cast(frame));
            } else {
              controlFrameCount++;
              link.receive(frame);
            }
            scheduleSlice();
          },
          link::onClosed);
    }

    /** An event loop also handles several frames per iteration. */
    private void scheduleSlice() {
      if (!isSliceScheduled) {
        isSliceScheduled = true;
        process.schedule(
            SLICE_DELAY_NS,
            () -> {
              isSliceScheduled = false;
              manager.runPendingWork();
            });
      }
    }

    long countLapsedEntries() {
      return entries.stream()
          .filter(
              entry ->
                  !(entry instanceof CachedResponse saved && saved.isServable(process.getClock())))
          .count();
    }
  }

  private final Scheduler scheduler = new Scheduler(null);
  private final SeededRandom random = new SeededRandom(1);
  private final Network network =
      new Network(scheduler, random, () -> random.nextLong(MAX_DELAY_NS));
  private final List<Node> nodes = new ArrayList<>();
  private long controlFrameCount;

  LeaseSimulation(int instanceCount, int shardCount, Map<Link, Integer> heightMasksByLink) {
    for (int index = 0; index < instanceCount + shardCount; index++) {
      nodes.add(new Node(index, index >= instanceCount));
    }
    scheduler.runFor(Manager.TICK_INTERVAL_NS);
    List<Connection> connections = new ArrayList<>();
    heightMasksByLink.forEach(
        (link, mask) ->
            connections.add(
                nodes.get(link.holderIndex()).connect(nodes.get(link.grantorIndex()), mask)));
    int heightMask =
        heightMasksByLink.values().stream().reduce(0, (first, second) -> first | second);
    for (int height = 0; heightMask >> height != 0; height++) {
      for (Connection connection : connections) {
        if ((connection.heightMask() & (1 << height)) != 0) {
          connection.socket().send(connection.createRequest(height));
        }
      }
      scheduler.runFor(3 * MAX_DELAY_NS);
    }
  }

  Measurement measureSteadyState() {
    scheduler.runFor(SECOND_NS + SECOND_NS / 4);
    controlFrameCount = 0;
    long lapsedEntryCount = 0;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      scheduler.runFor(MEASURED_SECONDS * SECOND_NS / SAMPLE_COUNT);
      lapsedEntryCount =
          Math.max(lapsedEntryCount, nodes.stream().mapToLong(Node::countLapsedEntries).sum());
    }
    return new Measurement(controlFrameCount / MEASURED_SECONDS, lapsedEntryCount);
  }
}
