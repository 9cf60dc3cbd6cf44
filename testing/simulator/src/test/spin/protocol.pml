/*
 * Save, invalidate, acknowledge, release, lease and early cutoff on one store key.
 *
 *     ORIGIN -0-> LEFT  -2-> JOIN -4-> GATEWAY      An arrow is a link, from grantor to holder.
 *     ORIGIN -1-> RIGHT -3-> JOIN                   -DCHAIN omits RIGHT.
 *
 * Two writers run concurrently. The numbers of writes, saves, evictions, releases and late links
 * are unbounded. SLOTS bounds the simultaneous grants per link and results per node. FAULTS bounds
 * the total number of connection resets and crashes; any node may crash, and it then restarts.
 * -DLEASED starts with every lease outlasting T, so that only new connections can be behind.
 * No entry migrates and no link is retired here: migration.pml checks R15 to R18.
 *
 * Abstractions:
 *
 * Time. The protocol applies only min, max and comparisons to deadlines. To check the invariant at
 * an arbitrary instant T, one bit per deadline is therefore enough: whether it is later than T. The
 * model describes the execution up to T. A deadline of 0 may pass at any step, a deadline of 1
 * never passes, and only what has a deadline of 1 is servable at T. This covers all lease
 * durations and delays. It omits the conversion between clocks, which the simulator checks.
 *
 * Frames from holder to grantor, timeouts and proposals take effect at once. They only permit a
 * commit, which can still be delayed arbitrarily. RELEASE can still cross INVALIDATE and PROBE.
 *
 * A SAVED, LEASE or RESUME frame is received as soon as no other frame precedes it, since that only
 * makes more servable and enables more steps. So is a frame that names a released entry, which has
 * no effect. All other frames are delayed arbitrarily.
 *
 * A handler consumes its entries and saves in one step, because an entry that is valid at the save
 * has been valid since it was installed. A grant id is reused only when nothing refers to it.
 *
 * A late link may stay in R5's minimum for any time, while every lease above it lapses. -DSUSPENSION
 * adds R20. A link is suspended only in the step in which its holder's limit passes T without it,
 * since any other suspension only disables steps.
 *
 * -DEARLY_CUTOFF adds R14, on a key with VALUE_COUNT values. Each WEAKEN_* macro removes one clause
 * and must produce a counterexample, which -DFRESHNESS_ONLY restricts to a stale value.
 */
#ifndef SLOTS
#define SLOTS 1
#endif
#ifndef FAULTS
#define FAULTS 1
#endif

#define ORIGIN 0
#define LEFT 1
#define RIGHT 2
#define JOIN 3
#define GATEWAY 4
#define NODE_COUNT 5
#define LINK_COUNT 5
#define WRITER_COUNT 2
#define GRANT_COUNT (LINK_COUNT * SLOTS)
#define RESULT_COUNT (1 + 3 * SLOTS)
#define KEY_RESULT 0
#ifdef SUSPENSION
#define MAX_FRAMES_PER_GRANT 5
#else
#define MAX_FRAMES_PER_GRANT 3
#endif

#define getGrantor(link) ((link) < 2 -> ORIGIN : (link) - 1)
#define getHolder(link) ((link) < 3 -> (link) + 1 : (link))
#define getLink(grant) ((grant) / SLOTS)
#define getNode(result) (((result) + SLOTS - 1) / SLOTS)
#define dependsOn(result, grant) ((results[result].edges >> (grant)) & 1)

#ifdef CHAIN
#define isLinkUsed(link) ((link) != 1 && (link) != 3)
#define hasTwoInputs(node) false
#else
#define isLinkUsed(link) true
#define hasTwoInputs(node) ((node) == JOIN)
#endif

/* Each handler maps inputs 0 and 1 to the same output, so a write can be cut off at any height. */
#ifdef EARLY_CUTOFF
#define runHandler(input) ((input) == 0 -> 0 : (input) - 1)
#else
#define runHandler(input) (input)
#endif
#ifndef VALUE_COUNT
#define VALUE_COUNT 2
#endif
#define joinInputs(left, right) ((left) + (right))
#define getFreshValue(node) \
  ((node) == ORIGIN -> keyValue : \
  ((node) != JOIN -> runHandler(keyValue) : \
  (hasTwoInputs(JOIN) -> joinInputs(runHandler(keyValue), runHandler(keyValue)) : \
  runHandler(runHandler(keyValue)))))

