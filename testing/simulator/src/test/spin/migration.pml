/*
 * A holder that moves its dependencies between links (R9, R10, R16 to R18, R20), on one key.
 *
 *     grantor --+
 *               +--> holder --> gateway      An arrow is a link, from grantor to holder.
 *     grantor --+
 *
 * The holder has one handler's result, the page. LINK_COUNT (2 or 3) bounds the links that exist at
 * once. A retired link is reused, so the numbers of resets, late links, changes of leader,
 * migrations and writes are unbounded. A link has at most one response, one guard and one LEASE in
 * flight.
 *
 * -DSTORE            The grantors are the leaders of one shard, not the instances of one service.
 * -DNO_CONTENT       With -DSTORE: responses have no bytes, and handlers read the value elsewhere.
 * -DGUARDS           A response may name a guard (R15). A write then reaches only the guard,
 * -DUNRELATED_GUARDS or with this macro only the response.
 * -DHOT_RESPONSES    The holder may save a guard for a response.
 * -DHOT_GUARDS       The holder may save a guard for a grantor's guard.
 * -DEARLY_CUTOFF     Adds R14, on a key with VALUE_COUNT values.
 * -DSUSPENSION       Adds R20. Without it, the leases above a late link lapse until it is given up.
 * -DSUSPENDED_GRANTS With -DSUSPENSION: a service grantor may send SUSPEND and RESUME.
 * -DSILENT_LINKS     A leader may remove the id of an open link whose lease has passed (R10).
 * -DLEASED           Each link opens with a lease that outlasts T,
 * -DONE_LATE_LINK    or with this macro each link but the first.
 * -DWEAKEN_*         Removes one clause, and must yield a stale value.
 *
 * The abstractions of protocol.pml apply: a deadline is one bit, which says whether it is later
 * than the instant T of the check, and frames from holder to grantor take effect at once. Also:
 *
 * Grantors. protocol.pml checks that a write commits only when each grant derived from the key is
 * gone, timed out or kept. This model assumes that and records only those grants. A grantor may
 * grant, probe and invalidate at any step. A write commits in the step of its proposal, since
 * nothing is granted in between. A crashed or paused process is one that takes no steps.
 *
 * Positions. One bit says whether the key is unchanged since a position. A leader may refuse any
 * RECLAIM, which covers a history that was truncated or that starts at a snapshot. A deposed leader
 * that has missed a write may grant any.
 *
 * Holder. It may replace any entry and give up any link at any step, which covers every timeout,
 * draining grantors and R19. A revocation is one step; the implementation does it in slices. Only
 * those suspensions are modelled during which a limit passes T, since others only disable steps.
 *
 * Gateway. It holds every result from its save, has the holder's lease limit as its deadline, and
 * handles frames in any order, but RESUME at once and after all earlier frames. What is revoked
 * or suspended under a limit of 0 is unservable at once, because that frame precedes every later
 * LEASE. Under a limit of 1, SUSPEND never arrives.
 */
#ifndef LINK_COUNT
#define LINK_COUNT 2
#endif
#ifndef VALUE_COUNT
#define VALUE_COUNT 2
#endif

#ifdef SUSPENDED_GRANTS
#define MAX_FRAME_COUNT 11
#else
#define MAX_FRAME_COUNT 7
#endif

#define GRANT_COUNT (2 * LINK_COUNT)
#define getResponse(link) (2 * (link))
#define getGuard(link) (2 * (link) + 1)
#define getLink(grant) ((grant) / 2)
#define isGuard(grant) ((grant) % 2)

/* The holder's results. */
#define PAGE 0
#define RESPONSE_GUARD 1 /* of a hot response */
#define NESTED_GUARD 2   /* of a grantor's guard */
#define RESULT_COUNT 3

#ifdef EARLY_CUTOFF
#define runHandler(input) ((input) == 0 -> 0 : (input) - 1)
#else
#define runHandler(input) (input)
#endif

/* States of grants, entries and results. */
#define FREE 0
#define VALID 1
#define REVOKING 2
#define PROBED 3
#define KEPT 4     /* a grant has KEEP for the pending write; an entry or a result has no bytes */
#define RETAINED 5 /* a guard's entry is invalid, and awaits the release of the link's response */
#define SUSPENDED 6 /* no write waits for the grant (R20) */

/* States of links. */
#define UNUSED 0
#define OPEN 1
#define CLOSED_AT_GRANTOR 2
#define CLOSED 3

mtype = { SAVED, SAVED_GUARDED, GUARD, INVALIDATE, PROBE, LEASE, RECLAIMED, SUSPEND, RESUME };

