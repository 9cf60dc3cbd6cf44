/*
 * The start of a store replica, and a shard's growth from three replicas to five; see
 * docs/operations/replication.md.
 *
 * Raft is reduced to what its safety rests on: two conflicting proposals each need a majority, and
 * no replica supports both. They stand for an entry and the election of a candidate that lacks it,
 * or for two candidates of one term. Their proposers are replicas 0 and 4. The
 * replicas in RESTARTABLE restart up to RESTARTS times in all, with an intact or an
 * old disk, and with or without a reboot. At most two disks are old at a time. Any message may be
 * missing, so a restart also covers a crash.
 *
 * Support reaches its proposer at once, because an earlier arrival only helps a majority to form.
 * A replica catches up in the step in which it takes its bound; in between it only refuses more.
 * A round ends with its quorum, and support with its majority, because more of either is no risk.
 * The rules that recognize another process's data are not modelled.
 *
 * With GROWTH, replicas 0 to 2 count three members until they switch, and 3 and 4 start empty.
 * With SERIAL, only one start at a time has a round in progress. WEAKEN_ macros remove one clause each.
 */

#define BIT(index) (1 << (index))
#define COUNT(set) \
  (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef RESTARTABLE
#define RESTARTABLE (BIT(1) | BIT(2))
#endif
#define PROPOSER(proposal) (4 * (proposal))

/* In its first round, a start registers its id. The second yields the bound. */
#define RUNNING 0
#define REGISTERING 1
#define BOUNDING 2

/* On disk: the proposals that it has supported or adopted, and the member count. */
byte proposals[5];
byte countsFive = 31;

/* Sets of restarts, by number: a replica's own, and those whose start ids it has stored. */
byte ownIds[5], knownIds[5];

/* Sets of replicas: those with a proof in memory, and those that have lost part of their disk. */
byte hasProof = 31, isOld;

/* A start's progress. */
byte phase[5], answers[5], witnesses[5], bound[5];

/* Per proposal, its supporters, and for each of them the restarts since it gave its support. */
byte supporters[2], laterIds[10];

byte decided, restartCount, index, member;
bool isFresh = true;

#define isWitness(replica) (phase[replica] == RUNNING || (hasProof & BIT(replica)))
#define members(replica) ((countsFive & BIT(replica)) -> 31 : 7)
#define majority(replica) (COUNT(members(replica)) / 2 + 1)

#ifdef WEAKEN_OWN_WITNESS
#define ownWitness(replica) 1
#else
#define ownWitness(replica) (hasProof >> (replica) & 1)
#endif

#define hasQuorum(replica) \
  (COUNT(witnesses[replica]) + ownWitness(replica) >= majority(replica) || \
   (answers[replica] | BIT(replica)) == members(replica))

#ifdef SERIAL
#define mayCollect(replica) \
  (answers[0] + answers[1] + answers[2] + answers[3] + answers[4] == answers[replica])
#else
#define mayCollect(replica) true
#endif

inline startRound(replica) {
  answers[replica] = 0;
  witnesses[replica] = 0;
  bound[replica] = 0
}

inline storeIds(receiver, ids) {
  knownIds[receiver] = knownIds[receiver] | ids
}

/* A proposer that has stored a later start id discards the support of the earlier process. */
inline discardSupport(proposal) {
#ifndef WEAKEN_DISCARD_SUPPORT
  for (index : 0 .. 4) {
    if
    :: laterIds[5 * proposal + index] & knownIds[PROPOSER(proposal)] ->
       supporters[proposal] = supporters[proposal] & ~BIT(index);
       laterIds[5 * proposal + index] = 0
    :: else
    fi
  }
#endif
  index = 0
}

inline clearSupport(proposal) {
  supporters[proposal] = 0;
  for (member : 0 .. 4) {
    laterIds[5 * proposal + member] = 0
  }
  member = 0
}

inline support(replica, proposal) {
  d_step {
    phase[replica] == RUNNING && !(proposals[replica] & BIT(1 - proposal)) &&
    !(decided & BIT(proposal)) && replica != PROPOSER(1 - proposal) &&
    phase[PROPOSER(proposal)] == RUNNING && (members(PROPOSER(proposal)) & BIT(replica)) &&
    (replica == PROPOSER(proposal) || (supporters[proposal] & BIT(PROPOSER(proposal)))) ->
    proposals[replica] = proposals[replica] | BIT(proposal);
#ifndef WEAKEN_FORWARD_IDS
    storeIds(PROPOSER(proposal), knownIds[replica]);
#endif
    supporters[proposal] = supporters[proposal] | BIT(replica);
    laterIds[5 * proposal + replica] = 0;
    discardSupport(proposal);
    if
    :: COUNT(supporters[proposal]) >= majority(PROPOSER(proposal)) ->
       decided = decided | BIT(proposal);
       clearSupport(proposal)
    :: else
    fi;
    isFresh = decided != 3;
    assert(isFresh)
  }
}

/* A peer stores the start's id and reports its status. Only one that counts alike is accepted. */
inline answer(peer, replica) {
  d_step {
    phase[replica] != RUNNING && !hasQuorum(replica) && peer != replica &&
    !(answers[replica] & BIT(peer)) && (members(replica) & BIT(peer)) && mayCollect(replica) ->
    storeIds(peer, knownIds[replica]);
    storeIds(replica, knownIds[peer]);
    if
#ifndef WEAKEN_SWITCH_ON_START
    :: members(peer) > members(replica) ->
       countsFive = countsFive | BIT(replica);
       startRound(replica)
#endif
#ifndef WEAKEN_SAME_MEMBERS
    :: members(peer) < members(replica)
#endif
    :: else ->
       answers[replica] = answers[replica] | BIT(peer);
#ifdef WEAKEN_PEER_WITNESS
       witnesses[replica] = answers[replica];
#else
       witnesses[replica] = witnesses[replica] | (isWitness(peer) -> BIT(peer) : 0);
#endif
       bound[replica] = bound[replica] | (phase[replica] == BOUNDING -> proposals[peer] : 0)
    fi
  }
}

inline finishRound(replica) {
  d_step {
    phase[replica] != RUNNING && hasQuorum(replica) ->
    if
    :: phase[replica] == REGISTERING -> phase[replica] = BOUNDING
    :: else ->
       phase[replica] = RUNNING;
#ifndef WEAKEN_BOUND
       proposals[replica] = proposals[replica] | bound[replica];
#endif
       hasProof = hasProof | BIT(replica);
       isOld = isOld & ~BIT(replica)
    fi;
    startRound(replica)
  }
}

inline beginStart(replica) {
  restartCount++;
  ownIds[replica] = ownIds[replica] | BIT(restartCount);
  storeIds(replica, ownIds[replica]);
  for (index : 0 .. 1) {
    if
    :: replica == PROPOSER(index) -> clearSupport(index)
    :: replica != PROPOSER(index) && (supporters[index] & BIT(replica)) ->
       laterIds[5 * index + replica] = laterIds[5 * index + replica] | BIT(restartCount)
    :: else
    fi
  }
  index = 0;
  startRound(replica);
#ifdef WEAKEN_TWO_ROUNDS
  phase[replica] = BOUNDING
#else
  phase[replica] = REGISTERING
#endif
}

/* The disk goes back to its first state, or only the file with its ids and members does. */
inline restoreDisk(replica, keepsLog, keepsProof) {
  proposals[replica] = (keepsLog -> proposals[replica] : 0);
  knownIds[replica] = 0;
#ifdef GROWTH
  countsFive = countsFive & ~(BIT(replica) & 7);
#endif
  isOld = isOld | BIT(replica);
  hasProof = hasProof & (keepsProof -> 31 : ~BIT(replica))
}

#ifdef WEAKEN_PROOF_COVERS_LOG
#define PROVES_OLD_LOG true
#else
#define PROVES_OLD_LOG false
#endif

#ifdef WEAKEN_PROOF_COVERS_MEMBERS
#define PROVES_OLD_MEMBERS true
#else
#define PROVES_OLD_MEMBERS false
#endif

/* The shard has five replicas once both added ones have caught up. */
#define maxOldCount (phase[3] == RUNNING && phase[4] == RUNNING -> 2 : 1)

#define mayRestart(replica) (restartCount < RESTARTS && (RESTARTABLE & BIT(replica)))
#define mayBeOld(replica) (mayRestart(replica) && COUNT(isOld | BIT(replica)) <= maxOldCount)

inline restart(replica) {
  if
  :: d_step { mayRestart(replica) ->
#ifdef WEAKEN_PROOF_AFTER_CATCH_UP
       hasProof = hasProof | BIT(replica);
#endif
       beginStart(replica) }
  :: d_step { mayRestart(replica) -> hasProof = hasProof & ~BIT(replica); beginStart(replica) }
  :: d_step { mayBeOld(replica) -> restoreDisk(replica, false, PROVES_OLD_LOG); beginStart(replica) }
  :: d_step { mayBeOld(replica) -> restoreDisk(replica, true, PROVES_OLD_MEMBERS); beginStart(replica) }
  fi
}

#define STEPS(replica) \
  :: support(replica, 0) \
  :: support(replica, 1) \
  :: answer(0, replica) \
  :: answer(1, replica) \
  :: answer(2, replica) \
  :: answer(3, replica) \
  :: answer(4, replica) \
  :: finishRound(replica) \
  :: restart(replica) \
  :: d_step { phase[replica] == RUNNING && members(replica) == 7 -> countsFive = countsFive | BIT(replica) }

active proctype shard() {
#ifdef GROWTH
  d_step {
    countsFive = BIT(3) | BIT(4);
    hasProof = 7;
    phase[3] = BOUNDING;
    phase[4] = BOUNDING
  }
#endif
end:
  do
  STEPS(0)
  STEPS(1)
  STEPS(2)
  STEPS(3)
  STEPS(4)
  od
}
