/*
 * The tail objects of one partition with remote.ack.enable. Two successive leaders each write one stream, and a replaced
 * leader keeps writing and acknowledging. Then every disk is lost or rolled back. A set of records is a bit mask.
 * Each stream has one unconfirmed key here; stream.pml checks a window of keys.
 */
#define STREAM_COUNT 2
#define KEY_COUNT (MAX_RECORDS + 1)
#define ABSENT 0
#define SEAL 128
#define NO_KEY 255
#define BELOW(offset) ((1 << (offset)) - 1)
#define OBJECT(s, key) bucket[(s) * KEY_COUNT + (key)]

/* The bucket. A restore finds every committed segment. */
byte bucket[STREAM_COUNT * KEY_COUNT];
byte remoteEndOffset;

/* The metadata, and its last snapshot in the bucket. */
bool registered[STREAM_COUNT], snapshotRegistered[STREAM_COUNT];
byte trim[STREAM_COUNT], snapshotTrim[STREAM_COUNT];
byte confirmedEndOffset;

/* The leaders. An attempt is the PUT that a leader waits for; a late PUT has timed out, and may still be applied. */
byte leader;
byte highWatermark[STREAM_COUNT], storedEndOffset[STREAM_COUNT], nextKey[STREAM_COUNT];
byte attemptEndOffset[STREAM_COUNT];
byte lateKey = NO_KEY, lateStream, lateRecords;
bool hasTimedOut;
byte acknowledgedEndOffset;

/* The keys below sweptKey have had their last deletion. */
byte sweptKey[STREAM_COUNT];

/* The recovery seals the streams in order; sealKey is the key that it has found absent. */
mtype = { SERVING, SEALING, RECOVERED };
mtype phase = SERVING;
byte sealingStream, sealKey = NO_KEY, recoveredRecords;

byte index;
bool acknowledgedRecordsSurvive = true, trimmedObjectsAreDeleted = true;

#ifdef WITHOUT_STREAM_SNAPSHOT
#define MAY_WRITE(s) registered[s]
#else
#define MAY_WRITE(s) snapshotRegistered[s]
#endif

#ifdef WITHOUT_TRIM_SNAPSHOT
#define DELETION_LIMIT(s) trim[s]
#else
#define DELETION_LIMIT(s) snapshotTrim[s]
#endif

#ifdef WITHOUT_REPEATED_DELETION
#define IS_LAST_DELETION(s) true
#else
/* The last deletion follows the longest life of a request. */
#define IS_LAST_DELETION(s) (lateKey == NO_KEY || lateStream != s)
#endif

#ifdef WITHOUT_CONDITION
#define ACCEPTS_PUT(s, key) true
#else
#define ACCEPTS_PUT(s, key) (OBJECT(s, key) == ABSENT)
#endif

#define ATTEMPT_RECORDS(s) (BELOW(attemptEndOffset[s]) & ~BELOW(storedEndOffset[s]))

inline putObject(s, key, records) {
  if
  :: ACCEPTS_PUT(s, key) -> OBJECT(s, key) = records
  :: else
  fi
}

inline checkInvariants() {
  d_step {
    acknowledgedRecordsSurvive = phase != RECOVERED || (BELOW(acknowledgedEndOffset) & ~recoveredRecords) == 0;
    trimmedObjectsAreDeleted = true;
    for (index : 0 .. STREAM_COUNT * KEY_COUNT - 1) {
      trimmedObjectsAreDeleted = trimmedObjectsAreDeleted &&
          (index % KEY_COUNT >= sweptKey[index / KEY_COUNT] || bucket[index] == ABSENT || bucket[index] == SEAL)
    }
    index = 0;
    assert(acknowledgedRecordsSurvive);
    assert(trimmedObjectsAreDeleted)
  }
}

