package dev.pulsecache.runtime.handler;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.ReadSet;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.call.DeadlineList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that missed the cache, or a write, from a link or a local client. Event loop only. */
final class IncomingRequest implements DeadlineList.Operation {
  final HostedEndpoint endpoint;
  final Frame.Request frame;

  private final long deadlineNs;
  private final Consumer<Outcome> responder;

  /** The caller's link, or null for a local client. */
  private final @Nullable FrameSink sink;

  private boolean hasReportedCongestion;
  private boolean isDone;

  IncomingRequest(
      HostedEndpoint endpoint,
      Frame.Request frame,
      long deadlineNs,
      @Nullable FrameSink sink,
      Consumer<Outcome> responder) {
    this.endpoint = endpoint;
    this.frame = frame;
    this.deadlineNs = deadlineNs;
    this.sink = sink;
    this.responder = responder;
  }

  /** Returns whether the caller asks for a save, or else the result is likely to be reused. */
  boolean shouldSave() {
    return (sink != null && frame.kind() == RequestKind.READ)
        || endpoint.reuseFilter.admitMiss(frame.key());
  }

  /** A caller that coalesces must learn of a nondeterministic result even if nothing saves it. */
  UnsavedReason getUnsavedReason(ReadSet readSet) {
    UnsavedReason reason = readSet.getUnsavedReason();
    if (reason != null && reason != UnsavedReason.NOT_REQUESTED && !endpoint.isWrite()) {
      return reason;
    }
    return endpoint.mode == CacheMode.OFF ? UnsavedReason.DISABLED : UnsavedReason.NOT_REQUESTED;
  }

  /** Tells the entry service, once, that this request has met a congested instance. */
  void reportCongestion() {
    if (hasReportedCongestion || isDone) {
      return;
    }
    hasReportedCongestion = true;
    if (sink == null) {
      endpoint.entryLimit.recordCongestion();
    } else {
      sink.send(new Frame.Congestion(frame.requestId(), 0));
    }
  }

  @Override
  public long getDeadlineNs() {
    return deadlineNs;
  }

  @Override
  public boolean isDone() {
    return isDone;
  }

  @Override
  public void complete(Outcome outcome) {
    if (!isDone) {
      isDone = true;
      endpoint.counters.recordMiss(outcome);
      responder.accept(outcome);
    }
  }
}
