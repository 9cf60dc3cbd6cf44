/*
 * The lock-free hit (R8) of a response with two guards, against the manager's thread, which
 * suspends, resumes and invalidates records (R20) and raises the deadline. Memory is sequentially
 * consistent, as for volatile fields.
 *
 * The other models check that what is servable at an instant is fresh. This one checks that a hit
 * was servable at some instant of its lookup. Each WEAKEN_* macro must yield a hit that was not.
 */
#define RECORD_COUNT 3
#define MAX_TIME 2
#define MAX_RESUMED_COUNT 4

#define ACTIVE 0
#define SUSPENDED 1
#define INVALID 2

byte stamps[RECORD_COUNT];
byte resumedCount;
byte deadline;
byte clockTime;
bit isLookupStarted;
bit isFresh; /* the response has been servable since the lookup started */

inline recordInstant() {
  isFresh = isFresh || (isLookupStarted && clockTime < deadline
      && stamps[0] == ACTIVE && stamps[1] == ACTIVE && stamps[2] == ACTIVE)
}

inline setStamp(index, stamp) {
  d_step { stamps[index] = stamp; recordInstant() }
}

inline changeRecord(index) {
  if
  :: stamps[index] == ACTIVE -> setStamp(index, SUSPENDED)
  :: stamps[index] != INVALID -> setStamp(index, INVALID)
  :: stamps[index] == SUSPENDED && resumedCount < MAX_RESUMED_COUNT ->
    resumedCount++;
    setStamp(index, ACTIVE)
  fi
}

active proctype ManagerProcess() {
end:
  do
  :: changeRecord(0)
  :: changeRecord(1)
  :: changeRecord(2)
  :: d_step { deadline < MAX_TIME -> deadline++; recordInstant() }
  od
}

active proctype ClockProcess() {
end:
  do
  :: d_step { clockTime < MAX_TIME -> clockTime++ }
  od
}

inline readStamps() {
  isHit = isHit && stamps[0] == ACTIVE;
  isHit = isHit && stamps[1] == ACTIVE;
  isHit = isHit && stamps[2] == ACTIVE
}

active proctype LookupProcess() {
  bit isHit = true;
  byte readDeadline, readCount;
  d_step { isLookupStarted = true; recordInstant() }
  readDeadline = deadline;
  readCount = resumedCount;
  readStamps();
#ifdef WEAKEN_R8_RESUMED_COUNT
  readStamps(); /* Reading them twice is not enough. */
#else
  isHit = isHit && readCount == resumedCount; /* A retry is a lookup with an older deadline. */
#endif
#ifdef WEAKEN_R8_DEADLINE_FIRST
  readDeadline = deadline;
#endif
  if
  :: isHit && clockTime < readDeadline -> assert(isFresh)
  :: else
  fi
}