active [STREAM_COUNT] proctype Leader() {
#define own _pid
  do
  :: atomic { phase == SERVING && leader == own && !registered[own] -> registered[own] = true }
  :: atomic { phase == SERVING && leader == own && highWatermark[own] < MAX_RECORDS -> highWatermark[own]++ }
  :: atomic { phase == SERVING && leader == own && remoteEndOffset < highWatermark[own] -> remoteEndOffset++ }
  :: atomic { phase == SERVING && leader + 1 == own ->
       highWatermark[own] = highWatermark[leader];
#ifdef START_AT_HIGH_WATERMARK
       storedEndOffset[own] = highWatermark[own];
#else
       storedEndOffset[own] = confirmedEndOffset;
#endif
       leader = own }
  :: atomic { MAY_WRITE(own) && attemptEndOffset[own] == 0 && storedEndOffset[own] < highWatermark[own] ->
       attemptEndOffset[own] = highWatermark[own] }
  :: atomic { attemptEndOffset[own] > 0 && !hasTimedOut ->
       hasTimedOut = true;
       lateStream = own;
       lateKey = nextKey[own];
       lateRecords = ATTEMPT_RECORDS(own);
#ifdef WITHOUT_SAME_BYTES
       attemptEndOffset[own] = 0;
#endif
     }
  /* A key that is taken by anything but a seal has an earlier attempt. A leader that meets a seal never continues the stream. */
  :: atomic { attemptEndOffset[own] > 0 && (ACCEPTS_PUT(own, nextKey[own]) || OBJECT(own, nextKey[own]) != SEAL) ->
       putObject(own, nextKey[own], ATTEMPT_RECORDS(own));
       storedEndOffset[own] = attemptEndOffset[own];
       attemptEndOffset[own] = 0;
       nextKey[own]++;
       acknowledgedEndOffset = (storedEndOffset[own] > acknowledgedEndOffset -> storedEndOffset[own] : acknowledgedEndOffset);
       checkInvariants() }
  :: atomic { phase == SERVING && storedEndOffset[own] > confirmedEndOffset -> confirmedEndOffset = storedEndOffset[own] }
  :: atomic { registered[own] && trim[own] < nextKey[own] && storedEndOffset[own] <= remoteEndOffset -> trim[own] = nextKey[own] }
  :: atomic { snapshotRegistered[own] != registered[own] || snapshotTrim[own] != trim[own] ->
       snapshotRegistered[own] = registered[own];
       snapshotTrim[own] = trim[own] }
  :: atomic { sweptKey[own] < DELETION_LIMIT(own) ->
       for (index : 0 .. DELETION_LIMIT(own) - 1) {
         OBJECT(own, index) = (OBJECT(own, index) == SEAL -> SEAL : ABSENT)
       }
       index = 0;
       sweptKey[own] = (IS_LAST_DELETION(own) -> DELETION_LIMIT(own) : sweptKey[own]) }
#ifdef DELETE_SEALS
  :: atomic { phase == RECOVERED && OBJECT(own, nextKey[own]) == SEAL -> OBJECT(own, nextKey[own]) = ABSENT }
#endif
  od
}

active proctype Store() {
  do
  :: atomic { lateKey != NO_KEY ->
       if
       :: putObject(lateStream, lateKey, lateRecords)
       :: skip
       fi;
       lateKey = NO_KEY;
       lateStream = 0;
       lateRecords = 0;
       checkInvariants() }
  od
}

active proctype Recovery() {
  atomic {
    /* The disks keep any prefix of the log. */
    select(index : 0 .. highWatermark[leader]);
    recoveredRecords = BELOW(index) | BELOW(remoteEndOffset);
#ifdef WITHOUT_TAIL_IN_ELECTION
    sealingStream = (index > 0 -> STREAM_COUNT : 0);
#endif
    if
    :: for (index : 0 .. STREAM_COUNT - 1) {
         registered[index] = snapshotRegistered[index];
         trim[index] = snapshotTrim[index]
       }
    :: skip
    fi;
    index = 0;
    phase = SEALING
  }
  do
  :: atomic { sealingStream < STREAM_COUNT && !registered[sealingStream] -> sealingStream++ }
  :: atomic { sealingStream < STREAM_COUNT && registered[sealingStream] && sealKey == NO_KEY -> sealKey = trim[sealingStream] }
  :: atomic { sealKey != NO_KEY && OBJECT(sealingStream, sealKey) != ABSENT && OBJECT(sealingStream, sealKey) != SEAL -> sealKey++ }
  :: atomic { sealKey != NO_KEY && (OBJECT(sealingStream, sealKey) == ABSENT || OBJECT(sealingStream, sealKey) == SEAL) ->
#ifndef WITHOUT_SEAL
       OBJECT(sealingStream, sealKey) = SEAL;
#endif
       if
#ifndef WITHOUT_TRIM_CHECK
       :: sealKey < trim[sealingStream]
#endif
       :: else ->
          for (index : trim[sealingStream] .. sealKey - 1) {
            recoveredRecords = recoveredRecords | OBJECT(sealingStream, index)
          }
          index = 0;
          sealingStream++
       fi;
       sealKey = NO_KEY }
  :: atomic { sealingStream == STREAM_COUNT -> phase = RECOVERED; checkInvariants(); break }
  od
}
