package dev.pulsecache.launcher;

import dev.pulsecache.http.OutcomeFetcher;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.SystemClock;
import dev.pulsecache.transport.Transport;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The dependencies of a {@link PulseProcess} that only code can replace. No cluster file reaches
 * them, because some break the consistency guarantees on purpose.
 *
 * @param channelCustomizer applied to every link and Raft connection
 * @param transportDecorator wraps the transport, and so sees every link and frame of the process
 * @param fetcherDecorator wraps the gateway's access to its node
 * @param startListener runs before the process reports ready, and may add admin routes
 */
public record ProcessOptions(
    Clock clock,
    ChannelCustomizer channelCustomizer,
    UnaryOperator<Transport> transportDecorator,
    UnaryOperator<OutcomeFetcher> fetcherDecorator,
    Consumer<PulseProcess> startListener) {
  public static final ProcessOptions DEFAULT =
      new ProcessOptions(
          SystemClock.INSTANCE,
          ChannelCustomizer.NONE,
          UnaryOperator.identity(),
          UnaryOperator.identity(),
          _ -> {});

  public ProcessOptions withClock(Clock clock) {
    return new ProcessOptions(
        clock, channelCustomizer, transportDecorator, fetcherDecorator, startListener);
  }

  public ProcessOptions withChannelCustomizer(ChannelCustomizer channelCustomizer) {
    return new ProcessOptions(
        clock, channelCustomizer, transportDecorator, fetcherDecorator, startListener);
  }

  public ProcessOptions withTransportDecorator(UnaryOperator<Transport> transportDecorator) {
    return new ProcessOptions(
        clock, channelCustomizer, transportDecorator, fetcherDecorator, startListener);
  }

  public ProcessOptions withFetcherDecorator(UnaryOperator<OutcomeFetcher> fetcherDecorator) {
    return new ProcessOptions(
        clock, channelCustomizer, transportDecorator, fetcherDecorator, startListener);
  }

  public ProcessOptions withStartListener(Consumer<PulseProcess> startListener) {
    return new ProcessOptions(
        clock, channelCustomizer, transportDecorator, fetcherDecorator, startListener);
  }
}
