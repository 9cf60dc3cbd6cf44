package dev.pulsecache.protocol;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message on a link. Arrays are never modified after a frame is constructed. */
@SuppressWarnings("ArrayRecordComponent") // Frames carry primitive arrays to avoid copies.
public sealed interface Frame {
  /** The greatest height of a result, and so the length of the longest cached chain of calls. */
  int MAX_HEIGHT = 16;

  /**
   * Holder to grantor: a call.
   *
   * @param timeoutNs the time that remains until the caller's deadline
   * @param traceContext W3C trace context, opaque to the protocol and hidden from handlers
   * @param clockSample saves a frame of its own if present
   * @param criticalityRank the criticality of the client's request, from 0 (the default) to {@link
   *     #MAX_CRITICALITY_RANK}. It affects only which calls a busy process runs first or sheds.
   */
  record Request(
      long requestId,
      RequestKind kind,
      CallKey key,
      long timeoutNs,
      @Nullable String traceContext,
      @Nullable ClockSample clockSample,
      int criticalityRank)
      implements Frame {
    public static final int MAX_CRITICALITY_RANK = 2;

    public Request(
        long requestId,
        RequestKind kind,
        CallKey key,
        long timeoutNs,
        @Nullable String traceContext) {
      this(requestId, kind, key, timeoutNs, traceContext, null, 0);
    }

    public Request withTimeout(long newTimeoutNs) {
      return new Request(
          requestId, kind, key, newTimeoutNs, traceContext, clockSample, criticalityRank);
    }
  }

  /** Holder to grantor: nothing awaits this read any more. It still gets its one response. */
  record Cancel(long requestId) implements Frame {}

  /** Grantor to holder: the answer to a {@link Request}. */
  sealed interface Response extends Frame {
    long UNKNOWN_SERVICE_TIME = -1;

    /** Returns how long the grantor had the request, or {@link #UNKNOWN_SERVICE_TIME}. */
    long serviceTimeNs();

    Response withServiceTime(long newServiceTimeNs);

    long requestId();

    Status status();

    byte[] body();
  }

  /** A response that must not be cached. */
  record UnsavedResponse(
      long requestId, Status status, byte[] body, UnsavedReason reason, long serviceTimeNs)
      implements Response {
    public UnsavedResponse(long requestId, Status status, byte[] body, UnsavedReason reason) {
      this(requestId, status, body, reason, UNKNOWN_SERVICE_TIME);
    }

    @Override
    public Response withServiceTime(long newServiceTimeNs) {
      return new UnsavedResponse(requestId, status, body, reason, newServiceTimeNs);
    }
  }

  /**
   * A response that is also the save message (R1).
   *
   * @param grantId never reused on a link; both 32-bit halves are small non-negative numbers
   * @param expiry when the result expires regardless of writes, on the holder's clock
   * @param guardIds the grants of earlier {@link Guard} frames without which it is not servable
   * @param runCount see {@code CachedResponse#getRunCount}
   * @param isSuspended whether the grant is suspended from its start (R26); needs cluster version 3
   */
  record SavedResponse(
      long requestId,
      Status status,
      byte[] body,
      long grantId,
      int height,
      @Nullable Expiry expiry,
      long[] guardIds,
      int runCount,
      long serviceTimeNs,
      boolean isSuspended)
      implements Response {
    public SavedResponse(
        long requestId,
        Status status,
        byte[] body,
        long grantId,
        int height,
        @Nullable Expiry expiry,
        long[] guardIds,
        int runCount,
        long serviceTimeNs) {
      this(
          requestId,
          status,
          body,
          grantId,
          height,
          expiry,
          guardIds,
          runCount,
          serviceTimeNs,
          false);
    }

    public SavedResponse(
        long requestId,
        Status status,
        byte[] body,
        long grantId,
        int height,
        @Nullable Expiry expiry,
        long[] guardIds,
        int runCount) {
      this(
          requestId,
          status,
          body,
          grantId,
          height,
          expiry,
          guardIds,
          runCount,
          UNKNOWN_SERVICE_TIME);
    }

    @Override
    public Response withServiceTime(long newServiceTimeNs) {
      return new SavedResponse(
          requestId,
          status,
          body,
          grantId,
          height,
          expiry,
          guardIds,
          runCount,
          newServiceTimeNs,
          isSuspended);
    }
  }

  /** Grantor to holder: a grant without content, on which later saved responses rely (R15). */
  record Guard(long grantId, int height, boolean isSuspended) implements Frame {
    public Guard(long grantId, int height) {
      this(grantId, height, false);
    }
  }

  /** Grantor to holder: stop serving these grants (R2). Each has one of {@code revocations}. */
  record Invalidate(long[] grantIds, List<Revocation> revocations) implements Frame {
    public Invalidate(long[] grantIds) {
      this(grantIds, Collections.nCopies(grantIds.length, Revocation.UNKNOWN));
    }
  }

  /** Grantor to holder: only secondary deadlines extend these grants from now on (R20, R26). */
  record Suspend(long[] grantIds) implements Frame {}

  /** Grantor to holder: leases extend these suspended grants again (R20). */
  record Resume(long[] grantIds) implements Frame {}

