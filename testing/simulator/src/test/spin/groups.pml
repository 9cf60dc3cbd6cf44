/*
 * R22: one group, one transaction, one external key, one holder and two leaders. The first leader
 * opened the group, and keeps serving after the election from the log that it had then. The other
 * models justify the abstraction of a barrier: it invalidates the entry, or times out and leaves it
 * valid but lapsed. WEAKEN_ macros remove one clause each.
 */

mtype = { OPEN, CLOSED, DELETED, IDLE, JOINED, PASSED, ENDED };

/* By leader: its view of the log. */
mtype group[2] = OPEN;
bool rowBlocksKey[2];
byte position[2]; /* The number of logged changes of the key. */

byte leader;
bool hasMember; /* In the first leader's memory, as is the next. */
bool hasUnloggedChange;

mtype transaction = IDLE;
bool isClosedByWriter, closingBlocksKey, closingListsKey;
byte value;

bool isValid, hasLease;
byte entryLeader, entryValue, entryPosition;

#ifdef WEAKEN_R22_FOREIGN_GRANT
#define foreignBlocks(l) false
#else
#define foreignBlocks(l) (l == 1 && group[l] == OPEN)
#endif
#define isBlockedLocally(l) (rowBlocksKey[l] || (l == 0 && hasMember))

#if defined(WEAKEN_R22_FOREIGN_RECLAIM)
#define mayHaveChanged(l) (l == 0 && hasUnloggedChange)
#elif defined(WEAKEN_R22_OWN_RECLAIM)
#define mayHaveChanged(l) (l == 1 && group[l] == OPEN)
#else
#define mayHaveChanged(l) (l == 0 -> hasUnloggedChange : group[l] == OPEN)
#endif

#ifdef WEAKEN_R22_JOIN_CLOSED
#define mayJoin (group[leader] != DELETED)
#else
#define mayJoin (!isClosedByWriter && group[leader] != DELETED)
#endif

inline leaveOpenState(next) {
  group[leader] = next;
  if
  :: leader == 0 -> hasMember = false; hasUnloggedChange = false
  :: else
  fi
}

inline installEntry(l) {
  isValid = true; hasLease = true; entryLeader = l; entryPosition = position[l]
}

active proctype step() {
  byte l;
  bool isFresh;
end:
  do
  :: l = leader - l
  :: d_step { leader == 0 ->
       leader = 1; group[1] = group[0]; rowBlocksKey[1] = rowBlocksKey[0]; position[1] = position[0] }

  /* The writer. */
  :: d_step { transaction == IDLE && mayJoin -> transaction = JOINED }
  :: atomic { transaction == JOINED && group[0] == OPEN ->
       hasMember = true; hasUnloggedChange = true; transaction = PASSED;
       if
       :: entryLeader == 0 -> isValid = false
       :: entryLeader == 0 -> hasLease = false
       :: else
       fi }
  :: d_step { transaction == PASSED -> value++; transaction = ENDED }
  :: d_step { transaction == ENDED -> hasMember = false }
  :: d_step { !isClosedByWriter ->
       isClosedByWriter = true;
#ifndef WEAKEN_R22_BLOCKED_KEYS
       closingBlocksKey = transaction == JOINED || transaction == PASSED;
#endif
#ifndef WEAKEN_R22_CHANGED_KEYS
       closingListsKey = transaction != IDLE;
#endif
     }
  :: d_step { isClosedByWriter && group[leader] == OPEN ->
       leaveOpenState(CLOSED);
       rowBlocksKey[leader] = closingBlocksKey;
       position[leader] = position[leader] + closingListsKey }

  /* The writer or a resolver. */
  :: d_step { (transaction == IDLE || transaction == ENDED) && group[leader] != DELETED ->
#ifndef WEAKEN_R22_OPEN_DELETION
       position[leader] = position[leader] + (group[leader] == OPEN);
#endif
       leaveOpenState(DELETED);
       rowBlocksKey[leader] = false }

  /* The holder: a read, a reclaim, a lease and a hit. */
  :: d_step { !isBlockedLocally(l) && !foreignBlocks(l) -> installEntry(l); entryValue = value }
  :: d_step { isValid && l >= entryLeader && entryPosition == position[l] &&
       !isBlockedLocally(l) && !mayHaveChanged(l) -> installEntry(l) }
  :: d_step { isValid && hasLease -> entryPosition = position[entryLeader] }
  :: d_step { isValid && hasLease -> isFresh = entryValue == value; assert(isFresh) }
  od
}
