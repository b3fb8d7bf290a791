/* The steps of one broker. It learns of the controller's decisions after an arbitrary delay. */

#define ME       replicas[self]

#ifdef WITHOUT_UNION
#define COMMIT_SET ME.knownIsr
#else
#define COMMIT_SET (ME.knownIsr | ME.proposedIsr)
#endif

#ifdef WITHOUT_LEADER_SYNC
#define SYNCED_END_OFFSET END_OFFSET(ME.log)
#else
#define SYNCED_END_OFFSET (END_OFFSET(ME.log) - ME.hasUnsyncedRecord)
#endif

#ifdef WITHOUT_MINIMUM_ISR
#define HAS_MINIMUM_ISR LEADS(self)
#else
#define HAS_MINIMUM_ISR (SIZE(ME.knownIsr) >= MIN_ISR_SIZE)
#endif

/* Whether `follower` lets the high watermark advance by one record. */
#define HAS_NEXT_RECORD(follower) (!CONTAINS(COMMIT_SET, follower) || ME.progress[follower] > ME.highWatermark + 1)

#define CAN_PROPOSE_JOIN(follower) \
  (IS_CURRENT(self) && ME.knownIsr == isr && ME.proposedIsr == 0 && !CONTAINS(isr, follower) \
   && ME.progress[follower] > ME.highWatermark && !CONTAINS(staleProgress, follower))
/* A leader that still counts the previous process of a follower does not serve its next one. */
#if defined(HAS_RETURNING_DISKS) && !defined(WITHOUT_REGISTRATION_CHECK)
#define KNOWS_PROCESS(source) (!CONTAINS(replicas[source].unseenRegistrations & (replicas[source].knownIsr | replicas[source].proposedIsr), self))
#else
#define KNOWS_PROCESS(source) true
#endif
#define CAN_FOLLOW(source) (ME.isRegistered && LEADS(source) && replicas[source].epoch >= ME.epoch && KNOWS_PROCESS(source))

/* The leader learns of its election, or of an ISR change and thereby of the outcome of its proposal. */
inline applyMetadata() {
  if
  :: !IS_CURRENT(self) -> enterEpoch(self, leaderEpoch); ME.log = ME.log | MARKER(leaderEpoch)
  :: else
  fi;
  ME.knownIsr = isr;
  ME.unseenRegistrations = 0;
  ME.proposedIsr = (isProposalCurrent -> ME.proposedIsr : 0);
  checkCandidates()
}

/* A follower learns of an epoch as late as possible, which leaves a deposed leader the most time. */
inline followLeader(newLeader) {
  if
  :: ME.epoch != replicas[newLeader].epoch ->
     enterEpoch(self, replicas[newLeader].epoch);
#ifdef TRUNCATE_TO_HIGH_WATERMARK
     truncateLog(ME.log, ME.highWatermark);
     checkCandidates()
#endif
  :: else
  fi
}

/* One pull: the leader compares the follower's (epoch, end offset) with its epoch history, not with its records. */
inline pullEntry(source) {
  followLeader(source);
  commonEpoch = LAST_EPOCH(replicas[source].log & THROUGH_EPOCH(LAST_EPOCH(ME.log)));
  offset = END_OFFSET(replicas[source].log & THROUGH_EPOCH(commonEpoch));
  if
#ifndef WITHOUT_TRUNCATION
  :: commonEpoch != LAST_EPOCH(ME.log) || END_OFFSET(ME.log) > offset ->
     ME.log = ME.log & THROUGH_EPOCH(commonEpoch);
     truncateLog(ME.log, offset)
#else
  :: false
#endif
  :: else ->
     entries = (ME.log == 0 -> replicas[source].log : replicas[source].log & ~(2 * LAST_ENTRY(ME.log) - 1));
     ME.log = ME.log | (entries & -entries)
  fi;
#ifdef TRUNCATE_TO_HIGH_WATERMARK
  ME.highWatermark = (LAST_EPOCH(ME.log) == ME.epoch -> replicas[source].highWatermark : ME.highWatermark);
#endif
  replicas[source].progress[self] = (LAST_EPOCH(ME.log) == ME.epoch -> 1 + END_OFFSET(ME.log) : 0);
  staleProgress = (IS_CURRENT(source) -> staleProgress & ~MEMBER(self) : staleProgress);
  checkCandidates()
}

inline proposeJoin(follower) {
  ME.proposedIsr = isr | MEMBER(follower);
  isProposalCurrent = true
}

/* One proposal admits `follower` and removes the other follower, which has stalled. */
inline proposeReplacement(follower) {
  ME.proposedIsr = MEMBER(self) | MEMBER(follower);
  isProposalCurrent = true
}

/* A power loss. A proposal that is in flight is applied before it or not at all. */
inline restartBroker() {
  isProposalCurrent = isProposalCurrent && leader != self;
  enterEpoch(self, 0);
  ME.isRegistered = false;
  restartCount++
}