/* States of grants, entries and results. */
#define FREE 0
#define VALID 1
#define REVOKING 2 /* a grant or an entry awaits ACK; a result awaits its grants */
#define PROBED 3   /* a grant or an entry awaits KEEP */
#define KEPT 4     /* an entry or a result is tracked, but has no bytes */

mtype = { SAVED, INVALIDATE, PROBE, LEASE, CLOSE, SUSPEND, RESUME };

typedef Result {
  unsigned state : 3;
  unsigned value : 2;
  unsigned edges : 10;         /* bit g: the result consumed the entry of grant g */
  unsigned needsRerun : 1;
  unsigned isSuspended : 1;
  unsigned hasClosedGrant : 1  /* a grant on a closed link whose lease outlasts T */
};
typedef Grant {
  unsigned state : 3;
  unsigned result : 3;
  unsigned entryState : 3;
  unsigned entryValue : 2
};
typedef Link {
  unsigned sentLimit : 1;      /* at the grantor */
  unsigned deadline : 1;       /* at the holder */
  unsigned holdsBackLimit : 1  /* the link is in R5's minimum, and its deadline is 0 */
};

Result results[RESULT_COUNT];
Grant grants[GRANT_COUNT];
Link links[LINK_COUNT];
bit leaseLimits[NODE_COUNT];
/* Type, grant id and value. The frames after a CLOSE belong to the next connection. */
chan frames[LINK_COUNT] = [MAX_FRAMES_PER_GRANT * SLOTS + 3] of { mtype, byte, byte };
unsigned keyValue : 2;
unsigned batchValue : 2;
unsigned waitingCount : 2;     /* writers in R4(b) */
unsigned proposedCount : 2;    /* writers in R4(c) */
bit isKeyBlocked;
unsigned faultCount : 2;
bit isFenced;                  /* a former leader's lease outlasts T (R10) */
unsigned suspendedByGrantor : 10; /* bit g: that flag of the entry of grant g (R20) */
unsigned suspendedByLink : 10;

#define SUSPENDED_ENTRIES (suspendedByGrantor | suspendedByLink)
#define isEntrySuspended(grant) ((SUSPENDED_ENTRIES >> (grant)) & 1)
#define getLinkMask(link) (((1 << SLOTS) - 1) << ((link) * SLOTS))

hidden byte g, r, i, j, frameType, frameGrant, frameValue, output;
hidden byte isReferenced, isPending, isFresh;

inline freeGrant(grant) {
  grants[grant].state = FREE;
  grants[grant].result = 0
}

inline setEntry(grant, newState, newValue) {
  grants[grant].entryState = newState;
  grants[grant].entryValue = newValue
}

inline clearSuspension(grant) {
  suspendedByGrantor = suspendedByGrantor & ~(1 << grant);
  suspendedByLink = suspendedByLink & ~(1 << grant)
}

inline freeResult(index) {
  results[index].state = FREE;
  results[index].value = 0;
  results[index].edges = 0;
  results[index].isSuspended = false;
  results[index].needsRerun = false;
  results[index].hasClosedGrant = false
}

/* R2 and R7. */
inline revokeResult(index) {
  if
  :: results[index].state != FREE ->
    results[index].state = REVOKING;
    results[index].isSuspended = false;
    results[index].value = 0;
    results[index].needsRerun = false;
    for (i : 0 .. GRANT_COUNT - 1) {
      if
      :: (grants[i].state == VALID || grants[i].state == PROBED) && grants[i].result == index ->
        frames[getLink(i)] ! INVALIDATE, i, 0;
        if
#ifndef WEAKEN_R7_TIMEOUT
        :: links[getLink(i)].sentLimit -> grants[i].state = REVOKING
#endif
        :: else -> freeGrant(i)
        fi
      :: else
      fi
    }
  :: else
  fi
}

inline revokeDependents(grant) {
  for (r : 1 .. RESULT_COUNT - 1) {
    if
    :: dependsOn(r, grant) -> revokeResult(r)
    :: else
    fi
  }
}

