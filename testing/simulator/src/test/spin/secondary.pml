/*
 * R26: suspended responses are servable under secondary deadlines. A source grants one response to
 * a chain of three holders, of which the first two save a result and grant it to the next.
 *
 * As in protocol.pml, a deadline is one bit, which says whether it is later than the instant T of
 * the check. The write commits before T if its invalidation times out by then (R7), or if the
 * source has exited and its caller has confirmed that (R24). Acknowledgements, guards and migration
 * are left to the other models and to the simulator. A link may enter and leave R5's minimum at any
 * step. WEAKEN_ macros remove one clause each.
 */
#define LEVEL_COUNT 3
#define TOP (LEVEL_COUNT - 1)

#define ABSENT 0
#define VALID 1
#define INVALID 2

mtype = { SAVED, LEASE, INVALIDATE, SUSPEND, RESUME, FENCE };

/* A holder, with its link to the level below and its grant to the level above. */
typedef Level {
  unsigned entry : 2;
  unsigned isSuspendedByInput : 1;
  unsigned isSuspendedByLink : 1;
  unsigned deadline : 1;
  unsigned secondaryDeadline : 1;
  unsigned isInMinimum : 1;
  unsigned result : 2;
  unsigned isResultSuspended : 1;
  unsigned limit : 1;
  unsigned secondaryLimit : 1;
  unsigned maxSecondaryLimit : 1;
  unsigned sentLimit : 1;
  unsigned sentSecondaryLimit : 1;
  unsigned isGranted : 1;
  unsigned hasHadSuspendedGrant : 1;
  unsigned isUnfenced : 1
};

Level levels[LEVEL_COUNT];
chan frames[LEVEL_COUNT] = [4] of { mtype, bit, bit };

bit sourceLimit, hasSourceGranted, isWriteBegun, hasTimedOut, hasExited, isConfirmed;
bool isFresh = true;

#define self levels[i]
#define isEntrySuspended(j) (levels[j].isSuspendedByInput || levels[j].isSuspendedByLink)
#define canSend (i == TOP || len(frames[(i + 1) % LEVEL_COUNT]) < 3)

#ifdef WEAKEN_R26_HIT
#define selectDeadline(isSuspended, primary, secondary) (primary)
#else
#define selectDeadline(isSuspended, primary, secondary) ((!(isSuspended) && (primary)) || (secondary))
#endif
#define isServable(j) \
  ((levels[j].entry == VALID \
       && selectDeadline(isEntrySuspended(j), levels[j].deadline, levels[j].secondaryDeadline)) \
   || (levels[j].result == VALID \
       && selectDeadline(levels[j].isResultSuspended, levels[j].limit, levels[j].secondaryLimit)))

#ifdef WEAKEN_R26_R6
#define requiredSecondaryDeadline 0
#else
#define requiredSecondaryDeadline self.maxSecondaryLimit
#endif
#ifdef WEAKEN_R26_PRIMARY_R6
#define isPrimaryR6Waived isEntrySuspended(i)
#else
#define isPrimaryR6Waived self.isSuspendedByLink
#endif
#define passesPrimaryR6 (self.isInMinimum && self.deadline >= self.limit)

inline updateResult() {
  if
  :: self.result == VALID && self.isResultSuspended != isEntrySuspended(i) ->
    self.isResultSuspended = isEntrySuspended(i);
    if
    :: self.isGranted ->
      frames[i + 1] ! (self.isResultSuspended -> SUSPEND : RESUME), 0, 0;
      self.hasHadSuspendedGrant = true;
      self.isUnfenced = true
    :: else
    fi
  :: else
  fi
}

inline suspendLink() {
  self.isInMinimum = false;
  self.isSuspendedByLink = self.entry == VALID;
  updateResult()
}

/* R24. Confirmations take effect at once. */
inline cancelSecondaryLease() {
#ifndef WEAKEN_R26_CANCEL_DEADLINE
  self.secondaryDeadline = 0;
#endif
#ifndef WEAKEN_R26_CANCEL_LIMIT
  self.secondaryLimit = 0;
#endif
  if
#ifdef WEAKEN_R26_FENCE
  :: self.isUnfenced ->
#else
  :: self.isUnfenced || (self.hasHadSuspendedGrant && self.sentSecondaryLimit) ->
#endif
    self.sentSecondaryLimit = 0;
    frames[i + 1] ! FENCE, 0, 0
  :: else -> isConfirmed = true
  fi
}

