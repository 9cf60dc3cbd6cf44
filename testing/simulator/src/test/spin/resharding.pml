/*
 * The move of one key from a source shard to a destination (RangeMove), against puts, deletes,
 * reads, one holder, changes of the source's leader, and attempts that fail at any step.
 *
 * A deposed leader continues to read and to drive the move from its own state, but commits nothing.
 * A copy that a failed attempt has sent may arrive at any later time. A grant, an acknowledged
 * invalidation and a reclaim are one step each; the other models check their frames. A scan is a
 * read whose grant cannot be reclaimed. The destination has one leader, because all that it knows of
 * a move is in its log.
 *
 * Whatever a leader or the holder would serve must be the last committed value, which also excludes
 * a lost write. Each WEAKEN_* macro must yield a violation.
 */
#ifndef TERM_COUNT
#define TERM_COUNT 2
#endif
#ifndef ATTEMPT_COUNT
#define ATTEMPT_COUNT 2
#endif
#define DESTINATION TERM_COUNT /* the index of its leader */
#define ABSENT 0

mtype:Step = { IDLE, CLEANING, COPYING, REVOKING, FREEZING, FROZEN, RELEASING };
mtype:Freeze = { NOTHING, WRITES, WRITES_UNTIL_RELEASE, READS_AND_WRITES };
mtype:Write = { NO_WRITE, IN_BARRIER, PROPOSED };

typedef Leader {
  bit mayRead; /* its lease limit has not passed */
  bit ownsKey; /* this and the value are its applied state */
  bit value;
  bit hasGrant;
  bit isRevoking;
  bit isCopyDue;
  mtype:Write write = NO_WRITE;
  mtype:Freeze freeze = NOTHING;
  mtype:Step step = IDLE;
  byte attempt
};

typedef Copy {
  bit isInFlight;
  bit value
};

Leader leaders[TERM_COUNT + 1];
Copy copies[ATTEMPT_COUNT + 1]; /* by attempt, from 1 */
byte term;
byte attemptCount;
bit committedValue;
bit isFresh = 1;

/* The destination's import row. */
byte importAttempt;
byte importTerm;

/* The holder's entry. */
bit hasEntry;
bit isEntryLeased;
bit entryValue;
bit hasKeyChanged; /* at the source, since the entry's position (R17) */
byte entryGrantor;

#define self leaders[_pid]
#define isCurrent (_pid == term || _pid == DESTINATION)
#define isGrantor (hasEntry && entryGrantor == _pid)
#define hasPredecessorLapsed (_pid == 0 || _pid == DESTINATION || !leaders[_pid - 1].mayRead)
#define isCopied (!self.isCopyDue && !copies[self.attempt].isInFlight)
#define servesReads \
  (self.mayRead && self.ownsKey && self.write != PROPOSED && self.freeze != READS_AND_WRITES)

#ifdef WEAKEN_REVOKE
#define isRevoked hasPredecessorLapsed
#elif defined(WEAKEN_AWAIT_PREDECESSOR)
#define isRevoked (!self.hasGrant)
#else
#define isRevoked (hasPredecessorLapsed && !self.hasGrant)
#endif

inline checkValue(servedValue) {
  isFresh = servedValue == committedValue;
  assert(isFresh)
}

inline removeEntry() {
  hasEntry = 0; isEntryLeased = 0; entryValue = 0; hasKeyChanged = 0; entryGrantor = 0
}

inline grantEntry() {
  self.hasGrant = 1; hasEntry = 1; isEntryLeased = 1; hasKeyChanged = 0; entryGrantor = _pid
}

/* A write creates an absent row, and deletes a present one. */
inline applyWrite(index) {
  leaders[index].value = !leaders[index].value;
  committedValue = leaders[index].value;
  leaders[index].isCopyDue = leaders[index].step != IDLE;
  hasKeyChanged = hasKeyChanged || (hasEntry && index != DESTINATION)
}

inline applyRelease(index) {
#ifndef WEAKEN_MAP_CHANGES_ALL_KEYS
  hasKeyChanged = hasEntry;
#endif
  leaders[index].ownsKey = 0
}

inline sendCopy(copiedValue) {
  copies[self.attempt].isInFlight = 1;
  copies[self.attempt].value = copiedValue
}

inline endAttempt(index) {
  leaders[index].step = IDLE;
  leaders[index].freeze = NOTHING;
  leaders[index].isRevoking = 0;
  leaders[index].isCopyDue = 0;
  leaders[index].attempt = 0
}

/* A copy that the destination refuses ends its attempt. */
inline receiveCopy(number) {
  if
#ifdef WEAKEN_FENCE_COPIES
  :: true ->
#else
  :: importAttempt == number ->
#endif
    leaders[DESTINATION].value = copies[number].value
  :: else ->
    for (leaderIndex : 0 .. TERM_COUNT - 1) {
      if
      :: leaders[leaderIndex].attempt == number -> endAttempt(leaderIndex)
      :: else
      fi
    }
    leaderIndex = 0
  fi;
  copies[number].isInFlight = 0;
  copies[number].value = 0
}

