package dev.pulsecache.protocol.manager;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/** A gateway, a service and an origin, joined by in-memory links. */
final class TestChain {
  /** The tests' times assume a lease of 2 s. */
  static final LeaseSettings SETTINGS =
      new LeaseSettings(2_000_000_000L, 500_000_000L, 1_000_000_000L, 2_000_000_000L, 0.01);

  static final MemoryLimits LARGE = new MemoryLimits(1 << 28, 1 << 28);

  /** One direction of a link. */
  static final class Pipe implements FrameSink {
    final ArrayDeque<Frame> frames = new ArrayDeque<>();
    ProtocolLink receiver;
    boolean isPaused;
    String closeReason;
    int wireVersion = LATEST_WIRE_VERSION;

    @Override
    public int getWireVersion() {
      return wireVersion;
    }

    @Override
    public void send(Frame frame) {
      frames.add(frame);
    }

    @Override
    public void close(String reason) {
      closeReason = reason;
    }

    boolean deliverControlFrames() {
      boolean hasDelivered = false;
      while (!isPaused && !frames.isEmpty() && !(frames.peek() instanceof Frame.Response)) {
        receiver.receive(frames.remove());
        hasDelivered = true;
      }
      return hasDelivered;
    }
  }

  final class Connection {
    final Pipe toHolder = new Pipe();
    final Pipe toGrantor = new Pipe();
    final GrantorLink upstream;
    final HolderLink downstream;

    Connection(CacheManager holder, Manager grantor) {
      upstream = grantor.openGrantorLink(toHolder, "holder");
      downstream = holder.openHolderLink(toGrantor, "grantor", null);
      toHolder.receiver = downstream;
      toGrantor.receiver = upstream;
      pipes.addAll(List.of(toHolder, toGrantor));
      downstream.requestLease();
      toGrantor.deliverControlFrames();
    }

    void setPaused(boolean isPaused) {
      toHolder.isPaused = isPaused;
      toGrantor.isPaused = isPaused;
    }

    Outcome receiveResponse(CallKey key) {
      toHolder.deliverControlFrames();
      return downstream.install(key, 0, (Frame.Response) toHolder.frames.remove());
    }
  }

  final ManualClock clock = new ManualClock();
  final Map<String, String> rows = new HashMap<>();
  final ScriptedLog log = new ScriptedLog();
  final OriginManager origin;
  final CacheManager gateway;
  final CacheManager service;
  final Connection serviceToOrigin;
  final Connection gatewayToService;

  private final List<Pipe> pipes = new ArrayList<>();

  TestChain(MemoryLimits serviceLimits) {
    this(SETTINGS, serviceLimits);
  }

  TestChain(LeaseSettings settings, MemoryLimits serviceLimits) {
    origin = new OriginManager(clock, settings, LARGE, log);
    gateway = new CacheManager(clock, settings, LARGE, 0);
    service = new CacheManager(clock, settings, serviceLimits, 0);
    serviceToOrigin = new Connection(service, origin);
    gatewayToService = new Connection(gateway, service);
    runUntilIdle();
  }

  static CallKey createKey(String name) {
    return new CallKey("test.get", name.getBytes(UTF_8));
  }

  static Frame.Request createRequest(CallKey key) {
    return new Frame.Request(0, RequestKind.READ, key, Long.MAX_VALUE, null);
  }

  /** Reads a row at the service. */
  Outcome readRow(String row) {
    CallKey key = createKey(row);
    CachedResponse entry = service.findEntry(key);
    if (entry != null) {
      return entry;
    }
    origin.read(
        serviceToOrigin.upstream,
        createRequest(key),
        key.getArgument(),
        () -> rows.getOrDefault(row, "").getBytes(UTF_8));
    if (!serviceToOrigin.upstream.isRegistered) {
      origin.runPendingWork();
    }
    return serviceToOrigin.receiveResponse(key);
  }

  /** Makes the gateway call a handler that reads {@code rowNames} and returns {@code body}. */
  Outcome call(String name, List<String> rowNames, byte[] body) {
    CallKey key = createKey(name);
    Outcome outcome = gateway.findEntry(key);
    if (outcome != null) {
      return outcome;
    }
    outcome = service.findResult(key);
    if (outcome == null) {
      ReadSet readSet = service.newReadSet();
      rowNames.forEach(row -> readSet.add(readRow(row)));
      outcome = service.save(key, Status.OK, body, readSet);
    }
    gatewayToService.upstream.respond(createRequest(key), outcome);
    outcome = gatewayToService.receiveResponse(key);
    runUntilIdle();
    return outcome;
  }

  boolean isCachedAtGateway(String name) {
    return gateway.findEntry(createKey(name)) != null;
  }

  /** Starts a write barrier. The result becomes true when the barrier is ready. */
  AtomicBoolean beginWrite(String row) {
    var isReady = new AtomicBoolean();
    origin.beginWrite(List.of(row.getBytes(UTF_8)), () -> isReady.set(true));
    return isReady;
  }

  /** Runs one slice at each manager and delivers its frames. Returns whether work may remain. */
  boolean runSlice() {
    boolean isBusy = false;
    for (Manager manager : List.of(origin, service, gateway)) {
      isBusy |= manager.runPendingWork();
    }
    for (Pipe pipe : pipes) {
      isBusy |= pipe.deliverControlFrames();
    }
    return isBusy;
  }

  void runUntilIdle() {
    while (runSlice()) {}
  }

  void advanceMs(long durationMs) {
    long endNs = clock.nowNs + durationMs * 1_000_000;
    while (clock.nowNs < endNs) {
      clock.nowNs += Manager.TICK_INTERVAL_NS;
      List.of(origin, service, gateway).forEach(Manager::tick);
      runUntilIdle();
    }
  }
}
