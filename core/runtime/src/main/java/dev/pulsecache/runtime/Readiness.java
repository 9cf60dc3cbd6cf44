package dev.pulsecache.runtime;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.health.GatewayReadiness;
import dev.pulsecache.runtime.health.ReadSampler;
import dev.pulsecache.runtime.routing.Membership;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects a node to its {@link GatewayReadiness}. It has one while it is one of several instances
 * of an entry service. Event loop only, unless a method says otherwise.
 */
final class Readiness {
  final ReadSampler sampler;

  private final ServiceNode node;
  private final Membership membership;
  private final @Nullable InstanceConfig instance;
  private volatile @Nullable GatewayReadiness gateway;
  private long replayedReadCount;

  /** Callable on any thread. {@code instance} is null for a client. */
  Readiness(ServiceNode node, Membership membership, @Nullable InstanceConfig instance) {
    this.node = node;
    this.membership = membership;
    this.instance = instance;
    this.sampler = new ReadSampler(node.caller.getClock());
    this.gateway = createGatewayIfNeeded(node.getConfig(), /* isServing= */ false);
  }

  private @Nullable GatewayReadiness createGatewayIfNeeded(
      ClusterConfig config, boolean isServing) {
    ServiceConfig service = instance == null ? null : config.services().get(instance.service());
    if (instance == null
        || service == null
        || !service.entry()
        || (service.discovery() == null && service.instances().size() < 2)) {
      return null;
    }
    var created =
        new GatewayReadiness(
            node.caller,
            instance.id(),
            sampler,
            () -> membership.findInstances(service.name()),
            this::replayRead);
    created.updateConfig(config.store());
    if (!isServing) {
      created.beginJoin();
    }
    return created;
  }

  private void replayRead(CallKey key, Consumer<Outcome> responder) {
    replayedReadCount++;
    node.dispatcher.replayRead(
        requireNonNull(node.findEndpoint(key.getEndpoint())), key, responder);
  }

  /** Thread-safe. */
  boolean isInLoadBalancer() {
    return getState() == GatewayReadiness.State.READY;
  }

  private GatewayReadiness.State getState() {
    GatewayReadiness current = gateway;
    return current == null ? GatewayReadiness.State.READY : current.getState();
  }

  void updateConfig(ClusterConfig config) {
    GatewayReadiness current = gateway;
    if (current == null) {
      gateway = createGatewayIfNeeded(config, /* isServing= */ true);
    } else {
      current.updateConfig(config.store());
    }
  }

  void beginJoin() {
    GatewayReadiness current = gateway;
    if (current != null) {
      current.beginJoin();
    }
  }

  /** Returns null unless {@code call} is another gateway's query. */
  @Nullable Outcome answerQuery(CallKey call) {
    GatewayReadiness current = gateway;
    return current != null && GatewayReadiness.isQuery(call)
        ? current.answerQuery(call, node.isServing())
        : null;
  }

  void tick(long nowNs) {
    GatewayReadiness current = gateway;
    if (current != null) {
      current.tick(nowNs);
    }
  }

  /** Thread-safe. */
  void addMeters(Meters meters) {
    meters.addCounter("warm.up.reads", () -> replayedReadCount + node.caller.getWarmUpReadCount());
    meters.addGauge("drained", () -> node.getCordon().getStage() == Cordon.Stage.SERVING ? 0 : 1);
    if (instance != null && instance.httpAddress() != null) {
      meters.addGauge("gateway.cut.off", () -> isCutOff() ? 1 : 0);
      meters.addGauge("gateway.warming.up", () -> isInLoadBalancer() || isCutOff() ? 0 : 1);
    }
  }

  private boolean isCutOff() {
    return getState() == GatewayReadiness.State.CUT_OFF;
  }
}