typedef Grant {
  unsigned state : 3;
  unsigned entryState : 3;
  unsigned entryValue : 2;
  unsigned suspendedValue : 2;  /* the key's value when the grant was suspended */
  unsigned entryHasGuard : 1;
  unsigned entryHasInvalidGuard : 1
};
typedef Result {
  unsigned state : 3;
  unsigned value : 2;
  unsigned edges : 6;           /* bit g: the result depends on the entry of grant g */
  unsigned guards : 3;          /* bit r: the result names the holder's guard r */
  unsigned needsRerun : 1;
  unsigned probedValue : 2;
  unsigned isSuspendedAtGateway : 1;
  unsigned isKeptAtGateway : 1  /* the gateway serves only the output of its own handler */
};
typedef Link {
  unsigned state : 2;
  unsigned sentLimit : 1;
  unsigned deadline : 1;
  unsigned holdsBackLimit : 1;  /* the link is in R5's minimum, and its deadline is 0 */
  unsigned isSentPositionCurrent : 1;
  unsigned isPositionCurrent : 1;
  unsigned isRegistered : 1;
  unsigned isSilent : 1;        /* its leader has removed its id, although it is open */
  unsigned isDeposed : 1;       /* the link belongs to an earlier term */
  unsigned deposedLimit : 1;    /* the lease limit of that term */
  unsigned hasMissedWrite : 1   /* a later term has committed a write */
};

Grant grants[GRANT_COUNT];
Result results[RESULT_COUNT];
Link links[LINK_COUNT];
/* Type, grant id, and a value or the id of the reclaimed entry. */
chan frames[LINK_COUNT] = [MAX_FRAME_COUNT] of { mtype, byte, byte };
bit leaseLimit;                 /* the holder's */
unsigned keyValue : 2;
unsigned nextValue : 2;         /* equals keyValue unless a grant is probed or kept for a write */
bit isFenced;                   /* the leader's wait for inherited links outlasts T (R10) */
byte suspendedByGrantor;        /* bit g: that flag of the entry of grant g (R20) */
byte suspendedByLink;

hidden byte g, r, i, j, frameType, frameGrant, frameValue, newEdges, formerLimit;
hidden byte isReferenced, isPending, isFresh;

#define dependsOn(result, grant) ((results[result].edges >> (grant)) & 1)
#define namesGuard(result, guard) ((results[result].guards >> (guard)) & 1)
#define isLive(result) (results[result].state != FREE && results[result].state != REVOKING)
#define hasDependents(grant) \
  (dependsOn(PAGE, grant) || dependsOn(RESPONSE_GUARD, grant) || dependsOn(NESTED_GUARD, grant))
#define isEntryValid(grant) \
  (grants[grant].entryState == VALID && !grants[grant].entryHasInvalidGuard)
#define isEntryIntact(grant) (grants[grant].entryState == VALID || grants[grant].entryState == KEPT)
#define hasEntries(link) \
  (grants[getResponse(link)].entryState != FREE || grants[getGuard(link)].entryState != FREE)
#define isIdUnused(grant) (grants[grant].state == FREE && grants[grant].entryState == FREE \
    && !(frames[getLink(grant)] ?? [_, eval(grant), _]))
#define getConsumedMask(grant) ((1 + 2 * grants[grant].entryHasGuard) << (grant))
#define passesR6(link) (links[link].deadline >= leaseLimit)
#define isAnySuspended(grantMask) (((suspendedByGrantor | suspendedByLink) & (grantMask)) != 0)
#define isEntryActive(grant) (!isAnySuspended(getConsumedMask(grant)))

/* ---- Grantors ---- */

inline freeGrants(link) {
  grants[getResponse(link)].state = FREE;
  grants[getGuard(link)].state = FREE
}

/* The present leader does not know the grants of a deposed one. */
inline addGrant(grant) {
  grants[grant].state = (links[getLink(grant)].isDeposed -> FREE : VALID)
}

/* R2 and R7. */
inline revokeGrant(grant) {
  if
  :: grants[grant].state != FREE && grants[grant].state != REVOKING ->
    if
    :: links[getLink(grant)].state == OPEN -> frames[getLink(grant)] ! INVALIDATE, grant, 0
    :: else
    fi;
    if
    :: links[getLink(grant)].sentLimit && grants[grant].state != SUSPENDED ->
      grants[grant].state = REVOKING
    :: else -> grants[grant].state = FREE
    fi
  :: else
  fi
}

/* ---- Holder ---- */

inline clearResult(index) {
  results[index].state = FREE;
  results[index].value = 0;
  results[index].edges = 0;
  results[index].guards = 0;
  results[index].isSuspendedAtGateway = false;
  results[index].needsRerun = false;
  results[index].probedValue = 0;
  results[index].isKeptAtGateway = false
}

/* Nothing can serve a page whose guard is freed, so it is evicted at once. */
inline freeResult(index) {
  clearResult(index);
  if
  :: namesGuard(PAGE, index) -> clearResult(PAGE)
  :: else
  fi
}

inline revokeResult(index) {
  if
  :: leaseLimit && !results[index].isSuspendedAtGateway ->
    results[index].state = REVOKING;
    results[index].needsRerun = false;
    results[index].probedValue = 0
  :: else -> freeResult(index)
  fi
}

inline revokeDependents(grant) {
  for (r : 0 .. RESULT_COUNT - 1) {
    if
    :: dependsOn(r, grant) -> revokeResult(r)
    :: else
    fi
  }
  skip /* A d_step cannot end with a loop. */
}

#define resumesPage(result) ((result) == PAGE || namesGuard(PAGE, result))

