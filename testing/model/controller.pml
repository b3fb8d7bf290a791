/* The decisions of the controller. Each d_step is one entry of the metadata log. */

inline setIsr(newIsr) {
  eligible = (SIZE(newIsr) >= MIN_ISR_SIZE -> 0 : (eligible | isr) & ~(newIsr));
  restarted = restarted & eligible;
#ifndef WITHOUT_SUSPENSION_END
  suspended = (SIZE(newIsr) >= MIN_ISR_SIZE -> 0 : suspended);
#endif
  isr = newIsr;
  isProposalCurrent = false
}

/* Ends the current leader epoch, which aborts its open uploads. */
inline setLeader(replica) {
  leader = replica;
  isProposalCurrent = false;
  staleProgress = 0;
  for (abortIndex : 0 .. UPLOAD_COUNT - 1) {
    uploads[abortIndex].isAborted = uploads[abortIndex].isAborted || (uploads[abortIndex].record != 0 && !uploads[abortIndex].isCommitted)
  }
  skip
}

inline removeFromIsr(replica) {
  if
  :: CONTAINS(isr, replica) -> entries = isr & ~MEMBER(replica); setIsr(entries)
  :: else
  fi;
  if
  :: leader == replica -> setLeader(NO_LEADER)
  :: else
  fi
}

inline suspendEligibility(replica) {
#ifdef HAS_SUSPENSION
  suspended = suspended | (eligible & ~replacedDirectories & MEMBER(replica));
#endif
  eligible = eligible & ~MEMBER(replica);
  restarted = restarted & eligible
}

/* A replica reports only after it has synced its log and stopped leading and following. */
inline reportLog(reporters, reporter) {
  if
  :: CONTAINS(reporters, reporter) -> enterEpoch(reporter, leaderEpoch + 1)
  :: else
  fi
}

/* After the last epoch an election is only checked, which adds a level of depth without adding states. */
inline electLeader(winner, reporterSet) {
  checkWinner(winner);
  if
  :: leaderEpoch < MAX_EPOCH ->
     reportLog(reporterSet, 0); reportLog(reporterSet, 1); reportLog(reporterSet, 2);
     if
     :: isr == 0 ->
#ifndef WITHOUT_SUSPENSION_END
        suspended = 0;
#endif
        setIsr(MEMBER(winner))
     :: else
     fi;
     leaderEpoch++;
     setLeader(winner);
     checkCandidates()
  :: else
  fi;
  skip
}

#ifdef WITHOUT_SECOND_REPORT
#define REQUIRED_REPORT_COUNT 1
#else
#define REQUIRED_REPORT_COUNT (SIZE(eligible) == 1 -> 1 : 2)
#endif

/* Replicas 1 and 2 are symmetric until one of them leads, so epoch 2 needs only one of them. */
#define MAY_BE_ELECTED (leader != self && !(leaderEpoch == 1 && self == 2))

/* Whether `self` wins if it and the replicas in the set `others` report. */
#define IS_OUTRANKED(others, other) (CONTAINS(others, other) && RANK(replicas[other].log) > RANK(replicas[self].log))
#define IS_USABLE(replica)          (replicas[replica].isRegistered && RANK(replicas[replica].log) >= committedRank)
#define HAS_REPORTED(others, other) (!CONTAINS(others, other) || IS_USABLE(other))
#define WINS_REPORTS(others) \
  (MAY_BE_ELECTED && isr == 0 && SIZE(eligible & (MEMBER(self) | others)) >= REQUIRED_REPORT_COUNT \
   && IS_USABLE(self) && HAS_REPORTED(others, NEXT) && HAS_REPORTED(others, PREVIOUS) \
   && !IS_OUTRANKED(others, NEXT) && !IS_OUTRANKED(others, PREVIOUS))

