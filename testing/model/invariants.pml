/* Each invariant has a variable of its own, so that a violation is reported by name. */
hidden byte leadersHoldCommittedRecords;
hidden byte oneRecordPerOffset;
hidden byte remoteChainIsContiguous;
hidden byte committedObjectsExist;

/* A replica that the controller may elect without comparing logs holds every committed record. */
#define IS_SAFE_CANDIDATE(replica) \
  (!CONTAINS(isr | (eligible & ~restarted), replica) || !replicas[replica].isRegistered \
   || HAS_PREFIX(replicas[replica].log & ~(replicas[replica].hasUnsyncedRecord -> RECORD(replicas[replica].epoch) : 0), committedLog))

inline checkCandidates() {
  leadersHoldCommittedRecords = IS_SAFE_CANDIDATE(0) && IS_SAFE_CANDIDATE(1) && IS_SAFE_CANDIDATE(2);
  assert(leadersHoldCommittedRecords)
}

/* A winner that has restarted and not yet registered never leads, because leadership belongs to a broker epoch. */
inline checkWinner(elected) {
  leadersHoldCommittedRecords = !replicas[elected].isRegistered || HAS_PREFIX(replicas[elected].log, committedLog);
  assert(leadersHoldCommittedRecords)
}

/* Any leader, even a deposed one, acknowledges and serves `records`. */
inline publishRecords(records) {
  oneRecordPerOffset = HAS_PREFIX(records, committedLog) || HAS_PREFIX(committedLog, records);
  assert(oneRecordPerOffset);
  committedLog = committedLog | RECORDS(records)
}

inline checkRemoteChain(previousEndOffset) {
  remoteChainIsContiguous = END_OFFSET(remoteLog) == previousEndOffset + 1 && HAS_PREFIX(committedLog, remoteLog);
  assert(remoteChainIsContiguous)
}

inline checkObject(upload) {
  committedObjectsExist = !(upload.isCommitted && upload.isDeleted);
  assert(committedObjectsExist)
}