inline receiveFrame() {
  frames[i] ? kind, first, second;
  if
  :: kind == SAVED ->
    self.entry = VALID;
    self.isSuspendedByInput = first;
    self.isSuspendedByLink = i == 0 && !self.isInMinimum /* The source may be a store leader. */
  :: kind == LEASE ->
    self.deadline = self.deadline || first;
    self.secondaryDeadline = self.secondaryDeadline || second
  :: kind == INVALIDATE ->
    self.entry = INVALID;
    self.isSuspendedByInput = false;
    self.isSuspendedByLink = false;
    if
    :: self.isGranted -> frames[i + 1] ! INVALIDATE, 0, 0; self.isUnfenced = true
    :: else
    fi;
    self.result = (self.result == VALID -> INVALID : self.result)
  :: kind == SUSPEND || kind == RESUME ->
    self.isSuspendedByInput = kind == SUSPEND;
    updateResult()
  :: kind == FENCE -> cancelSecondaryLease()
  fi;
  kind = 0; first = 0; second = 0
}

proctype Holder(byte i) {
  mtype kind;
  bit first, second;
end:
  do
  :: d_step { len(frames[i]) > 0 && canSend && !(i == 0 && hasExited) -> receiveFrame() }
  :: d_step { i < TOP && !self.isInMinimum && !(i == 0 && hasExited) -> self.isInMinimum = true }
  :: d_step { self.isInMinimum && canSend -> suspendLink() }
  :: d_step {
       self.isSuspendedByLink && passesPrimaryR6 && canSend ->
       self.isSuspendedByLink = false;
       updateResult()
     }
  :: d_step { i < TOP && (!self.isInMinimum || self.deadline) -> self.limit = 1 }
  :: d_step {
#ifdef WEAKEN_R26_MINIMUM
       self.limit ->
#else
       self.limit && (!isEntrySuspended(i) || self.secondaryDeadline) ->
#endif
       self.secondaryLimit = 1;
       self.maxSecondaryLimit = 1
     }
  :: d_step { /* R1, R6. */
       (i < TOP && self.entry == VALID && self.result == ABSENT
           && (passesPrimaryR6 || isPrimaryR6Waived)
           && (!isEntrySuspended(i) || self.secondaryDeadline >= requiredSecondaryDeadline)) ->
       self.result = VALID;
#ifndef WEAKEN_R26_SAVE_SUSPENDED
       self.isResultSuspended = isEntrySuspended(i)
#endif
     }
  :: d_step {
       (self.result == VALID && !self.isGranted && canSend
#ifndef WEAKEN_R26_GRANT
           && (!self.isResultSuspended || self.sentSecondaryLimit <= self.secondaryLimit)
#endif
       ) ->
       self.isGranted = true;
       self.hasHadSuspendedGrant = self.isResultSuspended;
#ifdef WEAKEN_R26_GRANT_SUSPENDED
       frames[i + 1] ! SAVED, 0, 0
#else
       frames[i + 1] ! SAVED, self.isResultSuspended, 0
#endif
     }
  :: d_step {
       (self.limit > self.sentLimit || self.secondaryLimit > self.sentSecondaryLimit) && canSend ->
       self.sentLimit = self.limit;
       self.sentSecondaryLimit = self.sentSecondaryLimit || self.secondaryLimit;
       frames[i + 1] ! LEASE, self.limit, self.secondaryLimit
     }
  :: d_step { /* The witness reports the source's exit. */
       i == 0 && !hasExited && canSend ->
       hasExited = true;
       suspendLink();
       cancelSecondaryLease()
     }
  od
}

init {
  atomic { run Holder(0); run Holder(1); run Holder(2) };
end:
  do
  :: d_step { !sourceLimit -> sourceLimit = 1; frames[0] ! LEASE, 1, 1 }
  :: d_step { !hasSourceGranted -> hasSourceGranted = true; frames[0] ! SAVED, 0, 0 }
  :: d_step {
       hasSourceGranted && !isWriteBegun ->
       isWriteBegun = true;
       hasTimedOut = !sourceLimit;
       frames[0] ! INVALIDATE, 0, 0
     }
  :: d_step {
       hasTimedOut || isConfirmed ->
       isFresh = !(isServable(0) || isServable(1) || isServable(2));
       assert(isFresh)
     }
  od
}