/* R20: a live result is suspended exactly while one of its entries is. */
inline updateSuspensions() {
  for (g : 0 .. GRANT_COUNT - 1) {
    if
    :: grants[g].entryState == FREE || grants[g].entryState == REVOKING ->
      suspendedByGrantor = suspendedByGrantor & ~(1 << g);
      suspendedByLink = suspendedByLink & ~(1 << g)
    :: else
    fi;
    grants[g].suspendedValue = (grants[g].state == SUSPENDED -> grants[g].suspendedValue : 0)
  }
  for (r : 0 .. RESULT_COUNT - 1) {
    if
    :: isLive(r) && isAnySuspended(results[r].edges) && !leaseLimit ->
      results[r].isSuspendedAtGateway = true
    :: results[r].isSuspendedAtGateway && !isAnySuspended(results[r].edges) ->
      results[r].isSuspendedAtGateway = false;
      /* A late link's guard stays active, so it may be stale until these frames arrive. */
      if
#ifndef WEAKEN_R20_RESUME_AFTER_INVALIDATE
      :: resumesPage(r) && results[NESTED_GUARD].state == REVOKING -> freeResult(NESTED_GUARD)
#endif
#ifndef WEAKEN_R20_RESUME_AFTER_SUSPEND
      :: resumesPage(r) && isLive(NESTED_GUARD) && isAnySuspended(results[NESTED_GUARD].edges) ->
        results[NESTED_GUARD].isSuspendedAtGateway = true
#endif
      :: else -> skip
      fi
    :: else
    fi
  }
}

inline setEntry(grant, newState, newValue) {
  grants[grant].entryState = newState;
  grants[grant].entryValue = newValue;
  grants[grant].entryHasGuard = false;
  grants[grant].entryHasInvalidGuard = false;
  if
  :: isGuard(grant) && grants[grant - 1].entryHasGuard ->
    grants[grant - 1].entryHasInvalidGuard = true;
    grants[grant - 1].entryValue = 0
  :: else
  fi
}

inline revokeEntry(grant) {
  if
  :: grants[grant].entryState != FREE -> setEntry(grant, REVOKING, 0); revokeDependents(grant)
  :: else
  fi
}

/* Sends ACK or RELEASE, which a closed link loses. */
inline removeEntry(grant) {
  setEntry(grant, FREE, 0);
  if
  :: links[getLink(grant)].state == OPEN -> grants[grant].state = FREE
  :: else
  fi
}

/* R3 and R14: sends ACK, RELEASE or KEEP for an invalid entry if its dependents permit it. */
inline answerGrantor(grant) {
  isPending = false;
  for (r : 0 .. RESULT_COUNT - 1) {
    isPending = isPending || (dependsOn(r, grant) && (results[r].needsRerun
        || results[r].state == REVOKING || results[r].state == PROBED))
  }
  if
  :: !hasDependents(grant) -> removeEntry(grant)
  :: hasDependents(grant) && !isPending && grants[grant].entryState == PROBED ->
    setEntry(grant, KEPT, grants[grant].entryValue); /* Its digest is that of the probe. */
    grants[grant].state = (grants[grant].state == PROBED -> KEPT : grants[grant].state)
  :: else
  fi
}

/* R16: a live dependent of an old guard has moved to the new guards, or names a guard that has. */
inline releaseRetainedGuard(link) {
  if
  :: (grants[getGuard(link)].entryState == RETAINED
#ifndef WEAKEN_R16_RETAIN_GUARD
        && grants[getResponse(link)].entryState == FREE
#endif
      ) ->
    for (r : 0 .. RESULT_COUNT - 1) {
      results[r].edges = results[r].edges & ~(isLive(r) << getGuard(link))
    }
    revokeEntry(getGuard(link))
  :: else
  fi
}

inline applyLease(link) {
  links[link].deadline = links[link].sentLimit;
  links[link].holdsBackLimit = links[link].holdsBackLimit && !links[link].deadline;
  links[link].isPositionCurrent = links[link].isSentPositionCurrent
}

/* The link joins R5's minimum at the latest possible step. */
inline joinMinimum(link) {
  links[link].holdsBackLimit = !links[link].deadline
}

/* R20: suspends the response but not the guard, and leaves the minimum. */
inline suspendLink(link) {
  suspendedByLink = suspendedByLink | (1 << getResponse(link));
  links[link].holdsBackLimit = false
}

/* R15: a response that names a removed guard is not installed. */
inline installGuardedResponse(grant, newValue) {
  if
  :: grants[grant + 1].entryState == VALID ->
    setEntry(grant, VALID, newValue);
    grants[grant].entryHasGuard = true
#ifdef WEAKEN_R15_REMOVED_GUARD
  :: else -> setEntry(grant, VALID, newValue)
#else
  :: else -> removeEntry(grant)
#endif
  fi
}

inline handleProbe(grant, newValue) {
  if
  :: isEntryIntact(grant) && !isAnySuspended(1 << grant) ->
    setEntry(grant, PROBED, newValue);
    for (r : 0 .. RESULT_COUNT - 1) {
      if
      :: r == PAGE && isLive(r) && results[r].edges == (1 << grant) && !results[r].guards ->
        results[r].needsRerun = true
#ifdef WEAKEN_R15_PROBE_GUARD
      :: r != PAGE /* A guard has no content, so its re-run is always unchanged. */
#endif
      :: else -> if :: dependsOn(r, grant) -> revokeResult(r) :: else fi
      fi
    }
  :: else -> revokeEntry(grant)
  fi
}