#ifdef WEAKEN_R20_EVERY_INPUT
#define hasSuspendedInput(result) ((results[result].edges & ~SUSPENDED_ENTRIES) == 0)
#else
#define hasSuspendedInput(result) ((results[result].edges & SUSPENDED_ENTRIES) != 0)
#endif

/* R20: a live result is suspended exactly while one of its entries is, and tells its holders. */
inline updateSuspensions() {
  for (r : 1 .. RESULT_COUNT - 1) {
    if
    :: (results[r].isSuspended != hasSuspendedInput(r) && (results[r].state == VALID
#ifndef WEAKEN_R20_KEPT_RESULTS
          || results[r].state == KEPT
#endif
        )) ->
      results[r].isSuspended = !results[r].isSuspended;
      for (i : 0 .. GRANT_COUNT - 1) {
        if
#ifdef WEAKEN_R20_PROBED_GRANTS
        :: grants[i].state == PROBED
#endif
        :: grants[i].state != FREE && grants[i].result == r ->
          frames[getLink(i)] ! (results[r].isSuspended -> SUSPEND : RESUME), i, 0
        :: else
        fi
      }
    :: else
    fi
  }
}

inline probeGrants(index, probedValue) {
  for (i : 0 .. GRANT_COUNT - 1) {
    if
#ifdef WEAKEN_PROBE_KEPT_ENTRIES
    :: grants[i].entryState == KEPT
#endif
    :: grants[i].state == VALID && grants[i].result == index ->
      grants[i].state = PROBED;
      frames[getLink(i)] ! PROBE, i, probedValue
    :: else
    fi
  }
}

/* Sets isPending if the result has a grant that has not answered a PROBE. */
inline findProbedGrant(index) {
  for (i : 0 .. GRANT_COUNT - 1) {
    isPending = isPending || (grants[i].state == PROBED && grants[i].result == index)
  }
}

/* R3: sends ACK, RELEASE or KEEP for an entry if its dependents permit it. */
inline answerGrantor(grant) {
  isReferenced = false;
  isPending = false;
  for (r : 1 .. RESULT_COUNT - 1) {
    if
    :: dependsOn(r, grant) ->
      isReferenced = true;
      isPending = (isPending || results[r].needsRerun
#ifndef WEAKEN_KEEP_AWAITS_REVOKING
          || results[r].state == REVOKING
#endif
          || (results[r].state == KEPT && results[r].hasClosedGrant));
#ifndef WEAKEN_KEEP_AWAITS_UPSTREAM
      findProbedGrant(r)
#endif
    :: else
    fi
  }
  if
  :: !isReferenced -> setEntry(grant, FREE, 0); clearSuspension(grant); freeGrant(grant)
  :: isReferenced && !isPending && grants[grant].entryState == PROBED ->
    setEntry(grant, KEPT, 0);
#ifdef WEAKEN_R20_KEEP_PRESERVES_FLAGS
    clearSuspension(grant);
#endif
    grants[grant].state = (grants[grant].state == PROBED -> VALID : grants[grant].state)
  :: else
  fi
}

inline freeResultWithoutGrants(index) {
  isReferenced = results[index].hasClosedGrant;
  for (i : 0 .. GRANT_COUNT - 1) {
    isReferenced = isReferenced || (grants[i].state != FREE && grants[i].result == index)
  }
  if
  :: !isReferenced -> freeResult(index)
  :: else
  fi
}

inline checkInvariants() {
  isPending = false;
  for (g : 0 .. GRANT_COUNT - 1) {
    isPending = isPending || len(frames[getLink(g)]) > 0;
    isFresh = (grants[g].entryState != VALID || !links[getLink(g)].deadline || isEntrySuspended(g)
        || grants[g].entryValue == getFreshValue(getGrantor(getLink(g))));
    assert(isFresh)
  }
  for (r : 1 .. RESULT_COUNT - 1) {
    isPending = isPending || results[r].needsRerun || results[r].hasClosedGrant;
    isFresh = (results[r].state != VALID || !leaseLimits[getNode(r)] || results[r].isSuspended
        || results[r].value == getFreshValue(getNode(r)));
    assert(isFresh)
  }
  /* A barrier waits only for a frame, a re-run or the lease of a closed link. */
#ifndef FRESHNESS_ONLY
  for (g : 0 .. GRANT_COUNT - 1) {
    assert(isPending || grants[g].state == FREE || grants[g].state == VALID)
  }
#endif
}

