package dev.pulsecache.simulator;

import static dev.pulsecache.simulator.environment.Scheduler.MILLISECOND_NS;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.CacheManager;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.HolderLink;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.manager.Resend;
import dev.pulsecache.simulator.Coverage.Path;
import dev.pulsecache.simulator.environment.SimulatedSocket;
import dev.pulsecache.simulator.model.CallNode;
import dev.pulsecache.simulator.model.ServiceCall;
import dev.pulsecache.simulator.model.StoreRead;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The outgoing requests of a service instance: routing, connections and timeouts. */
final class SimulatedCaller {
  private static final long MIN_TIMEOUT_NS = 300 * MILLISECOND_NS;
  private static final long MAX_TIMEOUT_NS = 4000 * MILLISECOND_NS;

  private record Connection(SimulatedSocket socket, HolderLink link) {}

  private record PendingRequest(
      long id,
      HolderLink link,
      CallNode call,
      int startVersion,
      long deadlineNs,
      Consumer<Outcome> listener) {}

  private final Cluster cluster;
  private final CacheManager manager;
  private final ManagerLoop loop;
  private final Map<Server, Connection> connections = new LinkedHashMap<>();
  private final Map<Long, PendingRequest> requests = new LinkedHashMap<>();
  private final Set<Connection> leavingConnections = new LinkedHashSet<>();
  private long nextRequestId;

  SimulatedCaller(Cluster cluster, CacheManager manager, ManagerLoop loop) {
    this.cluster = cluster;
    this.manager = manager;
    this.loop = loop;
    manager.setResender(this::resendCall);
  }

  private void resendCall(Resend resend) {
    CallNode call = cluster.findResentCall(resend.key());
    Server server = selectServer(call);
    // Like the runtime's router, this usually avoids an instance that is late or leaving.
    for (int attempt = 0;
        attempt < 3 && call instanceof ServiceCall serviceCall && !isHealthy(server);
        attempt++) {
      server = cluster.random.nextElement(cluster.services.get(serviceCall.serviceIndex()));
    }
    sendRequest(
        server,
        call,
        outcome -> {
          if (outcome instanceof CachedResponse entry) {
            cluster.freshness.trackResponse(loop.process, call, entry);
          }
          resend.listener().accept(outcome);
        });
  }

  private boolean isHealthy(Server server) {
    Connection connection = connections.get(server);
    return server.getProcess().isAlive()
        && (connection == null
            || !(connection.link().isLate() || leavingConnections.contains(connection)));
  }

  void sendRequest(CallNode call, Consumer<Outcome> listener) {
    sendRequest(selectServer(call), call, listener);
  }

  private void sendRequest(Server server, CallNode call, Consumer<Outcome> listener) {
    Connection connection = connections.computeIfAbsent(server, this::openConnection);
    HolderLink link = connection.link();
    long id = nextRequestId++;
    long timeoutNs = cluster.random.nextLong(MIN_TIMEOUT_NS, MAX_TIMEOUT_NS);
    long deadlineNs = cluster.scheduler.getNowNs() + timeoutNs;
    requests.put(
        id,
        new PendingRequest(id, link, call, cluster.freshness.getVersion(), deadlineNs, listener));
    connection
        .socket()
        .send(
            new Frame.Request(
                id,
                link.prepareRead(),
                call.key(),
                timeoutNs,
                null,
                link.pollClockSample(loop.process.getClock().getMonotonicNs()),
                /* criticalityRank= */ 0));
  }

  private Server selectServer(CallNode call) {
    return switch (call) {
      case StoreRead read -> cluster.shards.get(read.getShardIndex()).selectReplica();
      case ServiceCall serviceCall ->
          cluster.random.nextBoolean(cluster.profile.randomRoutingShare())
              ? cluster.random.nextElement(cluster.services.get(serviceCall.serviceIndex()))
              : cluster.getPreferredInstance(serviceCall);
    };
  }

  private Connection openConnection(Server server) {
    SimulatedSocket socket =
        cluster.network.connect(loop.process, server.getProcess(), server::acceptConnection);
    CallKey leaderRead = server instanceof StoreReplica replica ? replica.shard.leaderRead : null;
    var connection =
        new Connection(socket, manager.openHolderLink(socket, socket.getPeerName(), leaderRead));
    socket.setListeners(
        frame -> loop.execute(() -> handleFrame(connection, frame)),
        () -> loop.execute(() -> handleClose(server, connection.link())));
    return connection;
  }

  private void handleFrame(Connection connection, Frame frame) {
    HolderLink link = connection.link();
    if (frame instanceof Frame.GoAway) {
      leavingConnections.add(connection);
      link.migrateEntries();
      return;
    }
    if (!(frame instanceof Frame.Response response)) {
      cluster.coverage.incrementIf(frame instanceof Frame.Suspend, Path.SUSPEND_FRAME);
      cluster.coverage.incrementIf(frame instanceof Frame.Resume, Path.RESUME_FRAME);
      cluster.coverage.incrementIf(frame instanceof Frame.Ping, Path.PINGED_HOLDER);
      link.receive(frame);
      return;
    }
    cluster.coverage.incrementIf(
        response instanceof Frame.SavedResponse saved && saved.isSuspended(),
        Path.SAVED_WHILE_SUSPENDED);
    PendingRequest request = requests.remove(response.requestId());
    if (request == null) {
      cluster.coverage.incrementIf(
          response instanceof Frame.SavedResponse, Path.DISCARDED_SAVED_RESPONSE);
      link.discard(response);
      return;
    }
    if (response instanceof Frame.SavedResponse saved) {
      cluster.coverage.incrementIf(saved.guardIds().length > 0, Path.SAVED_WITH_GUARD);
      cluster.coverage.incrementIf(saved.guardIds().length == 4, Path.SAVED_WITH_FOUR_GUARDS);
    }
    Outcome outcome = link.install(request.call().key(), 0, response);
    if (request.call() instanceof StoreRead read) {
      cluster.freshness.checkAnswer(loop.process, read, outcome, request.startVersion());
      if (outcome instanceof CachedResponse) {
        cluster.coverage.incrementIf(read.isScan(), Path.SAVED_SCAN);
        cluster.coverage.incrementIf(outcome.status() == Status.NOT_FOUND, Path.SAVED_ABSENT_KEY);
      }
    }
    request.listener().accept(outcome);
  }

  private void handleClose(Server server, HolderLink link) {
    leavingConnections.remove(connections.remove(server));
    link.onClosed();
    failRequests(request -> request.link().equals(link));
  }

  void tick() {
    for (Connection connection : leavingConnections) {
      if (connection.link().isUnused()) {
        connection.socket().close("the peer is draining");
      }
    }
    if (!requests.isEmpty()) {
      failRequests(request -> request.deadlineNs() <= cluster.scheduler.getNowNs());
    }
  }

  private void failRequests(Predicate<PendingRequest> filter) {
    for (PendingRequest request : requests.values().stream().filter(filter).toList()) {
      requests.remove(request.id());
      request
          .listener()
          .accept(new Outcome.Unsaved(Status.OUTCOME_UNKNOWN, new byte[0], UnsavedReason.ERROR));
    }
  }
}