  /**
   * Holder to grantor: nothing derived from these invalidated grants is servable (R3).
   *
   * @param resultCounts for statistics, per grant: the results that its invalidation has reached
   */
  record Ack(long[] grantIds, int[] resultCounts) implements Frame {
    public Ack(long[] grantIds) {
      this(grantIds, new int[grantIds.length]);
    }
  }

  /** Holder to grantor: these grants were removed, and nothing depends on them (R12). */
  record Release(long[] grantIds) implements Frame {}

  /** Grantor to holder: a write is about to give this grant's call the given content (R14). */
  record Probe(long grantId, Status status, byte[] body, Revocation revocation) implements Frame {
    public Probe(long grantId, Status status, byte[] body) {
      this(grantId, status, body, Revocation.UNKNOWN);
    }
  }

  /** Holder to grantor: what still derives from this grant also holds for the probed content. */
  record Keep(long grantId) implements Frame {}

  /** Holder to grantor: a sample of the holder's monotonic clock (R5). */
  record ClockSample(long timestampNs) implements Frame {}

  /**
   * Grantor to holder: grants not invalidated before this frame are valid until a deadline (R5).
   *
   * @param heightMask bit h is set if height h is included
   * @param deadlinesNs on the holder's clock, one per set bit, in ascending order of height
   * @param rounds the round number of each deadline (R13)
   * @param position from an origin: the grants that this frame extends hold at this position (R17)
   */
  record Lease(
      long leaseDurationNs,
      int heightMask,
      long[] deadlinesNs,
      long[] rounds,
      @Nullable StorePosition position,
      long @Nullable [] secondaryDeadlinesNs)
      implements Frame {
    public Lease(
        long leaseDurationNs,
        int heightMask,
        long[] deadlinesNs,
        long[] rounds,
        @Nullable StorePosition position) {
      this(leaseDurationNs, heightMask, deadlinesNs, rounds, position, null);
    }
  }

  /**
   * Grantor to holder: a shard beneath the grantor is changing its leader, so suspended results
   * will probably resume soon (R23). It holds until the next such frame.
   *
   * @param distance the number of links from the grantor to that shard, or {@link #NONE}
   */
  record ShardOutage(int distance) implements Frame {
    /** More links than any result has beneath it. */
    public static final int NONE = MAX_HEIGHT + 1;
  }

  /** Holder to grantor: send no lease and save nothing until the next clock sample (R19). */
  record EndLease() implements Frame {}

  /** Holder to grantor, as the first frame: an id that no other link in the cluster has (R18). */
  record Identify(long linkId) implements Frame {}

  /** Holder to grantor: these links are closed, and nothing depends on their grants (R18). */
  record Retire(long[] linkIds) implements Frame {}

  /**
   * Holder to origin: grant these calls again if they are unchanged since {@code position} (R17).
   */
  record Reclaim(StorePosition position, List<CallKey> calls) implements Frame {}

  /**
   * Origin to holder: for each call of the oldest unanswered {@link Reclaim}, a grant id or a
   * constant.
   */
  record Reclaimed(long[] grantIds) implements Frame {
    /** The answer may have changed. */
    public static final long REFUSED = -1;

    /** The call is no read of a single key. Its content shows whether it has changed. */
    public static final long RESEND = -2;
  }

  /**
   * Either direction: the instance that can report the sender's exit (R24).
   *
   * @param processId names the sender's record in the {@code ExitRegistry} of its host
   */
  record Witness(long processId, String instanceId, String host, int port) implements Frame {}

  /** To a witness: report the exit of this process, until this link closes (R24). */
  record ExitQuery(long processId) implements Frame {}

  /**
   * From a witness: the process of this link's {@link ExitQuery} has exited (R24).
   *
   * @param isReleased whether nothing derived from that process's entries is servable either
   */
  record ExitNotice(boolean isReleased) implements Frame {}

  /** To a witness: nothing derived from this link to the exited process is servable (R24). */
  record SuspensionDone(long processId, long linkId) implements Frame {}

  /** Grantor to holder: confirm the earlier invalidations and suspensions of a height (R24). */
  record Fence(long fenceId, int height) implements Frame {}

  /** Holder to grantor: they have taken effect at every level above the grantor. */
  record FenceAck(long fenceId, int height) implements Frame {}

  /** Asks the peer's event loop to answer at once. */
  record Ping() implements Frame {}

  /** The answer to the oldest unanswered {@link Ping}. */
  record Pong() implements Frame {}

  /** Holder to grantor: the answer to its {@link Ping} (R21). */
  record HolderPong(boolean hasCallers) implements Frame {}

  /** The availability zone of a service instance, on a leased link (R9, R21). */
  record Zone(String name) implements Frame {}

  /** Grantor to holder: the grantor is draining. Migrate the entries, and close the link. */
  record GoAway() implements Frame {}

  /**
   * Grantor to holder: an outstanding request has met a congested process. Each caller passes it on
   * at once, so that the entry service admits less.
   *
   * @param sourceId has its top bit set for a stall, and clear for a queue
   */
  record Congestion(long requestId, int sourceId) implements Frame {}
}