inline sendLease(link) {
  links[link].sentLimit = 1;
  frames[link] ! LEASE, GRANT_COUNT, 0
}

inline handleLease(link) {
#ifdef WEAKEN_R20_LEASE_PRESERVES_FLAG
  suspendedByGrantor = suspendedByGrantor & ~getLinkMask(link);
#endif
  links[link].deadline = 1;
  links[link].holdsBackLimit = false
}

/* Ends each step: propagates answers from the gateway to the origin, then checks the new state. */
inline finishStep() {
  for (j : 0 .. LINK_COUNT - 1) {
#ifdef SUSPENSION
    updateSuspensions();
#endif
    do
    :: frames[j] ? SAVED, frameGrant, frameValue -> setEntry(frameGrant, VALID, frameValue)
    :: frames[j] ? LEASE, _, _ -> handleLease(j)
    :: frames[j] ? RESUME, frameGrant, _ ->
      suspendedByGrantor = suspendedByGrantor & ~(1 << frameGrant)
    :: !frames[j] ? [SAVED] && !frames[j] ? [LEASE] && !frames[j] ? [RESUME] ->
      if
      :: len(frames[j]) > 0 && !frames[j] ? [CLOSE] -> frames[j] ? <_, frameGrant, _>
      :: else -> break
      fi;
      if
      :: grants[frameGrant].entryState == FREE -> frames[j] ? _, _, _
      :: else -> break
      fi
    od
  }
  for (j : 0 .. GATEWAY) {
    for (r : 0 .. RESULT_COUNT - 1) {
      if
      :: getNode(r) == GATEWAY - j && (r == KEY_RESULT || results[r].state > VALID) ->
        freeResultWithoutGrants(r)
      :: else
      fi
    }
    for (g : 0 .. GRANT_COUNT - 1) {
      if
      :: getHolder(getLink(g)) == GATEWAY - j && grants[g].entryState > VALID -> answerGrantor(g)
      :: else
      fi
    }
  }
  isPending = isFenced || results[KEY_RESULT].state == REVOKING || results[KEY_RESULT].hasClosedGrant;
  findProbedGrant(KEY_RESULT);
  if
  :: !isPending -> proposedCount = proposedCount + waitingCount; waitingCount = 0
  :: else
  fi;
  checkInvariants();
  skip
}

/* R9: revokes what depends on the link, and only then leaves it out of R5's minimum. */
inline releaseEntries(link) {
  for (g : link * SLOTS .. link * SLOTS + SLOTS - 1) {
    revokeDependents(g);
    setEntry(g, (grants[g].entryState == FREE -> FREE : REVOKING), 0)
  }
  links[link].holdsBackLimit = false
}

inline closeAtHolder(link) {
  releaseEntries(link);
  links[link].deadline = 0
}

/* R7: a closed connection is not an acknowledgement. */
inline closeAtGrantor(link) {
  for (g : link * SLOTS .. link * SLOTS + SLOTS - 1) {
    if
#ifndef WEAKEN_R7_CLOSE
    :: grants[g].state != FREE && links[link].sentLimit ->
      results[grants[g].result].hasClosedGrant = true
#endif
    :: else
    fi;
    freeGrant(g)
  }
  links[link].sentLimit = 0
}

inline handleInvalidate(grant) {
#ifdef WEAKEN_R3_ALREADY_REVOKING
  for (r : 1 .. RESULT_COUNT - 1) {
    results[r].edges = results[r].edges & ~((results[r].state == REVOKING) << grant)
  }
#endif
  revokeDependents(grant);
  setEntry(grant, REVOKING, 0)
}

inline handleProbe(grant, probedValue) {
  setEntry(grant, PROBED, probedValue);
  for (r : 1 .. RESULT_COUNT - 1) {
    if
    :: dependsOn(r, grant) && hasTwoInputs(getNode(r)) -> revokeResult(r)
    :: dependsOn(r, grant) && !hasTwoInputs(getNode(r)) ->
      results[r].needsRerun = (results[r].state != REVOKING)
    :: else
    fi
  }
}

