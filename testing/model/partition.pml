/*
 * One partition with three replicas and min.insync.replicas=2: elections, ISR changes, replication, restarts and the
 * remote chain. README.md lists the abstractions, the bounds and the switches that each remove one rule.
 */
#include "log.pml"

#define MIN_ISR_SIZE 2
#define NO_LEADER    REPLICA_COUNT

/* The rules for old and returning disks add states, so they are on only in the cases with those faults. */
#if MAX_ROLLBACKS > 0 && MAX_ROLLBACKS + MAX_ERASURES > 1 && !defined(WITHOUT_COMMITTED_OFFSET)
#define HAS_COMMITTED_OFFSET
#endif
#if defined(WITH_RETURNING_DISKS) || defined(WITHOUT_SUSPENSION_END) || defined(WITHOUT_REGISTRATION_CHECK)
#define HAS_RETURNING_DISKS
#endif
#if defined(HAS_COMMITTED_OFFSET) || defined(HAS_RETURNING_DISKS)
#define HAS_SUSPENSION
#endif

/* The metadata log. Epoch 1 has begun, with replica 0 as its leader. */
byte leader = 0;
byte leaderEpoch = 1;
byte isr = ALL_REPLICAS;
byte eligible;
byte restarted;                  /* eligible replicas that have registered again */
byte remoteLog;                  /* the committed segments, with the markers of their epochs */
byte committedRank;              /* the RANK of the latest commit that a leader has reported */
byte suspended;                  /* replicas that are eligible again when they register with their original directory */
byte replacedDirectories;        /* replicas that have registered with another directory than their original one */

/* Flags that replace the unbounded ISR version and broker epochs. */
bool isProposalCurrent;          /* the leader's proposal has the current leader epoch, ISR version and broker epochs */
byte staleProgress;              /* followers whose progress at the leader is from an earlier broker epoch */

typedef Replica {
  byte log = 1;
  bool hasUnsyncedRecord;
  bool isRegistered = true;
  bool hasNewDirectory;
  bool usesReplacement;          /* the original directory is detached */
  byte detachedLog;              /* the log in the original directory, while that is detached */
  unsigned epoch : 3 = 1;        /* it neither leads nor follows in an earlier epoch */
  unsigned highWatermark : 2;
  /* Leader state. */
  unsigned knownIsr : 3;         /* empty unless the replica believes that it leads */
  unsigned proposedIsr : 3;      /* empty unless the outcome of a proposal is unknown */
  unsigned unseenRegistrations : 3;
  byte progress[REPLICA_COUNT];  /* 1 + a follower's synced end offset, or 0 until it has synced the marker */
}
Replica replicas[REPLICA_COUNT];

/* Each record is one segment. An upload is identified by the uploader's epoch and the segment's offset. */
#if HAS_UPLOADS
#define UPLOAD_COUNT (MAX_EPOCH * MAX_RECORDS)
#else
#define UPLOAD_COUNT 1
#endif
#define UPLOAD_INDEX(epoch, offset) (((epoch) - 1) * MAX_RECORDS + (offset))
typedef Upload {
  byte record;                   /* 0 until the upload has begun */
  bool isAborted;
  bool isCommitted;
  bool isDeleted;
}
Upload uploads[UPLOAD_COUNT];

/* History variables: what clients have seen, and how much of each bound is used. */
byte committedLog;
byte recordCount;
byte restartCount;
byte rollbackCount;
byte erasureCount;

/* Temporaries within one step. */
hidden byte abortIndex;
hidden byte commonEpoch;
hidden byte offset;
hidden byte entries;

#define LEADS(replica)       (replicas[replica].knownIsr != 0)
#define IS_CURRENT(replica)  (leader == (replica) && LEADS(replica) && replicas[replica].epoch == leaderEpoch)

/* The lowest epoch in which a replica that has just heard from the controller may lead or follow. */
#define NEXT_ACTIVE_EPOCH    (leaderEpoch + (leader == NO_LEADER))

/* Ends a replica's leadership, if it has any, and fences the epochs below `newEpoch`. */
inline enterEpoch(member, newEpoch) {
  replicas[member].epoch = newEpoch;
  replicas[member].hasUnsyncedRecord = false;
  replicas[member].knownIsr = 0;
  replicas[member].proposedIsr = 0;
  replicas[member].unseenRegistrations = 0;
  replicas[member].progress[0] = 0;
  replicas[member].progress[1] = 0;
  replicas[member].progress[2] = 0;
#ifndef TRUNCATE_TO_HIGH_WATERMARK
  replicas[member].highWatermark = 0
#endif
}

/* The other two replicas, within a process that has the parameter `self`. */
#define NEXT     ((self + 1) % REPLICA_COUNT)
#define PREVIOUS ((self + 2) % REPLICA_COUNT)

#include "invariants.pml"
#include "controller.pml"
#include "replica.pml"

init {
  atomic {
    replicas[0].knownIsr = isr;
    run Broker(0); run Broker(1); run Broker(2);
    run Controller(0); run Controller(1); run Controller(2);
#if HAS_UPLOADS
    byte uploadIndex;
    for (uploadIndex : 0 .. UPLOAD_COUNT - 1) {
      run SegmentCommitter(uploadIndex)
    }
#endif
  }
}