#ifdef WEAKEN_R17_PROBED
#define isReclaimable(grant) (isEntryIntact(grant) || grants[grant].entryState == PROBED)
#else
#define isReclaimable(grant) isEntryIntact(grant)
#endif

/* R17. */
inline handleReclaimed(newGrant, oldGrant) {
  if
  :: (isReclaimable(oldGrant)
#ifndef WEAKEN_R17_DEADLINE
        && links[getLink(newGrant)].deadline >= links[getLink(oldGrant)].deadline
#endif
#if !defined(WEAKEN_R17_DEADLINE) && !defined(WEAKEN_R17_LEASE)
        && passesR6(getLink(newGrant))
#endif
      ) ->
    setEntry(newGrant, grants[oldGrant].entryState, grants[oldGrant].entryValue);
    setEntry(oldGrant, FREE, 0);
    if
#ifndef WEAKEN_R17_MINIMUM
    :: hasDependents(oldGrant) -> joinMinimum(getLink(newGrant))
#endif
    :: else -> skip
    fi;
    for (r : 0 .. RESULT_COUNT - 1) {
      results[r].edges = ((results[r].edges & ~(1 << oldGrant))
          | (dependsOn(r, oldGrant) << newGrant))
    }
  :: else -> removeEntry(newGrant)
  fi
}

/* R18, at the grantor: drops the link's grants, and its registration if it is inherited. */
inline handleRetire(link) {
  freeGrants(link);
  links[link].isRegistered = false
}

inline resetLink(link) {
  links[link].state = UNUSED;
  links[link].sentLimit = 0;
  links[link].deadline = 0;
  links[link].holdsBackLimit = false;
  links[link].isSentPositionCurrent = false;
  links[link].isPositionCurrent = false;
  links[link].isDeposed = false;
  links[link].deposedLimit = 0;
  links[link].hasMissedWrite = false;
  /* A RECLAIMED frame for one of its entries has become a grant that the holder releases. */
  for (g : 0 .. LINK_COUNT - 1) {
    for (i : 1 .. len(frames[g])) {
      frames[g] ? frameType, frameGrant, frameValue;
      frameValue = (frameType == RECLAIMED && getLink(frameValue) == link
          -> frameGrant : frameValue);
      frames[g] ! frameType, frameGrant, frameValue
    }
  }
}

/* ---- Steps ---- */

#define namesSuspendedGuard(guard) (namesGuard(PAGE, guard) && results[guard].isSuspendedAtGateway)
#ifdef WEAKEN_R10_SILENT_READ
#define canServe(link) (links[link].state == OPEN)
#else
#define canServe(link) (links[link].state == OPEN && !links[link].isSilent)
#endif

inline checkFreshness() {
  for (j : 0 .. LINK_COUNT - 1) {
    isFresh = (!isEntryValid(getResponse(j)) || !isEntryActive(getResponse(j)) || !links[j].deadline
        || grants[getResponse(j)].entryValue == keyValue);
    assert(isFresh);
    /* An unsaved read at a deposed leader. */
    isFresh = !(canServe(j) && links[j].deposedLimit && links[j].hasMissedWrite);
    assert(isFresh)
  }
  isFresh = (!leaseLimit || results[PAGE].state == FREE || results[PAGE].isSuspendedAtGateway
#ifndef WEAKEN_R20_HIT_CHECKS_GUARDS
      || namesSuspendedGuard(RESPONSE_GUARD) || namesSuspendedGuard(NESTED_GUARD)
#endif
      || results[PAGE].value == runHandler(keyValue)
      || (results[PAGE].isKeptAtGateway
          && runHandler(results[PAGE].value) == runHandler(runHandler(keyValue))));
  assert(isFresh)
}

/* Ends each step: takes the steps that only make more servable or permit a commit, and checks. */
inline finishStep() {
  for (j : 0 .. LINK_COUNT - 1) {
    do
    :: frames[j] ? SAVED, frameGrant, frameValue -> setEntry(frameGrant, VALID, frameValue)
    :: frames[j] ? GUARD, frameGrant, _ -> setEntry(frameGrant, VALID, 0)
    :: frames[j] ? SAVED_GUARDED, frameGrant, frameValue ->
      installGuardedResponse(frameGrant, frameValue)
    :: frames[j] ? LEASE, _, _ -> applyLease(j)
    :: frames[j] ? RESUME, frameGrant, _ ->
      suspendedByGrantor = suspendedByGrantor & ~(1 << frameGrant)
    :: len(frames[j]) == 0 || frames[j] ? [RECLAIMED] -> break
    :: frames[j] ? [INVALIDATE] || frames[j] ? [PROBE] || frames[j] ? [SUSPEND] ->
      frames[j] ? <_, frameGrant, _>;
      if
      :: grants[frameGrant].entryState == FREE -> frames[j] ? _, _, _
      :: else -> break
      fi
    od;
    if
    :: grants[getResponse(j)].entryState > VALID -> answerGrantor(getResponse(j))
    :: else
    fi;
    releaseRetainedGuard(j);
    if
    :: grants[getGuard(j)].entryState > VALID -> answerGrantor(getGuard(j))
    :: else
    fi;
    if
    :: links[j].state == CLOSED && !hasEntries(j) -> handleRetire(j); resetLink(j)
    :: else
    fi
  }
  /* R10: the wait ends with the last inherited link. A wait that ends before T removes them. */
  isReferenced = false;
  for (j : 0 .. LINK_COUNT - 1) {
    links[j].isRegistered = links[j].isRegistered && (isFenced || !links[j].isDeposed);
    isReferenced = isReferenced || (links[j].isRegistered && links[j].isDeposed)
  }
  isFenced = isFenced && isReferenced;
  isPending = false;
  for (g : 0 .. GRANT_COUNT - 1) {
    isPending = isPending || grants[g].state == PROBED || grants[g].state == KEPT
  }
  nextValue = (isPending -> nextValue : keyValue);
#ifdef SUSPENSION
  updateSuspensions();
#endif
  checkFreshness();
  skip
}