#define isClosing(link) (frames[link] ?? [CLOSE, _, _])
#define getLiveEntryBit(grant) \
  ((grants[grant].entryState != FREE && grants[grant].entryState != REVOKING) << (grant))
#ifdef WEAKEN_R6
#define passesR6(link) true
#else
#define passesR6(link) (links[link].deadline >= leaseLimits[getHolder(link)])
#endif

/* The link joins R5's minimum at the latest possible step. */
inline joinMinimum(link) {
  links[link].holdsBackLimit = !links[link].deadline
}

proctype LinkProcess(byte link) {
end:
  do
  :: d_step { /* The holder receives a frame. */
      len(frames[link]) > 0;
      frames[link] ? frameType, frameGrant, frameValue;
      if
      :: frameType == INVALIDATE -> handleInvalidate(frameGrant)
      :: frameType == PROBE -> handleProbe(frameGrant, frameValue)
      :: frameType == CLOSE -> closeAtHolder(link)
      :: frameType == SUSPEND -> suspendedByGrantor = suspendedByGrantor | getLiveEntryBit(frameGrant)
      fi;
      finishStep()
    }
#ifdef WEAKEN_R5_ORDER
  :: d_step { frames[link] ?? [LEASE, _, _] -> handleLease(link); finishStep() }
#endif
  :: d_step { /* R5: the origin, or the grantor of a new connection, sends a lease. */
      leaseLimits[getGrantor(link)] && !links[link].sentLimit;
      sendLease(link);
      finishStep()
    }
  :: d_step { /* R9: the link is late. With a deadline of 1, this is equivalent to evictions. */
      links[link].holdsBackLimit;
#ifdef WEAKEN_R9_REVOKE
      links[link].holdsBackLimit = false;
#else
      releaseEntries(link);
#endif
      finishStep()
    }
#ifdef SUSPENSION
  :: d_step { /* R20: the link joins the minimum again, and its entries resume. */
      ((suspendedByLink & getLinkMask(link))
#ifndef WEAKEN_R20_LEASE
          && passesR6(link)
#endif
      );
      joinMinimum(link);
#ifdef WEAKEN_R20_TWO_FLAGS
      suspendedByGrantor = suspendedByGrantor & ~getLinkMask(link);
#endif
      suspendedByLink = suspendedByLink & ~getLinkMask(link);
      finishStep()
    }
#endif
  :: d_step { /* The connection is reset. The holder learns of it later. */
      faultCount < FAULTS && !isClosing(link);
      faultCount++;
      closeAtGrantor(link);
      frames[link] ! CLOSE, GRANT_COUNT, 0;
      finishStep()
    }
  :: d_step { /* The remaining frames of a closed connection are lost. */
      isClosing(link);
      do
      :: frames[link] ? frameType, _, _ -> if :: frameType == CLOSE -> break :: else fi
      od;
      closeAtHolder(link);
      finishStep()
    }
  od
}

#define hasClosingGrantorLink(node) \
  ((node) == ORIGIN -> isClosing(0) || isClosing(1) : (node) != GATEWAY && isClosing((node) + 1))

inline raiseLeaseLimit(node) {
  leaseLimits[node] = 1;
  if
  :: node != ORIGIN && !isClosing(node + 1) -> sendLease(node + 1)
  :: else
  fi
}

