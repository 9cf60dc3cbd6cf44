package dev.pulsecache.launcher;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.runtime.call.UntrackedCache;
import dev.pulsecache.store.WriteOrder;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.SystemClock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The dependencies of a {@link PulseProcess} that only code can replace. No cluster file reaches
 * them, because some break the consistency guarantees on purpose.
 *
 * @param channelCustomizer applied to every link and Raft connection
 * @param untrackedCache replaces the cache manager at callers; unsafe
 * @param writeOrder how a store replica orders invalidation and commit; only the default is safe
 * @param startListener runs before the process reports ready, and may add admin routes
 */
public record ProcessOptions(
    Clock clock,
    ChannelCustomizer channelCustomizer,
    @Nullable UntrackedCache untrackedCache,
    WriteOrder writeOrder,
    Consumer<PulseProcess> startListener) {
  public static final ProcessOptions DEFAULT =
      new ProcessOptions(
          SystemClock.INSTANCE, ChannelCustomizer.NONE, null, WriteOrder.STRICT, _ -> {});

  public ProcessOptions withClock(Clock clock) {
    return new ProcessOptions(clock, channelCustomizer, untrackedCache, writeOrder, startListener);
  }

  public ProcessOptions withChannelCustomizer(ChannelCustomizer channelCustomizer) {
    return new ProcessOptions(clock, channelCustomizer, untrackedCache, writeOrder, startListener);
  }

  public ProcessOptions withUntrackedCache(@Nullable UntrackedCache untrackedCache) {
    return new ProcessOptions(clock, channelCustomizer, untrackedCache, writeOrder, startListener);
  }

  public ProcessOptions withWriteOrder(WriteOrder writeOrder) {
    return new ProcessOptions(clock, channelCustomizer, untrackedCache, writeOrder, startListener);
  }

  public ProcessOptions withStartListener(Consumer<PulseProcess> startListener) {
    return new ProcessOptions(clock, channelCustomizer, untrackedCache, writeOrder, startListener);
  }
}