#define canGrant(link) (canServe(link) && !links[link].hasMissedWrite)
#ifdef UNRELATED_GUARDS
#define getDerivedGrant(link) getResponse(link)
#define isGuardGranted(link) (!isIdUnused(getGuard(link)))
#else
#define getDerivedGrant(link) getGuard(link)
#define isGuardGranted(link) (grants[getGuard(link)].state == VALID)
#endif
#ifdef WEAKEN_R10_SILENT_LEASE
#define canSendLease(link) (links[link].state == OPEN && !(frames[link] ?? [LEASE, _, _]))
#else
#define canSendLease(link) \
  (links[link].state == OPEN && !links[link].isSilent && !(frames[link] ?? [LEASE, _, _]))
#endif
#define isRevocable(grant) (grants[grant].state != FREE && grants[grant].state != REVOKING)
#define canSave(link) \
  (results[PAGE].state == FREE && isEntryValid(getResponse(link)) \
      && isEntryActive(getResponse(link)) && passesR6(link))
#define canUseGuard(guard, grant) \
  (results[guard].state == FREE || (results[guard].state == VALID && dependsOn(guard, grant)))
#define canUseResponseGuard(link) canUseGuard(RESPONSE_GUARD, getResponse(link))
#define canUseNestedGuard(link) \
  (grants[getResponse(link)].entryHasGuard && canUseGuard(NESTED_GUARD, getGuard(link)))
#define getNextValue(increment) ((keyValue + (increment)) % VALUE_COUNT)
#define canWrite(increment) \
  ((increment) < VALUE_COUNT && (nextValue == keyValue || nextValue == getNextValue(increment)))
#ifdef LEASED
#define INITIAL_LIMIT 1
#else
#define INITIAL_LIMIT 0
#endif

inline sendLease(link, limit) {
  links[link].sentLimit = limit;
#ifdef STORE
  links[link].isSentPositionCurrent = !links[link].hasMissedWrite;
#endif
#ifdef WEAKEN_R17_APPLIED_LEASE
  links[link].isPositionCurrent = links[link].isSentPositionCurrent;
#endif
  frames[link] ! LEASE, GRANT_COUNT, 0
}

/* R14. */
inline sendProbe(grant, increment) {
  canWrite(increment) && grants[grant].state == VALID;
  nextValue = getNextValue(increment);
  grants[grant].state = PROBED;
  frames[getLink(grant)] ! PROBE, grant, nextValue
}

/* R20. Under a lease that outlasts T, writes would still wait for the grant. */
inline suspendGrant(grant) {
  grants[grant].state == VALID && !links[getLink(grant)].sentLimit;
  grants[grant].state = SUSPENDED;
  grants[grant].suspendedValue = keyValue;
  frames[getLink(grant)] ! SUSPEND, grant, 0
}

/* The key may have changed and changed back, after which the grantor has replaced its input. */
inline resumeGrant(grant) {
  (grants[grant].state == SUSPENDED && grants[grant].suspendedValue == keyValue
      && links[getLink(grant)].sentLimit);
  grants[grant].state = VALID;
  frames[getLink(grant)] ! RESUME, grant, 0
}

