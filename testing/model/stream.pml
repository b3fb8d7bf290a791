/*
 * One stream of tail objects with up to WINDOW unconfirmed keys.
 *
 * The object under key k has block k, and repeats the blocks from firstSequence[k] on. Even and odd blocks belong to two partitions.
 * Its index lists only the blocks above its base, an earlier object whose index lists all of them.
 * The writer never learns that it was replaced. Any attempt of a PUT may be applied at any time, also after its timeout and after a
 * deletion. A restore may reset the metadata to its snapshot once, and the stream is then sealed again.
 */
#define KEY_COUNT MAX_RECORDS
#ifndef WINDOW
#define WINDOW 3
#endif
#define PARTITION_COUNT 2

#define ABSENT 0
#define OBJECT 1
#define SEAL 2
/* The first attempt of a PUT whose retry has more records. */
#define SHORT_OBJECT 3
#define NONE 255
#define LAST_KEY (KEY_COUNT + WINDOW - 1)
#define HAS_OBJECT(k) (bucket[k] == OBJECT || bucket[k] == SHORT_OBJECT)
#define BIT(k) (1 << (k))
#define BITS_BELOW(k) (BIT(k) - 1)
#define BLOCKS_OF(k) (BITS_BELOW((k) + 1) & ~BITS_BELOW(firstSequence[k]))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte bucket[LAST_KEY + 1];

/* The index of each object: its first block, and the writer's confirmedSequence when it was encoded. */
byte firstSequence[KEY_COUNT], knownSequence[KEY_COUNT];

/* The key after each object's base, or 0 without one; and the keys whose own PUT the store has confirmed. */
byte baseEnd[KEY_COUNT], storedKeys;

/* Committed segments have these blocks, and a restore finds them. */
byte segmentBlocks;

/* The writer acknowledges the blocks below confirmedSequence. It sends no request after isWriterStopped. */
byte nextSequence, confirmedSequence, storedBlocks;
bool isWriterStopped, haveRequestsEnded;

/* The metadata log and its snapshot. */
byte trimSequence, endSequence = NONE, snapshotTrimSequence, snapshotEndSequence = NONE;
bool isAbandoned, hasRestore, isDeleted;

/* The sealer: the key after the highest listed object, the key that it seals next, and the trim at its listing. */
byte listedEnd = NONE, probeKey, listedTrimSequence;
bool hasSealedAhead;

/* History: the blocks that the first recorded seal has listed. */
bool hasSeal;
byte sealedBlocks;

/* Temporary values, which are 0 between steps. */
byte key, index, blocks, listedBlocks;

bool acknowledgedBlocksSurvive = true, extentsAreStored = true, sealIsRepeatable = true, objectsAreDeleted = true;

#ifdef WITHOUT_WINDOW
#define IS_IN_WINDOW(k) true
#else
#define IS_IN_WINDOW(k) ((k) < confirmedSequence + WINDOW)
#endif

#ifdef WITHOUT_PREFIX
#define CONTINUES_PREFIX(k) ((k) >= confirmedSequence)
#else
#define CONTINUES_PREFIX(k) ((k) == confirmedSequence)
#endif

#ifdef WITHOUT_SEAL_CHECK
#define IS_CONFIRMABLE(k) (bucket[k] != ABSENT)
#else
#define IS_CONFIRMABLE(k) HAS_OBJECT(k)
#endif

#ifdef WITHOUT_STORED_BASE
#define IS_STORED_BASE(k) true
#else
#define IS_STORED_BASE(k) (storedKeys & BIT(k))
#endif

#ifdef WITH_CHAINED_BASES
#define IS_COMPLETE_INDEX(k) true
#else
#define IS_COMPLETE_INDEX(k) (baseEnd[k] == 0)
#endif

#ifdef WITHOUT_CONDITION
#define IS_WRITABLE(k) true
#else
#define IS_WRITABLE(k) (bucket[k] == ABSENT)
#endif

#ifdef WITH_SHORT_SEAL
#define SEAL_COUNT (WINDOW - 1)
#else
#define SEAL_COUNT WINDOW
#endif

/* The keys below it were confirmed, or are trimmed. */
#define START_KEY (listedEnd > listedTrimSequence -> MAX(knownSequence[listedEnd - 1], listedTrimSequence) : listedTrimSequence)

#ifdef WITHOUT_HOLE_SEALS
#define FIRST_PROBE_KEY listedEnd
#else
#define FIRST_PROBE_KEY START_KEY
#endif

