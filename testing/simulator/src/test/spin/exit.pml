/*
 * R24: a chain of an origin, an instance that may be killed, its caller and a gateway, with one
 * cached response and one write. Links may be reset at any time, and frames may be delayed forever.
 * No lease lapses, so the write commits only on a release by the witness.
 * protocol.pml justifies treating an invalidation like a suspension. WEAKEN_ macros remove one
 * clause each.
 */

mtype = { RESPONSE, SUSPEND, FENCE };

chan toCaller = [1] of { mtype };
chan toGateway = [3] of { mtype };

bool isFresh = true, isAlive = true, isWritten, isReleased;
bool isOriginLinkClosed, isCallerLinkClosed, isGatewayLinkClosed;

/* The instance. */
bool hasGranted, isCallerRecorded;

/* The caller. It forwards a suspension in a later slice than that in which it changes the entry. */
bool hasEntry, isEntrySuspended, hasResult, isResultSuspended, hasGrantedResult;
bool isExitKnown, isSuspensionBatched, isUnfenced, isFenceSent, isFenceAcked, isConfirmed;

/* The gateway, which may take a frame and apply it in a later slice. */
bool hasPage, isPageSuspended, isSuspensionQueued;

#define isNothingStale \
  (!isWritten || \
   !(isAlive || (hasEntry && !isEntrySuspended) || (hasResult && !isResultSuspended) || \
     (hasPage && !isPageSuspended)))

#ifdef WEAKEN_R24_EXIT
#define hasExited isOriginLinkClosed
#else
#define hasExited (!isAlive)
#endif

#ifdef WEAKEN_R24_CALLERS
#define areCallersConfirmed true
#else
#define areCallersConfirmed (!isCallerRecorded || isConfirmed)
#endif

#ifdef WEAKEN_R24_RECORD_FIRST
#define mayGrant true
#else
#define mayGrant isCallerRecorded
#endif

#ifdef WEAKEN_R24_OWN_TASKS
#define areTasksDone true
#else
#define areTasksDone (!hasEntry || isEntrySuspended)
#endif

#ifdef WEAKEN_R24_FENCE_ORDER
#define maySendFence true
#else
#define maySendFence (!isSuspensionBatched)
#endif

#if defined(WEAKEN_R24_FENCE)
#define areHoldersConfirmed true
#elif defined(WEAKEN_R24_CLOSED_LINK)
#define areHoldersConfirmed (!isUnfenced || isFenceAcked || isGatewayLinkClosed)
#else
#define areHoldersConfirmed (!isUnfenced || isFenceAcked)
#endif

#ifdef WEAKEN_R24_HOLDER_TASKS
#define mayAckFence true
#else
#define mayAckFence (!isSuspensionQueued)
#endif

active proctype cluster() {
  mtype frame;
end:
  do
  :: isAlive = false
  :: isOriginLinkClosed = true
  :: isCallerLinkClosed = true
  :: isGatewayLinkClosed = true

  /* The instance. */
  :: d_step { isAlive -> isCallerRecorded = true }
  :: atomic { isAlive && !hasGranted && mayGrant -> hasGranted = true; toCaller!RESPONSE }

  /* The caller. */
  :: atomic { !isCallerLinkClosed && nempty(toCaller) -> toCaller?frame; hasEntry = true }
  :: d_step { hasEntry && !isEntrySuspended && !hasResult -> hasResult = true }
  :: atomic {
       hasResult && !isResultSuspended && !hasGrantedResult ->
       hasGrantedResult = true; toGateway!RESPONSE
     }
  :: d_step { isCallerLinkClosed && hasExited -> isExitKnown = true }
  :: d_step {
       isExitKnown && hasEntry && !isEntrySuspended ->
       isEntrySuspended = true; isResultSuspended = hasResult;
       isSuspensionBatched = hasGrantedResult; isUnfenced = hasGrantedResult
     }
  :: atomic { isSuspensionBatched -> isSuspensionBatched = false; toGateway!SUSPEND }
  :: atomic { isUnfenced && !isFenceSent && maySendFence -> isFenceSent = true; toGateway!FENCE }
  :: d_step { isExitKnown && areTasksDone && areHoldersConfirmed -> isConfirmed = true }

  /* The gateway. */
  :: atomic { !isGatewayLinkClosed && toGateway?[RESPONSE] -> toGateway?frame; hasPage = true }
  :: atomic {
       !isGatewayLinkClosed && toGateway?[SUSPEND] -> toGateway?frame; isSuspensionQueued = true
     }
  :: d_step { isSuspensionQueued -> isSuspensionQueued = false; isPageSuspended = true }
  :: atomic {
       !isGatewayLinkClosed && toGateway?[FENCE] && mayAckFence ->
       toGateway?frame; isFenceAcked = true
     }

  /* The witness and the origin. */
  :: d_step { hasExited && areCallersConfirmed -> isReleased = true }
  :: d_step { isOriginLinkClosed && isReleased -> isWritten = true }
  :: d_step { isFresh = isNothingStale; assert(isFresh) }
  od
}
