package dev.pulsecache.runtime;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.runtime.routing.NameResolver;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.SystemClock;
import dev.pulsecache.transport.Transport;
import dev.pulsecache.transport.TransportFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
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
 */
public record NodeOptions(
    Clock clock,
    RandomGenerator random,
    ChannelFactory channelFactory,
    TransportFactory transportFactory,
    @Nullable Executor handlerCarrier,
    NameResolver nameResolver) {
  /** The system's clock and resolver, and plaintext on loopback. */
  public static final NodeOptions DEFAULT =
      new NodeOptions(
          SystemClock.INSTANCE,
          () -> ThreadLocalRandom.current().nextLong(),
          ChannelFactory.LOOPBACK,
          ChannelFactory.LOOPBACK,
          null,
          NameResolver.SYSTEM);

  public NodeOptions withClock(Clock newClock) {
    return new NodeOptions(
        newClock, random, channelFactory, transportFactory, handlerCarrier, nameResolver);
  }

  /** Also makes {@code factory} the transport factory. */
  public NodeOptions withChannelFactory(ChannelFactory factory) {
    return new NodeOptions(clock, random, factory, factory, handlerCarrier, nameResolver);
  }

  /** Applies {@code decorator} to each transport of the current transport factory. */
  public NodeOptions withTransportDecorator(UnaryOperator<Transport> decorator) {
    TransportFactory factory =
        (loop, clusterName, instanceId, settings) ->
            decorator.apply(
                transportFactory.createTransport(loop, clusterName, instanceId, settings));
    return new NodeOptions(clock, random, channelFactory, factory, handlerCarrier, nameResolver);
  }

  public NodeOptions withNameResolver(NameResolver resolver) {
    return new NodeOptions(
        clock, random, channelFactory, transportFactory, handlerCarrier, resolver);
  }
}