active [TERM_COUNT + 1] proctype runLeader() {
end:
  do
  /* Reads, grants and leases. */
  :: d_step { servesReads -> checkValue(self.value) }
  :: d_step {
      (servesReads && !hasEntry && self.write == NO_WRITE
#ifndef WEAKEN_BLOCK_SAVES
          && !self.isRevoking
#endif
      ) -> entryValue = self.value; grantEntry()
    }
  :: d_step {
      (_pid == term && hasEntry && entryGrantor != DESTINATION && !hasKeyChanged
#ifndef WEAKEN_BLOCK_RECLAIMS
          && !self.isRevoking
#endif
          && self.write == NO_WRITE
      ) -> grantEntry()
    }
  :: d_step { self.hasGrant && !(isGrantor && isEntryLeased) -> self.hasGrant = 0 }
  :: d_step {
      !isCurrent && self.mayRead && hasPredecessorLapsed && !(isGrantor && isEntryLeased) ->
      self.mayRead = 0
    }

  /* Writes (R4, R10). */
  :: d_step {
      (self.mayRead && self.ownsKey && self.write == NO_WRITE
#ifdef WEAKEN_FREEZE_WRITES
          && self.freeze != READS_AND_WRITES
#else
          && self.freeze == NOTHING
#endif
      ) -> self.write = IN_BARRIER
    }
  :: d_step {
      self.write == IN_BARRIER && !self.hasGrant && hasPredecessorLapsed -> self.write = PROPOSED
    }
  :: d_step { self.write == PROPOSED && isCurrent -> self.write = NO_WRITE; applyWrite(_pid) }

  /* The steps of an attempt. */
  :: d_step {
      (_pid <= term && self.ownsKey && self.step == IDLE && attemptCount < ATTEMPT_COUNT
#ifndef WEAKEN_IMPORT_TERM
          && importTerm <= _pid
#endif
#ifndef WEAKEN_IMPORT_OWNER
          && !leaders[DESTINATION].ownsKey
#endif
      ) -> attemptCount++;
      self.attempt = attemptCount;
      importAttempt = attemptCount;
      importTerm = _pid;
#ifndef WEAKEN_DELETE_EARLIER_COPY
      sendCopy(ABSENT);
#endif
      self.step = CLEANING
    }
  :: d_step {
      self.step == CLEANING && !copies[self.attempt].isInFlight ->
      self.isCopyDue = self.value != ABSENT; self.step = COPYING
    }
  :: d_step {
      (self.isCopyDue && !copies[self.attempt].isInFlight
          && (self.step == COPYING || self.step == REVOKING || self.step == FREEZING)
      ) -> self.isCopyDue = 0; sendCopy(self.value)
    }
  :: d_step { self.step == COPYING -> self.isRevoking = 1; self.step = REVOKING }
  :: d_step { self.step == REVOKING && isRevoked -> self.freeze = WRITES; self.step = FREEZING }
  :: d_step { self.freeze == WRITES -> self.freeze = NOTHING } /* the freeze's timeout */
  :: d_step {
      (self.step == FREEZING && isCopied
#ifndef WEAKEN_AWAIT_WRITES
          && self.write == NO_WRITE
#endif
      ) -> self.step = FROZEN
    }
  :: d_step {
      self.step == FROZEN ->
      if
#ifndef WEAKEN_REPEAT_FREEZE
      :: self.freeze == NOTHING -> self.freeze = WRITES; self.step = FREEZING
#endif
      :: else ->
#ifdef WEAKEN_FREEZE_READS
        self.freeze = WRITES_UNTIL_RELEASE;
#else
        self.freeze = READS_AND_WRITES;
#endif
        self.step = RELEASING
      fi
    }
  :: d_step { self.step == RELEASING && isCurrent -> applyRelease(_pid); endAttempt(_pid) }
  :: d_step { self.step != IDLE && self.step != RELEASING -> endAttempt(_pid) }
  od
}

active proctype runEnvironment() {
  byte leaderIndex;
  d_step { leaders[0].mayRead = 1; leaders[0].ownsKey = 1; leaders[DESTINATION].mayRead = 1 }
end:
  do
  /* The holder serves a hit, loses its lease, or applies an invalidation. */
  :: d_step { isEntryLeased -> checkValue(entryValue) }
  :: d_step { isEntryLeased -> isEntryLeased = 0 }
  :: d_step { hasEntry -> removeEntry() }

  :: d_step { copies[1].isInFlight -> receiveCopy(1) }
  :: d_step { copies[2].isInFlight -> receiveCopy(2) }
#if ATTEMPT_COUNT > 2
  :: d_step { copies[3].isInFlight -> receiveCopy(3) }
#endif

  /* An election. The old leader does not learn which of its proposals were committed. */
  :: atomic {
      term + 1 < TERM_COUNT ->
      term++;
      leaders[term].mayRead = 1;
      leaders[term].ownsKey = leaders[term - 1].ownsKey;
      leaders[term].value = leaders[term - 1].value;
      if
      :: leaders[term - 1].write == PROPOSED -> applyWrite(term)
      :: true
      fi;
      if
      :: leaders[term - 1].step == RELEASING -> applyRelease(term)
      :: true
      fi
    }

  /* After the release: a client proves it, the source announces it, and deletes its row. */
  :: d_step { !leaders[term].ownsKey -> leaders[DESTINATION].ownsKey = 1 }
  :: d_step { leaders[DESTINATION].ownsKey -> importAttempt = 0; importTerm = 0 }
  :: d_step {
      leaders[DESTINATION].ownsKey && leaders[term].value != ABSENT ->
      leaders[term].value = ABSENT; hasKeyChanged = hasEntry
    }
  od
}
