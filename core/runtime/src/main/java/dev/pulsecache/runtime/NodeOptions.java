package dev.pulsecache.runtime;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.runtime.call.UntrackedCache;
import dev.pulsecache.runtime.routing.NameResolver;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.SystemClock;
import org.jspecify.annotations.Nullable;

/** The dependencies of a {@link ServiceNode} that only code can replace. */
public record NodeOptions(
    Clock clock,
    ChannelFactory channelFactory,
    NameResolver nameResolver,
    @Nullable UntrackedCache untrackedCache) {
  /** The system's clock and resolver, and plaintext on loopback. */
  public static final NodeOptions DEFAULT =
      new NodeOptions(SystemClock.INSTANCE, ChannelFactory.LOOPBACK, NameResolver.SYSTEM, null);

  public NodeOptions withClock(Clock newClock) {
    return new NodeOptions(newClock, channelFactory, nameResolver, untrackedCache);
  }

  public NodeOptions withChannelFactory(ChannelFactory factory) {
    return new NodeOptions(clock, factory, nameResolver, untrackedCache);
  }

  public NodeOptions withNameResolver(NameResolver resolver) {
    return new NodeOptions(clock, channelFactory, resolver, untrackedCache);
  }

  public NodeOptions withUntrackedCache(@Nullable UntrackedCache cache) {
    return new NodeOptions(clock, channelFactory, nameResolver, cache);
  }
}
