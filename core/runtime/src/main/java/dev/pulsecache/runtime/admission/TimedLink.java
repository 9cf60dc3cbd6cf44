package dev.pulsecache.runtime.admission;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.transport.ForwardingLink;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.Function;

/**
 * An accepted link that adds its service time to each response. The caller subtracts it from the
 * round trip, which leaves the transit time. Event loop only.
 */
public final class TimedLink extends ForwardingLink {
  private static final long NO_ARRIVAL = Long.MIN_VALUE;

  private final Clock clock;
  private final Long2LongOpenHashMap arrivalNsByRequestId = new Long2LongOpenHashMap(4);

  private TimedLink(Link link, Clock clock) {
    super(link);
    this.clock = clock;
    arrivalNsByRequestId.defaultReturnValue(NO_ARRIVAL);
  }

  /** Returns an acceptor that passes timed links to {@code acceptor}. */
  public static Function<Link, LinkListener> wrapAcceptor(
      Clock clock, Function<Link, LinkListener> acceptor) {
    return link -> {
      var timedLink = new TimedLink(link, clock);
      LinkListener listener = acceptor.apply(timedLink);
      return new LinkListener() {
        @Override
        public void onFrame(Frame frame) {
          if (frame instanceof Frame.Request request) {
            timedLink.arrivalNsByRequestId.put(request.requestId(), clock.getMonotonicNs());
          }
          listener.onFrame(frame);
        }

        @Override
        public void onClosed(String reason) {
          listener.onClosed(reason);
        }
      };
    };
  }

  @Override
  public void send(Frame frame) {
    super.send(frame instanceof Frame.Response response ? addServiceTime(response) : frame);
  }

  private Frame addServiceTime(Frame.Response response) {
    long arrivalNs = arrivalNsByRequestId.remove(response.requestId());
    return arrivalNs == NO_ARRIVAL
        ? response
        : response.withServiceTime(clock.getMonotonicNs() - arrivalNs);
  }
}