#ifdef WITHOUT_TRIM_FREEZE
#define ACCEPTS_TRIM (endSequence == NONE)
#else
#define ACCEPTS_TRIM (!isAbandoned)
#endif

#ifdef WITHOUT_TRIM_SNAPSHOT
#define DELETABLE_SEQUENCE trimSequence
#else
#define DELETABLE_SEQUENCE snapshotTrimSequence
#endif

#ifdef WITHOUT_REPEATED_DELETION
#define IS_FINAL_DELETION true
#else
#define IS_FINAL_DELETION haveRequestsEnded
#endif

inline checkInvariants() {
  acknowledgedBlocksSurvive = !hasSeal || (BITS_BELOW(confirmedSequence) & ~sealedBlocks) == 0;
  assert(acknowledgedBlocksSurvive);
  for (index : 0 .. LAST_KEY) {
    objectsAreDeleted = !isDeleted || !HAS_OBJECT(index);
    assert(objectsAreDeleted)
  }
  index = 0; key = 0
}

inline advanceConfirmedSequence() {
  for (index : 0 .. KEY_COUNT - 1) {
    if
    :: (storedBlocks & BIT(index)) && CONTINUES_PREFIX(index) -> confirmedSequence = index + 1
    :: else
    fi
  }
  storedBlocks = storedBlocks & ~BITS_BELOW(confirmedSequence)
}

inline deleteObjects(deletionEnd) {
  for (index : 0 .. LAST_KEY) {
#ifdef WITH_SEAL_DELETION
    bucket[index] = (index < deletionEnd -> ABSENT : bucket[index])
#else
    bucket[index] = (index < deletionEnd && bucket[index] != SEAL -> ABSENT : bucket[index])
#endif
  }
  index = 0
}

/* The extents have all blocks below START_KEY, and each later one that is stored and follows a listed block of its partition. */
inline recordSeal() {
  endSequence = listedEnd;
  for (index : 0 .. KEY_COUNT - 1) {
#ifdef WITHOUT_REPEATS_IN_SEAL
    blocks = (index >= START_KEY && index < listedEnd && HAS_OBJECT(index) -> blocks | BIT(index) : blocks)
#else
    blocks = (index >= START_KEY && index < listedEnd && HAS_OBJECT(index) -> blocks | BLOCKS_OF(index) : blocks)
#endif
  }
  /* Below START_KEY, segments have the trimmed blocks, the highest index those above its base, and the base's index the others. */
  key = (listedEnd > listedTrimSequence -> baseEnd[listedEnd - 1] : 0);
  listedBlocks = BITS_BELOW(listedTrimSequence) | (BITS_BELOW(START_KEY) & ~BITS_BELOW(key));
#ifndef WITHOUT_BASE_READ
  listedBlocks = (key > listedTrimSequence && HAS_OBJECT(key - 1) -> listedBlocks | (BITS_BELOW(key) & ~BITS_BELOW(baseEnd[key - 1])) : listedBlocks);
#endif
  for (index : 0 .. KEY_COUNT - 1) {
    if
    :: (blocks & BIT(index)) && (index < PARTITION_COUNT || (listedBlocks & BIT(index - PARTITION_COUNT))) ->
       listedBlocks = listedBlocks | BIT(index)
    :: else
    fi
  }
#ifdef WITH_EXTENTS_OF_LAST_OBJECT
  listedBlocks = BITS_BELOW(listedEnd);
#endif
  /* A recovery replays the objects from the trim to the end. */
  blocks = segmentBlocks;
  for (index : 0 .. KEY_COUNT - 1) {
    blocks = (index >= trimSequence && index < endSequence && bucket[index] == OBJECT -> blocks | BLOCKS_OF(index) : blocks)
  }
  extentsAreStored = (listedBlocks & ~blocks) == 0;
  assert(extentsAreStored);
  sealIsRepeatable = !hasSeal || listedBlocks == sealedBlocks;
  assert(sealIsRepeatable);
  hasSeal = true;
  sealedBlocks = listedBlocks;
  blocks = 0; listedBlocks = 0;
  checkInvariants()
}

inline resetSealer() {
  listedEnd = NONE; probeKey = 0; listedTrimSequence = 0
}