inline takeGrantorStep(link) {
  if
  :: d_step { /* The holder connects. A leader commits the link's id before any read (R10). */
      links[link].state == UNUSED;
      links[link].state = OPEN;
#if defined(STORE) && !defined(WEAKEN_R10_REGISTER)
      links[link].isRegistered = true;
#endif
#ifdef ONE_LATE_LINK
      sendLease(link, link > 0)
#else
      sendLease(link, INITIAL_LIMIT)
#endif
    }
  :: d_step { /* R5: a lease that outlasts T. */
      (canSendLease(link) && !links[link].sentLimit
          && (!links[link].isDeposed || links[link].deposedLimit));
      sendLease(link, 1)
    }
  :: d_step { /* R1. */
      canGrant(link) && isIdUnused(getResponse(link));
      addGrant(getResponse(link));
      frames[link] ! SAVED, getResponse(link), keyValue
    }
  /* A write or an eviction revokes the response, or a probe times out. */
  :: d_step { isRevocable(getResponse(link)) -> revokeGrant(getResponse(link)) }
#ifdef GUARDS
  :: d_step { isRevocable(getGuard(link)) -> revokeGrant(getGuard(link)) }
  :: d_step { /* R15: a guard is granted once per link, before the first response that names it. */
      (canGrant(link) && isIdUnused(getResponse(link))
          && (isGuardGranted(link) || isIdUnused(getGuard(link))));
      if
      :: !isGuardGranted(link) -> frames[link] ! GUARD, getGuard(link), 0
      :: else
      fi;
      addGrant(getDerivedGrant(link));
      frames[link] ! SAVED_GUARDED, getResponse(link), keyValue
    }
#endif
#ifdef SUSPENDED_GRANTS
  :: d_step { suspendGrant(getResponse(link)) }
  :: d_step { resumeGrant(getResponse(link)) }
  :: d_step { suspendGrant(getGuard(link)) }
  :: d_step { resumeGrant(getGuard(link)) }
#endif
#ifdef EARLY_CUTOFF
  :: d_step { sendProbe(getResponse(link), 1) }
  :: d_step { sendProbe(getResponse(link), 2) }
  :: d_step { sendProbe(getResponse(link), 3) }
#endif
#ifdef STORE
  :: d_step { /* R17: a lease with a later position. */
      canSendLease(link) && !links[link].isSentPositionCurrent && !links[link].hasMissedWrite;
      sendLease(link, links[link].sentLimit)
    }
#ifdef SILENT_LINKS
  :: d_step { /* R10: the leader removes the id of a silent link, or commits it again. */
      (links[link].state == OPEN && !links[link].isDeposed
#ifndef WEAKEN_R10_SILENT_LAPSED
          && !links[link].sentLimit
#endif
      );
      links[link].isRegistered = links[link].isSilent;
      links[link].isSilent = !links[link].isSilent
    }
#endif
  :: d_step { /* R10: the leader removes the id of a closed link whose grants are gone or lapsed. */
      (links[link].isRegistered && !links[link].isDeposed
#ifndef WEAKEN_R10_REMOVE_WITH_GRANTS
          && (grants[getResponse(link)].state == FREE || !links[link].sentLimit)
#endif
      );
#ifndef WEAKEN_R10_REMOVE_OPEN
      links[link].state = (links[link].state == OPEN -> CLOSED_AT_GRANTOR : CLOSED);
      revokeGrant(getResponse(link));
#endif
      links[link].isRegistered = false
    }
#endif
  fi
}

/* Replaces the page's edge to `grant` by the holder's guard, and saves that guard if it is new. */
inline nameGuard(guard, grant, guardEdges) {
  if
  :: results[guard].state == FREE -> results[guard].state = VALID; results[guard].edges = guardEdges
  :: else
  fi;
  results[PAGE].guards = results[PAGE].guards | (1 << guard);
  results[PAGE].edges = results[PAGE].edges & ~(1 << grant)
}

/* R1, R6 and R15. */
inline savePage(link, isResponseHot, isGuardHot) {
  (canSave(link) && (!isResponseHot || canUseResponseGuard(link))
      && (!isGuardHot || canUseNestedGuard(link)));
  joinMinimum(link);
  results[PAGE].state = VALID;
  results[PAGE].value = runHandler(grants[getResponse(link)].entryValue);
#ifdef WEAKEN_R15_CONSUME_GUARD
  results[PAGE].edges = 1 << getResponse(link);
#else
  results[PAGE].edges = getConsumedMask(getResponse(link));
#endif
  if
  :: isResponseHot -> nameGuard(RESPONSE_GUARD, getResponse(link), results[PAGE].edges)
  :: else
  fi;
  if
  :: isGuardHot -> nameGuard(NESTED_GUARD, getGuard(link), 1 << getGuard(link))
  :: else
  fi
}

/* An eviction, a clear, a refused RECLAIM, or the INVALIDATE of a grant that no write reaches. */
inline releaseEntry(grant) {
  isEntryIntact(grant) -> revokeEntry(grant)
}