proctype NodeProcess(byte node) {
end:
  do
#ifdef SUSPENSION
  :: d_step { /* R20: the late links leave R5's minimum once their entries are suspended. */
      node != ORIGIN && node != GATEWAY && !leaseLimits[node];
      for (g : 0 .. GRANT_COUNT - 1) {
        if
#ifdef WEAKEN_R20_KEPT_ENTRIES
        :: grants[g].entryState == KEPT
#endif
        :: getHolder(getLink(g)) == node && links[getLink(g)].holdsBackLimit ->
          suspendedByLink = suspendedByLink | getLiveEntryBit(g)
        :: else
        fi
      }
      for (j : 0 .. LINK_COUNT - 1) {
        links[j].holdsBackLimit = links[j].holdsBackLimit && getHolder(j) != node
      }
      updateSuspensions();
      raiseLeaseLimit(node);
      finishStep()
    }
#endif
  :: d_step { /* R5: the limit passes T. */
      (node != GATEWAY && !leaseLimits[node]
#ifndef WEAKEN_R5_NESTING
          && (node == ORIGIN || !links[node - 1].holdsBackLimit)
          && (node != JOIN || !links[3].holdsBackLimit)
#endif
      );
      raiseLeaseLimit(node);
      finishStep()
    }
  :: d_step { /* The node crashes and restarts. For the origin, a new leader takes over. */
      faultCount < FAULTS && !hasClosingGrantorLink(node) && (node != ORIGIN || !isKeyBlocked);
      faultCount++;
      for (r : 0 .. RESULT_COUNT - 1) {
        if
        :: getNode(r) == node -> freeResult(r)
        :: else
        fi
      }
      for (j : 0 .. LINK_COUNT - 1) {
        if
        :: isLinkUsed(j) && getGrantor(j) == node ->
          links[j].sentLimit = 0;
          closeAtGrantor(j);
          frames[j] ! CLOSE, GRANT_COUNT, 0
        :: getHolder(j) == node ->
          do
          :: len(frames[j]) > 0 -> frames[j] ? _, _, _
          :: else -> break
          od;
          closeAtGrantor(j);
          closeAtHolder(j)
        :: else
        fi
      }
#ifndef WEAKEN_R10_WAIT
      isFenced = isFenced || (node == ORIGIN && leaseLimits[ORIGIN]);
#endif
      leaseLimits[node] = 0;
      finishStep()
    }
  od
}

#define canSaveKey (!isKeyBlocked && results[KEY_RESULT].state != REVOKING)
#ifdef WEAKEN_R20_GRANT
#define canGrant(index) (results[index].state == VALID)
#else
#define canGrant(index) (results[index].state == VALID && !results[index].isSuspended)
#endif
#define isIdUnused(grant) (grants[grant].state == FREE && grants[grant].entryState == FREE \
    && !(frames[getLink(grant)] ?? [_, eval(grant), _]))

proctype GrantProcess(byte grant; byte index) {
end:
  do
  :: d_step { /* R1 and R4(a): the grantor sends a saved response from result `index`. */
      isIdUnused(grant) && (index == KEY_RESULT -> canSaveKey : canGrant(index));
      results[index].state = VALID;
      grants[grant].state = VALID;
      grants[grant].result = index;
      frames[getLink(grant)] ! SAVED, grant, (index == KEY_RESULT -> keyValue : results[index].value);
      finishStep()
    }
  :: d_step { /* R12: the holder releases an entry on which no result depends. */
      grants[grant].entryState == VALID;
#if defined(WEAKEN_R12_INVALIDATE)
      freeGrant(grant);
#elif defined(WEAKEN_R12_DEPENDENTS)
      setEntry(grant, FREE, 0);
      freeGrant(grant);
#else
      answerGrantor(grant);
#endif
      finishStep()
    }
  od
}

#ifdef WEAKEN_R1_VALIDITY
/* An invalid entry reads as 0, so this saves only values that are fresh at the save. */
#define passesR1(grant) (grants[grant].entryState == VALID || keyValue == 0)
#else
#define passesR1(grant) (grants[grant].entryState == VALID)
#endif
#define canConsume(grant) (passesR1(grant) && passesR6(getLink(grant)) && !isEntrySuspended(grant))

/* Saves result `index` from the entries `first` and `second`, which are equal for one input. */
proctype SaveProcess(byte index; byte first; byte second) {
end:
  do
  :: d_step { /* R1 and R6. */
      results[index].state == FREE && canConsume(first) && canConsume(second);
      joinMinimum(getLink(first));
      joinMinimum(getLink(second));
      results[index].state = VALID;
      results[index].edges = (1 << first) | (1 << second);
      results[index].value = (first == second -> runHandler(grants[first].entryValue)
          : joinInputs(grants[first].entryValue, grants[second].entryValue));
      finishStep()
    }
  :: d_step { /* Early cutoff: the handler is re-run against the probed bytes. */
      results[index].needsRerun && dependsOn(index, first);
      results[index].needsRerun = false;
      output = runHandler(grants[first].entryValue);
      if
      :: results[index].state == VALID && results[index].value == output
      :: else ->
#ifndef WEAKEN_DROP_BYTES
        results[index].state = KEPT;
        results[index].value = 0;
#endif
        probeGrants(index, output)
      fi;
      finishStep()
    }
  :: d_step { /* R12: the result is evicted, or its re-run fails. */
      results[index].state == VALID || results[index].state == KEPT;
      revokeResult(index);
      finishStep()
    }
  od
}

