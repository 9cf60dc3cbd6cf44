package dev.pulsecache.runtime;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.runtime.admission.CompilerMonitor;
import dev.pulsecache.runtime.discovery.Discovery;
import dev.pulsecache.runtime.integration.MemberProvider;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.SystemClock;
import dev.pulsecache.transport.Transport;
import dev.pulsecache.transport.TransportFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The dependencies of a {@link ServiceNode} that only code can replace. A node takes time,
 * randomness, threads and links only from here and from its loop, so that it can be simulated.
 *
 * @param random thread-safe, and not for secrets or globally unique ids
 * @param channelFactory opens the sockets that are not links
 * @param handlerCarrier runs every slice of every handler's virtual thread; if null, slices run on
 *     the event loop and on worker threads
 * @param isCompilerBusy whether the JVM that warms up with this node is compiling much
 */
public record NodeOptions(
    Clock clock,
    RandomGenerator random,
    ChannelFactory channelFactory,
    TransportFactory transportFactory,
    @Nullable Executor handlerCarrier,
    MemberProvider memberProvider,
    BooleanSupplier isCompilerBusy) {
  /** The system's clock and discovery, and plaintext on loopback. */
  public static final NodeOptions DEFAULT =
      new NodeOptions(
          SystemClock.INSTANCE,
          () -> ThreadLocalRandom.current().nextLong(),
          ChannelFactory.LOOPBACK,
          ChannelFactory.LOOPBACK,
          null,
          Discovery.SYSTEM,
          () -> false);

  public NodeOptions withClock(Clock newClock) {
    return new NodeOptions(
        newClock,
        random,
        channelFactory,
        transportFactory,
        handlerCarrier,
        memberProvider,
        isCompilerBusy);
  }

  /** Also makes {@code factory} the transport factory. */
  public NodeOptions withChannelFactory(ChannelFactory factory) {
    return new NodeOptions(
        clock, random, factory, factory, handlerCarrier, memberProvider, isCompilerBusy);
  }

  /** Applies {@code decorator} to each transport of the current transport factory. */
  public NodeOptions withTransportDecorator(UnaryOperator<Transport> decorator) {
    TransportFactory factory =
        (loop, clusterName, instanceId, settings) ->
            decorator.apply(
                transportFactory.createTransport(loop, clusterName, instanceId, settings));
    return new NodeOptions(
        clock, random, channelFactory, factory, handlerCarrier, memberProvider, isCompilerBusy);
  }

  /** For the only node of its JVM. */
  public NodeOptions withCompilerMonitor() {
    return new NodeOptions(
        clock,
        random,
        channelFactory,
        transportFactory,
        handlerCarrier,
        memberProvider,
        new CompilerMonitor()::checkBusy);
  }

  public NodeOptions withMemberProvider(MemberProvider provider) {
    return new NodeOptions(
        clock, random, channelFactory, transportFactory, handlerCarrier, provider, isCompilerBusy);
  }
}
