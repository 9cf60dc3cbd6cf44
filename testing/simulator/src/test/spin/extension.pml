/*
 * R25: one key, one holder whose link belongs to leader 0, and two successors. A deposed leader
 * keeps working, but commits nothing. Time is discrete, and all clocks have the same rate. The
 * other models justify the abstraction of a barrier: its invalidation arrives, or times out with
 * the last lease. The entry is never reclaimed, because it then no longer depends on this link.
 * MAX_TIME bounds the clock, and WEAKEN_ macros remove one clause each.
 */

#define LEASE 2
#define LEADER_COUNT 3

byte now, leader;

/* The committed log. */
byte value;
byte lastContact; /* The latest start of a successful check, or of a committed proposal. */
bool isRegistered = true, hasBlockRow;

/* By leader. */
byte leaseLimit[LEADER_COUNT], silenceStart[LEADER_COUNT], extensionEnd[LEADER_COUNT];
bool isInherited[LEADER_COUNT], hasInheritedBlock[LEADER_COUNT];
bool isInvalidated; /* By leader 0. */

/* The holder. */
bool isValid = true, isClosed, isRetired, hasPendingInvalidation;
byte deadline;

/* One exchange at a time, each step of which takes any time. */
mtype = { NONE, REQUESTED, GRANTED };
mtype exchange = NONE;
byte target, requestedDeadline, silence;

#define hasBarrierPassed (!isValid || (isInvalidated && now >= leaseLimit[0]))

#ifdef WEAKEN_R25_INHERITED
#define isLinkInherited true
#else
#define isLinkInherited (isInherited[target])
#endif

#ifdef WEAKEN_R25_BLOCKS
#define hasNoBlock true
#else
#define hasNoBlock (!hasInheritedBlock[target])
#endif

#ifdef WEAKEN_R25_SILENCE
#define isLogBeforeDeadline true
#else
#define isLogBeforeDeadline (now - silence < deadline)
#endif

#ifdef WEAKEN_R25_RETIRED
#define isNotRetired true
#else
#define isNotRetired (!isRetired)
#endif

inline commitWrite() {
  value = 1;
#ifndef WEAKEN_R25_PROPOSAL_AGE
  lastContact = now
#endif
}

inline retireLink(l) {
  isInherited[l] = false;
  extensionEnd[l] = 0
}

active proctype step() {
  byte l = 1;
  bool isFresh;
end:
  do
  :: l = 3 - l
  :: d_step { now < MAX_TIME -> now++ }
  :: d_step { leader < LEADER_COUNT - 1 ->
       leader++;
       silenceStart[leader] = lastContact;
       isInherited[leader] = isRegistered;
       hasInheritedBlock[leader] = hasBlockRow }
  :: d_step { leader > 0 -> leaseLimit[leader] = now + LEASE; lastContact = now }

  /* Leader 0. */
  :: d_step { leader == 0 && isRegistered && !isInvalidated ->
       leaseLimit[0] = now + LEASE; lastContact = now }
  :: d_step { !isClosed && !isInvalidated -> deadline = leaseLimit[0] }
  :: isInvalidated = true
  :: d_step { isInvalidated && !isClosed -> hasPendingInvalidation = true }
  :: d_step { leader == 0 && hasBarrierPassed -> commitWrite() }
  :: d_step { leader == 0 && now >= leaseLimit[0] -> isRegistered = false }

  /* R22: a member of a logged group passes its barrier at leader 0, and commits elsewhere. */
  :: d_step { leader == 0 -> hasBlockRow = true }
  :: d_step { hasBlockRow && hasBarrierPassed -> value = 1 }
  :: d_step { hasBlockRow -> hasBlockRow = false; lastContact = now }

  /* The successors. */
  :: d_step { exchange == REQUESTED && isLinkInherited && hasNoBlock ->
#ifndef WEAKEN_R25_WRITE_DELAY
       extensionEnd[target] = leaseLimit[target];
#endif
       silence = now - silenceStart[target];
       exchange = GRANTED }
  :: d_step { l <= leader && now >= silenceStart[l] + LEASE && now >= extensionEnd[l] ->
       retireLink(l) }
  :: d_step { l <= leader && isRetired -> retireLink(l) }
  :: d_step { leader > 0 && !isInherited[leader] -> isRegistered = false }
  :: d_step { leader > 0 && !isInherited[leader] -> commitWrite() }

  /* The holder. */
  :: isClosed = true
  :: d_step { hasPendingInvalidation -> isValid = false; hasPendingInvalidation = false }
  :: d_step { isClosed && (!isValid || now >= deadline) -> isRetired = true }
  :: d_step { isClosed && exchange == NONE && leaseLimit[l] > deadline ->
       exchange = REQUESTED; target = l; requestedDeadline = leaseLimit[l] }
  :: d_step { exchange == GRANTED && isLogBeforeDeadline && isNotRetired ->
       deadline = requestedDeadline }
  :: d_step { exchange = NONE; target = 0; requestedDeadline = 0; silence = 0 }
  :: d_step { isValid && now < deadline -> isFresh = value == 0; assert(isFresh) }
  od
}