inline takeHolderStep(link) {
  if
  :: d_step {
      len(frames[link]) > 0;
      frames[link] ? frameType, frameGrant, frameValue;
      if
      :: frameType == INVALIDATE -> revokeEntry(frameGrant)
      :: frameType == PROBE -> handleProbe(frameGrant, frameValue)
      :: frameType == RECLAIMED -> handleReclaimed(frameGrant, frameValue)
      :: frameType == SUSPEND -> suspendedByGrantor = suspendedByGrantor | (1 << frameGrant)
      fi;
      skip
    }
  :: d_step { savePage(link, false, false) }
#ifdef HOT_RESPONSES
  :: d_step { savePage(link, true, false) }
#endif
#ifdef HOT_GUARDS
  :: d_step { savePage(link, false, true) }
#endif
#if defined(HOT_RESPONSES) && defined(HOT_GUARDS)
  :: d_step { savePage(link, true, true) }
#endif
  :: d_step { releaseEntry(getGuard(link)) }
  :: d_step { releaseEntry(getResponse(link)) }
  :: d_step { /* The link closes, and its frames are lost. It stays in R5's minimum (R9). */
      links[link].state == OPEN || links[link].state == CLOSED_AT_GRANTOR;
      links[link].state = CLOSED;
      links[link].isSilent = false;
      do
      :: frames[link] ? _, _, _
      :: len(frames[link]) == 0 -> break
      od;
#ifdef WEAKEN_R9_HOLD_BACK
      links[link].holdsBackLimit = false;
#endif
      links[link].isSentPositionCurrent = false;
      revokeGrant(getResponse(link));
      revokeGrant(getGuard(link))
    }
  :: d_step { /* R9: revokes what depends on the link, and leaves it out of the minimum. */
      hasEntries(link) || links[link].holdsBackLimit;
#ifndef WEAKEN_R9_REVOKE
      revokeEntry(getResponse(link));
#endif
      if
      :: grants[getGuard(link)].entryState == VALID -> setEntry(getGuard(link), RETAINED, 0)
      :: else
      fi;
      links[link].holdsBackLimit = false
    }
#if defined(WEAKEN_R16_LEASE_IF_SUSPENDED) || defined(WEAKEN_R18_SUSPENDED)
  /* These variants let a suspension enable a step, so it may occur at any time. */
  :: d_step { hasDependents(getResponse(link)) -> suspendLink(link) }
#endif
#ifdef SUSPENSION
  :: d_step { /* R20: the link joins the minimum again, and its response resumes. */
      links[link].state == OPEN && (suspendedByLink & (1 << getResponse(link))) && passesR6(link);
      suspendedByLink = suspendedByLink & ~(1 << getResponse(link));
      joinMinimum(link)
    }
#endif
  :: d_step { /* R18: the link's last deadline has passed. Its entries may still migrate. */
      links[link].state == CLOSED && !links[link].deadline -> handleRetire(link)
    }
#if defined(WEAKEN_R18_SUSPENDED)
  :: d_step {
      links[link].state == CLOSED && isAnySuspended(1 << getResponse(link)) -> handleRetire(link)
    }
#elif defined(WEAKEN_R18_CLOSED)
  :: d_step { links[link].state == OPEN && !hasEntries(link) -> handleRetire(link) }
#elif defined(WEAKEN_R18_ENTRIES)
  :: d_step { links[link].state == CLOSED -> handleRetire(link) }
#elif defined(WEAKEN_R18_DEPENDENTS_FREED)
  :: d_step {
      links[link].state == CLOSED && grants[getResponse(link)].entryState == REVOKING;
      handleRetire(link)
    }
#endif
#ifdef EARLY_CUTOFF
  :: d_step { /* R14: the handler is re-run. If its output changes, the gateway is probed. */
      results[PAGE].needsRerun && dependsOn(PAGE, getResponse(link));
      results[PAGE].needsRerun = false;
      frameValue = runHandler(grants[getResponse(link)].entryValue);
      if
      :: results[PAGE].state == VALID && results[PAGE].value == frameValue
      :: results[PAGE].state == PROBED -> revokeResult(PAGE)
      :: else -> results[PAGE].state = PROBED; results[PAGE].probedValue = frameValue
      fi
    }
#endif
  fi
}

#ifdef WEAKEN_R16_PROBED
#define isKept(grant) (grants[grant].entryState == KEPT || grants[grant].entryState == PROBED)
#else
#define isKept(grant) (grants[grant].entryState == KEPT)
#endif
#if defined(NO_CONTENT) && !defined(WEAKEN_R16_STORE_KEY)
#define isReplaceable(grant) false
#else
#define isReplaceable(grant) (isEntryValid(grant) || isKept(grant))
#endif
#ifdef NO_CONTENT
#define getBytes(grant) 0
#else
#define getBytes(grant) grants[grant].entryValue
#endif

/* R16. A dependent that is already revoked moves only if the new entry has no guard. */
inline replaceEntry(oldGrant, newGrant) {
  (getLink(oldGrant) != getLink(newGrant) && isReplaceable(oldGrant) && hasDependents(oldGrant)
#ifdef WEAKEN_R16_VALIDITY
      && grants[newGrant].entryState == VALID
#else
      && isEntryValid(newGrant)
#endif
#if defined(WEAKEN_R16_KEPT_BYTES)
      && (getBytes(oldGrant) == getBytes(newGrant) || isKept(oldGrant))
#elif !defined(WEAKEN_R16_BYTES)
      && getBytes(oldGrant) == getBytes(newGrant)
#endif
#ifndef WEAKEN_R16_SUSPENDED
      && isEntryActive(newGrant)
#endif
#if defined(WEAKEN_R16_LEASE_IF_SUSPENDED)
      && (passesR6(getLink(newGrant)) || !isEntryActive(oldGrant))
#elif !defined(WEAKEN_R16_LEASE)
      && passesR6(getLink(newGrant))
#endif
  );
#ifndef WEAKEN_R16_MINIMUM
  joinMinimum(getLink(newGrant));
#endif
#ifdef WEAKEN_R16_NEW_GUARDS
  newEdges = 1 << newGrant;
#else
  newEdges = getConsumedMask(newGrant);
#endif
  for (r : 0 .. RESULT_COUNT - 1) {
    if
    :: (isLive(r) || !grants[newGrant].entryHasGuard) && dependsOn(r, oldGrant) ->
      results[r].edges = (results[r].edges & ~(1 << oldGrant)) | newEdges
    :: else
    fi
  }
  revokeEntry(oldGrant)
}