#if defined(EARLY_CUTOFF) && !defined(WEAKEN_SERIAL_BATCHES)
#define MAX_CONCURRENT_WRITES 1
#else
#define MAX_CONCURRENT_WRITES WRITER_COUNT
#endif

inline startWrite(increment) {
  waitingCount + proposedCount < MAX_CONCURRENT_WRITES && increment < VALUE_COUNT;
  if
#ifdef WEAKEN_R4_JOIN
  :: results[KEY_RESULT].state == REVOKING && !isFenced -> proposedCount++
#endif
  :: else -> waitingCount++
  fi;
#ifndef WEAKEN_R4_BLOCK
  isKeyBlocked = true;
#endif
#ifdef EARLY_CUTOFF
  batchValue = (keyValue + increment) % VALUE_COUNT;
  probeGrants(KEY_RESULT, batchValue);
#else
  revokeResult(KEY_RESULT);
#endif
  finishStep()
}

inline finishWrite(count, newKeyValue) {
  count--;
  keyValue = newKeyValue;
#ifdef WEAKEN_R4_COUNT
  isKeyBlocked = false;
#endif
  if
  :: waitingCount + proposedCount == 0 -> isKeyBlocked = false; batchValue = 0
  :: else
  fi;
  finishStep()
}

/* R4, for both writers. With early cutoff, a write is a batch in one atomic log entry. */
proctype WriterProcess() {
end:
  do
  :: d_step { startWrite(1) }
  :: d_step { proposedCount > 0 -> finishWrite(proposedCount, keyValue) } /* applied as a no-op */
  :: d_step { /* The write is refused at its deadline. */
      waitingCount > 0;
#ifndef WEAKEN_ABANDONED_PROBE
      revokeResult(KEY_RESULT);
#endif
      finishWrite(waitingCount, keyValue)
    }
#ifdef EARLY_CUTOFF
  :: d_step { startWrite(2) }
  :: d_step { startWrite(3) }
  :: d_step { /* probe_timeout passes, or the origin chooses to revoke. */
      results[KEY_RESULT].state == VALID -> revokeResult(KEY_RESULT); finishStep()
    }
  :: d_step { proposedCount > 0 -> finishWrite(proposedCount, batchValue) }
#endif
#if !defined(EARLY_CUTOFF) || defined(WEAKEN_ATOMIC_BATCH)
  :: d_step { proposedCount > 0 -> finishWrite(proposedCount, (keyValue + 1) % VALUE_COUNT) }
#endif
  od
}

init {
  atomic {
#ifdef LEASED
    for (i : 0 .. LINK_COUNT - 1) {
      leaseLimits[getGrantor(i)] = 1;
      links[i].sentLimit = 1;
      links[i].deadline = 1
    }
#endif
    run WriterProcess();
    for (i : 0 .. NODE_COUNT - 1) {
      if
      :: i != RIGHT || isLinkUsed(1) -> run NodeProcess(i)
      :: else
      fi
    }
    for (i : 0 .. LINK_COUNT - 1) {
      if
      :: isLinkUsed(i) -> run LinkProcess(i)
      :: else
      fi
    }
    for (g : 0 .. GRANT_COUNT - 1) {
      for (r : 0 .. RESULT_COUNT - 1) {
        if
        :: isLinkUsed(getLink(g)) && getNode(r) == getGrantor(getLink(g)) -> run GrantProcess(g, r)
        :: isLinkUsed(getLink(g)) && getNode(r) == getLink(g) + 1 && !hasTwoInputs(getNode(r)) ->
          run SaveProcess(r, g, g)
        :: getNode(r) == getLink(g) + 1 && hasTwoInputs(getNode(r)) ->
          for (i : 3 * SLOTS .. 4 * SLOTS - 1) {
            run SaveProcess(r, g, i)
          }
        :: else
        fi
      }
    }
  }
}
