package dev.pulsecache.simulator;

import static dev.pulsecache.simulator.environment.Scheduler.MILLISECOND_NS;

import dev.pulsecache.protocol.CacheManager;
import dev.pulsecache.protocol.CachedResponse;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.HolderLink;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.simulator.Coverage.Path;
import dev.pulsecache.simulator.environment.SimulatedSocket;
import dev.pulsecache.simulator.model.Call;
import dev.pulsecache.simulator.model.ServiceCall;
import dev.pulsecache.simulator.model.StoreRead;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The outgoing requests of a service instance: routing, connections and timeouts. */
final class Client {
  private static final long MIN_TIMEOUT_NS = 300 * MILLISECOND_NS;
  private static final long MAX_TIMEOUT_NS = 4000 * MILLISECOND_NS;

  private record Connection(SimulatedSocket socket, HolderLink link) {}

  private record PendingRequest(
      long id,
      HolderLink link,
      Call call,
      int startVersion,
      long deadlineNs,
      Consumer<Outcome> listener) {}

  private final Cluster cluster;
  private final CacheManager manager;
  private final ManagerLoop loop;
  private final Map<Server, Connection> connections = new LinkedHashMap<>();
  private final Map<Long, PendingRequest> requests = new LinkedHashMap<>();
  private long nextRequestId;

  Client(Cluster cluster, CacheManager manager, ManagerLoop loop) {
    this.cluster = cluster;
    this.manager = manager;
    this.loop = loop;
  }

  void sendRequest(Call call, Consumer<Outcome> listener) {
    Connection connection = connections.computeIfAbsent(selectServer(call), this::openConnection);
    HolderLink link = connection.link();
    long id = nextRequestId++;
    long timeoutNs = cluster.random.nextLong(MIN_TIMEOUT_NS, MAX_TIMEOUT_NS);
    long deadlineNs = cluster.scheduler.getNowNs() + timeoutNs;
    requests.put(
        id,
        new PendingRequest(id, link, call, cluster.freshness.getVersion(), deadlineNs, listener));
    connection
        .socket()
        .send(new Frame.Request(id, link.prepareRead(), call.key(), timeoutNs, null));
  }

  private Server selectServer(Call call) {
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
    HolderLink link = manager.openHolderLink(socket, socket.getPeerName());
    socket.setListeners(
        frame -> loop.execute(() -> handleFrame(link, frame)),
        () -> loop.execute(() -> handleClose(server, link)));
    return new Connection(socket, link);
  }

  private void handleFrame(HolderLink link, Frame frame) {
    if (!(frame instanceof Frame.Response response)) {
      link.receive(frame);
      return;
    }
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
    Outcome outcome = link.install(request.call().key(), response);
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
    connections.remove(server);
    link.onClosed();
    failRequests(request -> request.link().equals(link));
  }

  void expireRequests() {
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