/* The decisions that concern one replica. */
proctype Controller(byte self) {
  do
  /*
   * The failure detector may suspect any broker at any time. This step also stands for a leader's proposal to remove a
   * follower: the union of both sets is then the old ISR, so that proposal has no effect until it is committed.
   */
  :: d_step { CONTAINS(isr, self) -> removeFromIsr(self); checkCandidates() }

  /* Two members may leave in one entry, and then both stay eligible. */
  :: d_step {
       isr == ALL_REPLICAS ->
       setIsr(MEMBER(self));
       removeFromIsr(NEXT);
       removeFromIsr(PREVIOUS);
       checkCandidates()
     }

  /* Registration after a restart begins a new broker epoch. */
  :: d_step {
       !replicas[self].isRegistered ->
       removeFromIsr(self);
       enterEpoch(self, NEXT_ACTIVE_EPOCH);
       if
       :: replicas[self].hasNewDirectory -> suspendEligibility(self)
       :: else
       fi;
       replacedDirectories = (replicas[self].usesReplacement -> replacedDirectories | MEMBER(self) : replacedDirectories & ~MEMBER(self));
       eligible = eligible | (suspended & ~replacedDirectories & MEMBER(self));
       suspended = suspended & ~(eligible & ~replacedDirectories & MEMBER(self));
       restarted = (restarted | MEMBER(self)) & eligible;
#ifndef WITHOUT_BROKER_EPOCH
       staleProgress = (leader != NO_LEADER && IS_CURRENT(leader) && replicas[leader].progress[self] != 0 -> staleProgress | MEMBER(self) : staleProgress);
       isProposalCurrent = isProposalCurrent && !CONTAINS(replicas[leader].proposedIsr, self);
#endif
#ifdef HAS_RETURNING_DISKS
       replicas[NEXT].unseenRegistrations = (LEADS(NEXT) -> replicas[NEXT].unseenRegistrations | MEMBER(self) : 0);
       replicas[PREVIOUS].unseenRegistrations = (LEADS(PREVIOUS) -> replicas[PREVIOUS].unseenRegistrations | MEMBER(self) : 0);
#endif
       replicas[self].isRegistered = true;
       replicas[self].hasNewDirectory = false;
       checkCandidates()
     }

  /* An election of a member that has not restarted, also while the leader is alive. */
  :: d_step {
       MAY_BE_ELECTED && CONTAINS((isr != 0 -> isr : eligible & ~restarted), self) ->
       electLeader(self, 0)
     }

  /* A report below the committed offset proves that the disk is old. */
  :: d_step { isr == 0 && CONTAINS(eligible, self) && replicas[self].isRegistered && !IS_USABLE(self) -> suspendEligibility(self) }

  /* An election by reports. The winner need not be eligible. */
  :: d_step { WINS_REPORTS(0) -> electLeader(self, MEMBER(self)) }
  :: d_step { WINS_REPORTS(MEMBER(NEXT)) -> electLeader(self, MEMBER(self) | MEMBER(NEXT)) }
  :: d_step { WINS_REPORTS(MEMBER(PREVIOUS)) -> electLeader(self, MEMBER(self) | MEMBER(PREVIOUS)) }
  :: d_step { WINS_REPORTS(ALL_REPLICAS) -> electLeader(self, ALL_REPLICAS) }

  :: d_step {
       leader == self && isProposalCurrent ->
       setIsr(replicas[self].proposedIsr);
       checkCandidates()
     }
  od
}

/* The CommitSegment request of one upload, which may arrive at any later time, and the deletion of its object. */
proctype SegmentCommitter(byte self) {
  do
  :: d_step {
       (uploads[self].record != 0 && !uploads[self].isCommitted
#ifndef WITHOUT_FENCING
       && leader != NO_LEADER && self / MAX_RECORDS + 1 == leaderEpoch
#endif
#ifndef WITHOUT_CONTIGUITY
       && self % MAX_RECORDS == END_OFFSET(remoteLog)
#endif
       ) ->
       offset = END_OFFSET(remoteLog);
       remoteLog = remoteLog | uploads[self].record | MARKER(LAST_EPOCH(uploads[self].record));
       uploads[self].isCommitted = true;
       checkRemoteChain(offset);
       checkObject(uploads[self])
     }

  :: d_step {
       uploads[self].isAborted && !uploads[self].isDeleted ->
       uploads[self].isDeleted = true;
       checkObject(uploads[self])
     }
  od
}
