/*
 * The start ids by which replicas recognize the disks of their own history; see
 * journal/one-history-per-shard.md. recovery.pml has the rest of a start.
 *
 * Disks 0 to 2 are a shard. At any instant they may be copied to disks 3 to 5, a clone whose
 * replicas talk only to each other. Every disk counts as proven, so one peer is a quorum. There
 * are STARTS starts in all, and each also covers a crash at any step of the previous one.
 *
 * Two disks of the shard must never conflict, and a disk that has joined the clone must conflict
 * with one of the shard's other two. WEAKEN_ macros remove one clause each.
 */

#ifndef STARTS
#define STARTS 3
#endif
#define BIT(id) (1 << (id))
#define MEMBER(disk) ((disk) % 3)
#define KNOWN(disk, other) knownId[3 * (disk) + MEMBER(other)]

#define STOPPED 0
#define ANNOUNCED 1
#define REGISTERED 2
#define JOINED 3

/* Ids rise with time. All disks begin with the joined start 0. A disk knows its own last id. */
byte ownIds[6] = 1, joinedId[6], knownId[18];

/* A start's progress, and the peer that has stored its id. */
byte phase[6], quorumPeer[6];

byte startCount, index, joinedClones;
bool isCloned, isFresh = true;

#define knowsSuccessor(disk, other) (KNOWN(disk, other) > KNOWN(other, other))

#ifdef WEAKEN_JOINED_ID
#define knowsJoinedStart(disk, other) (ownIds[other] & BIT(KNOWN(disk, other)))
#else
#define knowsJoinedStart(disk, other) \
  ((ownIds[other] & BIT(KNOWN(disk, other))) && KNOWN(disk, other) >= joinedId[other])
#endif

#define conflicts(first, second) \
  (knowsSuccessor(first, second) || knowsSuccessor(second, first) || \
   (!knowsJoinedStart(first, second) && !knowsJoinedStart(second, first)))

#define isExposed(member) \
  (!(joinedClones & BIT(3 + member)) || \
   conflicts(3 + member, (member + 1) % 3) || conflicts(3 + member, (member + 2) % 3))

inline checkDisks() {
  isFresh = !conflicts(0, 1) && !conflicts(0, 2) && !conflicts(1, 2) &&
    isExposed(0) && isExposed(1) && isExposed(2);
  assert(isFresh)
}

inline storeIds(receiver, sender) {
  for (index : 0 .. 2) {
    if
    :: KNOWN(sender, index) > KNOWN(receiver, index) -> KNOWN(receiver, index) = KNOWN(sender, index)
    :: else
    fi
  }
  index = 0
}

inline announce(disk) {
  d_step {
    startCount < STARTS && (disk < 3 || isCloned) ->
    startCount++;
    ownIds[disk] = ownIds[disk] | BIT(startCount);
    KNOWN(disk, disk) = startCount;
#ifdef WEAKEN_JOIN_AFTER_ROUNDS
    joinedId[disk] = startCount;
#endif
    phase[disk] = ANNOUNCED;
    quorumPeer[disk] = 0;
    checkDisks()
  }
}

/* A process stores and reports ids only once it has announced its own. */
inline exchange(disk, peer) {
  if
  :: d_step { phase[disk] != STOPPED && phase[peer] != STOPPED -> storeIds(peer, disk); checkDisks() }
  :: d_step {
       phase[disk] == ANNOUNCED && phase[peer] != STOPPED && KNOWN(peer, disk) == KNOWN(disk, disk) ->
       phase[disk] = REGISTERED;
       quorumPeer[disk] = peer
     }
  :: d_step {
       phase[disk] == REGISTERED && phase[peer] != STOPPED && quorumPeer[disk] == peer ->
#ifndef WEAKEN_STORE_QUORUM_IDS
       storeIds(disk, peer);
#endif
       joinedId[disk] = KNOWN(disk, disk);
       joinedClones = joinedClones | (disk < 3 -> 0 : BIT(disk));
       phase[disk] = JOINED;
       quorumPeer[disk] = 0;
       checkDisks()
     }
  fi
}

#define STEPS(disk, first, second) \
  :: announce(disk) \
  :: exchange(disk, first) \
  :: exchange(disk, second)

active proctype shard() {
  d_step {
    phase[0] = JOINED;
    phase[1] = JOINED;
    phase[2] = JOINED
  }
end:
  do
  STEPS(0, 1, 2)
  STEPS(1, 0, 2)
  STEPS(2, 0, 1)
  STEPS(3, 4, 5)
  STEPS(4, 3, 5)
  STEPS(5, 3, 4)
  :: d_step {
       !isCloned ->
       isCloned = true;
       for (index : 0 .. 8) {
         knownId[9 + index] = knownId[index];
         ownIds[3 + index % 3] = ownIds[index % 3];
         joinedId[3 + index % 3] = joinedId[index % 3]
       }
       index = 0
     }
  od
}