active proctype Writer() {
  do
  :: atomic { !isWriterStopped && nextSequence < KEY_COUNT && IS_IN_WINDOW(nextSequence) ->
       select(key : confirmedSequence .. nextSequence);
       firstSequence[nextSequence] = key;
       knownSequence[nextSequence] = confirmedSequence;
       select(key : 0 .. confirmedSequence);
       baseEnd[nextSequence] = (key > 0 && IS_STORED_BASE(key - 1) && IS_COMPLETE_INDEX(key - 1) -> key : 0);
       nextSequence++;
       key = 0 }
  /* The response to any attempt confirms all blocks of its object. */
  :: atomic { !isWriterStopped && confirmedSequence < nextSequence ->
       select(key : confirmedSequence .. nextSequence - 1);
       d_step {
         if
         :: IS_CONFIRMABLE(key) -> storedBlocks = storedBlocks | BLOCKS_OF(key); storedKeys = storedKeys | BIT(key); advanceConfirmedSequence()
         :: else
         fi;
         checkInvariants()
       } }
  :: d_step { endSequence != NONE && !isWriterStopped -> isWriterStopped = true; storedBlocks = 0; storedKeys = 0 }
  :: d_step { isWriterStopped && !haveRequestsEnded -> haveRequestsEnded = true }
  /* The writer trims confirmed keys whose blocks are in segments. */
  :: d_step { ACCEPTS_TRIM && !hasRestore && trimSequence < confirmedSequence ->
       trimSequence++;
       segmentBlocks = BITS_BELOW(trimSequence) }
  od
}

active proctype Store() {
  do
  :: atomic { !haveRequestsEnded && nextSequence > 0 ->
       select(key : 0 .. nextSequence - 1);
       if
       :: IS_WRITABLE(key) -> bucket[key] = OBJECT
#ifdef WITHOUT_SAME_BYTES
       :: IS_WRITABLE(key) -> bucket[key] = SHORT_OBJECT
#endif
       :: else
       fi;
       d_step { checkInvariants() } }
  od
}

active proctype Controller() {
  do
  /* The listing may miss the newest keys, so any object can be its highest. */
  :: atomic { endSequence == NONE && listedEnd == NONE ->
       select(key : 0 .. KEY_COUNT - 1);
       isAbandoned = true;
       listedTrimSequence = trimSequence;
       listedEnd = (HAS_OBJECT(key) && key >= trimSequence -> key + 1 : trimSequence);
       probeKey = FIRST_PROBE_KEY;
       key = 0 }
  /* One seal at any later key stops a writer that is faster than the sealer. */
  :: atomic { listedEnd != NONE && listedEnd + WINDOW < KEY_COUNT && !hasSealedAhead ->
       select(key : listedEnd + WINDOW .. KEY_COUNT - 1);
       bucket[key] = (bucket[key] == ABSENT -> SEAL : bucket[key]);
       hasSealedAhead = true;
       key = 0 }
  /* Every absent key up to a window above the highest object gets a seal. */
  :: d_step { listedEnd != NONE && probeKey < listedEnd + SEAL_COUNT ->
       if
#ifndef WITHOUT_NEW_LISTING
       :: probeKey >= listedEnd && HAS_OBJECT(probeKey) -> resetSealer()
#endif
       :: else ->
          bucket[probeKey] = (bucket[probeKey] == ABSENT -> SEAL : bucket[probeKey]);
          probeKey++
       fi }
  :: d_step { listedEnd != NONE && probeKey == listedEnd + SEAL_COUNT -> recordSeal(); resetSealer() }
  /* A sealed stream is trimmed when segments have all of its blocks. */
  :: d_step { endSequence != NONE && trimSequence < endSequence ->
       trimSequence = endSequence;
       segmentBlocks = segmentBlocks | sealedBlocks }
  :: d_step { snapshotTrimSequence = trimSequence; snapshotEndSequence = endSequence }
  :: d_step { deleteObjects(DELETABLE_SEQUENCE) }
  :: d_step { snapshotEndSequence != NONE && snapshotTrimSequence >= snapshotEndSequence ->
#ifdef WITH_SEAL_DELETION
       deleteObjects(LAST_KEY + 1);
#else
       deleteObjects(snapshotEndSequence);
#endif
       isDeleted = IS_FINAL_DELETION;
       checkInvariants() }
  :: d_step { !hasRestore ->
       hasRestore = true;
       trimSequence = snapshotTrimSequence;
       endSequence = snapshotEndSequence;
       resetSealer() }
  od
}