/* R17: the leader of `newLink` grants the key of a closed link. */
inline reclaimKey(oldLink, newLink) {
  (links[oldLink].state == CLOSED && isReclaimable(getResponse(oldLink))
      && canServe(newLink) && isIdUnused(getResponse(newLink))
#ifndef WEAKEN_R17_UNCHANGED
      && (links[oldLink].isPositionCurrent || links[newLink].hasMissedWrite)
#endif
  );
  addGrant(getResponse(newLink));
#ifdef WEAKEN_R17_BLOCKED
  /* A barrier that has already begun does not wait for this grant. */
  grants[getResponse(newLink)].state = (links[newLink].isDeposed -> FREE : KEPT);
#endif
  frames[newLink] ! RECLAIMED, getResponse(newLink), getResponse(oldLink)
}

inline takeMigrationStep(oldLink, newLink) {
  if
  :: d_step { replaceEntry(getResponse(oldLink), getResponse(newLink)) }
#ifdef STORE
  :: d_step { reclaimKey(oldLink, newLink) }
#endif
  fi
}

proctype LinkProcess(byte link) {
end:
  do
  :: atomic {
      if
      :: takeGrantorStep(link)
      :: takeHolderStep(link)
      :: takeMigrationStep(link, (link + 1) % LINK_COUNT)
#if LINK_COUNT == 3
      :: takeMigrationStep(link, (link + 2) % LINK_COUNT)
#endif
      fi;
      d_step { finishStep() }
    }
  od
}

inline endWrite() {
  nextValue = keyValue;
  for (g : 0 .. GRANT_COUNT - 1) {
    if
    :: grants[g].state == KEPT -> grants[g].state = VALID
    :: grants[g].state == PROBED -> revokeGrant(g)
    :: else
    fi
  }
  skip
}

#define permitsWrite(grant) (grants[grant].state == FREE || grants[grant].state == KEPT)
#define holdsForLink(predicate, link) (predicate(getResponse(link)) && predicate(getGuard(link)))

/* R4 and R10. */
inline commitWrite(increment) {
  (canWrite(increment) && !isFenced && holdsForLink(permitsWrite, 0)
      && holdsForLink(permitsWrite, 1) && holdsForLink(permitsWrite, LINK_COUNT - 1));
  keyValue = getNextValue(increment);
  for (j : 0 .. LINK_COUNT - 1) {
    links[j].isSentPositionCurrent = false;
    links[j].isPositionCurrent = false;
    links[j].hasMissedWrite = links[j].isDeposed
  }
  endWrite()
}

/* R10. The former leader's lease limit is at least `minLimit`, and every limit that it has sent. */
inline changeLeader(minLimit) {
  formerLimit = minLimit;
  for (j : 0 .. LINK_COUNT - 1) {
    formerLimit = formerLimit || (!links[j].isDeposed && links[j].sentLimit)
  }
  for (j : 0 .. LINK_COUNT - 1) {
    if
    :: links[j].state != UNUSED && !links[j].isDeposed ->
      links[j].isDeposed = true;
      links[j].deposedLimit = formerLimit;
      freeGrants(j)
#ifdef WEAKEN_R10_INHERIT_LINKS
    :: else -> links[j].isRegistered = false
#else
    :: else
#endif
    fi
  }
#ifdef WEAKEN_R10_INHERIT_WAIT
  isFenced = formerLimit;
#else
  isFenced = isFenced || formerLimit;
#endif
  endWrite()
}

/* R12 evicts a live result, and the gateway acknowledges a revoked one. */
inline removeResult(index) {
  results[index].state != FREE;
  if
  :: isLive(index) -> revokeResult(index)
  :: else -> freeResult(index)
  fi
}

proctype GlobalProcess() {
end:
  do
  :: atomic {
      if
      :: d_step { commitWrite(1) }
      :: d_step { removeResult(PAGE) }
      :: d_step { removeResult(RESPONSE_GUARD) }
      :: d_step { removeResult(NESTED_GUARD) }
      :: d_step { /* R5: the holder's lease limit passes T. */
          (!leaseLimit && !links[0].holdsBackLimit && !links[1].holdsBackLimit
              && !links[LINK_COUNT - 1].holdsBackLimit);
          leaseLimit = 1
        }
#ifdef SUSPENSION
      :: d_step { /* R20: it passes T without the late links. */
          !leaseLimit;
          for (j : 0 .. LINK_COUNT - 1) {
            if
            :: links[j].holdsBackLimit -> suspendLink(j)
            :: else
            fi
          }
          updateSuspensions();
          leaseLimit = 1
        }
#endif
#ifdef STORE
      :: d_step { changeLeader(0) }
      :: d_step { changeLeader(1) }
#endif
#ifdef EARLY_CUTOFF
      :: d_step { commitWrite(2) }
      :: d_step { commitWrite(3) }
      :: d_step { nextValue != keyValue -> endWrite() } /* The write is refused. */
      :: d_step { /* R14: the gateway's own output is unchanged, so it answers KEEP. */
          (results[PAGE].state == PROBED
              && runHandler(results[PAGE].probedValue) == runHandler(results[PAGE].value));
          results[PAGE].state = KEPT;
          results[PAGE].probedValue = 0;
          results[PAGE].isKeptAtGateway = true
        }
#endif
      fi;
      d_step { finishStep() }
    }
  od
}

init {
  atomic {
    leaseLimit = INITIAL_LIMIT;
    run GlobalProcess();
    for (i : 0 .. LINK_COUNT - 1) {
      run LinkProcess(i)
    }
  }
}