/* BeginUpload is committed in the current epoch, and the object is written. */
inline beginUpload(segmentOffset) {
  entries = ME.log;
  truncateLog(entries, segmentOffset + 1);
  uploads[UPLOAD_INDEX(leaderEpoch, segmentOffset)].record = LAST_ENTRY(RECORDS(entries))
}
#define CAN_UPLOAD(segmentOffset) \
  (HAS_UPLOADS && IS_CURRENT(self) && segmentOffset < ME.highWatermark && uploads[UPLOAD_INDEX(leaderEpoch, segmentOffset)].record == 0)

#define CAN_RESTART   (ME.isRegistered && restartCount < MAX_RESTARTS)
#define SYNCED_LOG    (ME.hasUnsyncedRecord -> ME.log & ~RECORD(ME.epoch) : ME.log)

proctype Broker(byte self) {
  do
  /* Follower. One that is behind the remote end may restart there, with the epoch history of the remote segments. */
  :: d_step { CAN_FOLLOW(NEXT) -> pullEntry(NEXT) }
  :: d_step { CAN_FOLLOW(PREVIOUS) -> pullEntry(PREVIOUS) }
  :: d_step {
       END_OFFSET(ME.log) < END_OFFSET(remoteLog) && leader != NO_LEADER && leader != self && IS_CURRENT(leader) && ME.isRegistered ->
       followLeader(leader);
       ME.log = remoteLog;
       checkCandidates()
     }

  /* Leader. Followers may pull a record before the leader has synced it. */
  :: d_step { ME.isRegistered && leader == self -> applyMetadata() }
  :: d_step {
       LEADS(self) && (ME.log & RECORD(ME.epoch)) == 0 && recordCount < MAX_RECORDS ->
       ME.log = ME.log | RECORD(ME.epoch);
       ME.hasUnsyncedRecord = true;
       recordCount++
     }
  :: d_step { ME.hasUnsyncedRecord -> ME.hasUnsyncedRecord = false }
  :: d_step {
       HAS_MINIMUM_ISR && SYNCED_END_OFFSET > ME.highWatermark && HAS_NEXT_RECORD(NEXT) && HAS_NEXT_RECORD(PREVIOUS) ->
       ME.highWatermark++;
       entries = ME.log;
       truncateLog(entries, ME.highWatermark);
       publishRecords(entries);
#ifdef HAS_COMMITTED_OFFSET
       committedRank = (8 * ME.epoch + ME.highWatermark > committedRank -> 8 * ME.epoch + ME.highWatermark : committedRank);
#endif
       checkCandidates()
     }
  :: d_step { CAN_PROPOSE_JOIN(NEXT) -> proposeJoin(NEXT) }
  :: d_step { CAN_PROPOSE_JOIN(PREVIOUS) -> proposeJoin(PREVIOUS) }
  :: d_step { CAN_PROPOSE_JOIN(NEXT) && CONTAINS(isr, PREVIOUS) -> proposeReplacement(NEXT) }
  :: d_step { CAN_PROPOSE_JOIN(PREVIOUS) && CONTAINS(isr, NEXT) -> proposeReplacement(PREVIOUS) }
  :: d_step { CAN_UPLOAD(0) -> beginUpload(0) }
  :: d_step { CAN_UPLOAD(1) -> beginUpload(1) }

  /* Faults. */
  :: d_step { CAN_RESTART -> ME.log = SYNCED_LOG; restartBroker() }
  :: d_step {
       CAN_RESTART && erasureCount < MAX_ERASURES ->
#ifdef HAS_RETURNING_DISKS
       ME.detachedLog = (ME.usesReplacement -> ME.detachedLog : SYNCED_LOG);
#endif
#ifdef HAS_SUSPENSION
       ME.usesReplacement = true;
#endif
       ME.log = 0; restartBroker(); ME.hasNewDirectory = true; erasureCount++
     }
#ifdef HAS_RETURNING_DISKS
  :: d_step {
       CAN_RESTART && ME.usesReplacement ->
       ME.log = ME.detachedLog; ME.detachedLog = 0; restartBroker(); ME.hasNewDirectory = true; ME.usesReplacement = false
     }
#endif
  :: atomic {
       CAN_RESTART && rollbackCount < MAX_ROLLBACKS && ME.log != 0 ->
       ME.log = ME.log & ~LAST_ENTRY(ME.log);
       restartBroker();
       rollbackCount++;
#ifdef HAS_COMMITTED_OFFSET
       /* No commit that is still unreported depends on this disk. */
       replicas[NEXT].progress[self] = 0;
       replicas[PREVIOUS].progress[self] = 0;
#endif
       do
       :: ME.log != 0 -> ME.log = ME.log & ~LAST_ENTRY(ME.log)
       :: break
       od
     }
  od
}
