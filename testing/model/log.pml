/*
 * A log is a bit mask. Each of the epochs 1 to 4 has two bits: its marker, and above it the one record that its leader
 * may append. The order of the bits is the order of the log. A record's offset is the number of records below it.
 */
#define MARKER(epoch)        (1 << (2 * (epoch) - 2))
#define RECORD(epoch)        (2 << (2 * (epoch) - 2))
#define THROUGH_EPOCH(epoch) ((1 << (2 * (epoch))) - 1)
#define RECORDS(log)         ((log) & 170)
#define END_OFFSET(log)      ((((log) >> 1) & 1) + (((log) >> 3) & 1) + (((log) >> 5) & 1) + (((log) >> 7) & 1))
#define LAST_EPOCH(log)      (((log) >= 64) + ((log) >= 16) + ((log) >= 4) + ((log) >= 1))
#define LAST_ENTRY(log)      (((log) & RECORD(LAST_EPOCH(log))) != 0 -> RECORD(LAST_EPOCH(log)) : MARKER(LAST_EPOCH(log)))

/* Orders logs by (marker epoch, end offset). */
#define RANK(log)            (8 * LAST_EPOCH(log) + END_OFFSET(log))

/* Whether `log` has exactly the records of `prefix` at the offsets of `prefix`. */
#define HAS_PREFIX(log, prefix) ((RECORDS(log) & THROUGH_EPOCH(LAST_EPOCH(RECORDS(prefix)))) == RECORDS(prefix))

/* Sets of replicas are bit masks too. */
#define REPLICA_COUNT        3
#define ALL_REPLICAS         7
#define MEMBER(replica)      (1 << (replica))
#define CONTAINS(set, replica) (((set) & MEMBER(replica)) != 0)
#define SIZE(set)            (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))

/* Removes the records at and above `endOffset`, and the markers that follow them. */
inline truncateLog(target, endOffset) {
  do
  :: END_OFFSET(target) > endOffset -> target = target & ~LAST_ENTRY(target)
  :: else -> break
  od;
  skip
}
