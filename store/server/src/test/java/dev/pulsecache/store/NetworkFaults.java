package dev.pulsecache.store;

import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Silently delays the bytes that processes receive, as TCP does across a partition. */
public final class NetworkFaults {
  private volatile BiPredicate<String, String> isBlocked = (_, _) -> false;
  private final Map<List<String>, Duration> delaysByPath = new ConcurrentHashMap<>();

  private record Event(long dueNs, @Nullable Object message, Runnable delivery) {}

  /** Blocks the traffic for which {@code filter} accepts the sender's and the receiver's id. */
  public void blockTraffic(BiPredicate<String, String> filter) {
    isBlocked = filter;
  }

  public void isolateProcess(String id) {
    blockTraffic((sender, receiver) -> sender.equals(id) || receiver.equals(id));
  }

  public void delayTraffic(String senderId, String receiverId, Duration delay) {
    delaysByPath.put(List.of(senderId, receiverId), delay);
  }

  /** Delivers everything that was blocked. */
  public void unblockTraffic() {
    blockTraffic((_, _) -> false);
  }

  ChannelCustomizer createCustomizer(String receiverId) {
    return channel -> channel.pipeline().addLast(new InboundQueue(receiverId));
  }

  private final class InboundQueue extends ChannelInboundHandlerAdapter {
    private final String receiverId;
    private final Queue<Event> events = new ArrayDeque<>();

    InboundQueue(String receiverId) {
      this.receiverId = receiverId;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      enqueueEvent(context, message, () -> context.fireChannelRead(message));
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      enqueueEvent(context, /* message= */ null, context::fireChannelReadComplete);
    }

    /** An event loop that stops cancels the scheduled delivery. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      events.forEach(event -> ReferenceCountUtil.release(event.message));
      events.clear();
    }

    private void enqueueEvent(
        ChannelHandlerContext context, @Nullable Object message, Runnable event) {
      Duration delay =
          delaysByPath.getOrDefault(List.of(getSenderId(context), receiverId), Duration.ZERO);
      events.add(new Event(System.nanoTime() + delay.toNanos(), message, event));
      if (events.size() == 1) {
        deliverEvents(context);
      }
    }

    private static String getSenderId(ChannelHandlerContext context) {
      return String.valueOf(context.channel().attr(ChannelFactory.PEER_ID).get());
    }

    private void deliverEvents(ChannelHandlerContext context) {
      String senderId = getSenderId(context);
      while (!events.isEmpty()) {
        if (isBlocked.test(senderId, receiverId) || System.nanoTime() < events.element().dueNs) {
          var _ =
              context.executor().schedule(() -> deliverEvents(context), 5, TimeUnit.MILLISECONDS);
          return;
        }
        events.remove().delivery.run();
      }
    }
  }
}
