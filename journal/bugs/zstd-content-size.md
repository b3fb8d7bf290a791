# Compaction made zstd records unreadable

**Found by.** An independent tester (a model) who checked the defects that other systems have reported.

**Symptom.** kafka-python read a 1.5 MB zstd record before the compaction, and none of its partition afterwards. librdkafka stopped at records of 60 MB.

**Cause.** `BatchOutput` compresses as a stream, which omits the content size of the frame. Without it, these clients decode only 1 MiB and about 33 MB. The conversion for `compression.type=zstd` had the same defect, and also accepted more than the 100 MB that Produce allows for zstd.

**Fix.** Every zstd frame that a broker writes gets the field, which is inserted into the finished frame. The conversion refuses more than 100 MB with `MESSAGE_TOO_LARGE`.

**Tests.** `CompactionTest.declaresTheContentSizeOfZstdFrames` and `BatchRecompressorTest` failed before the fix.

**Cost.** Four bytes and one copy for each rewritten zstd batch; not measured.

**Remaining.** A frame that an earlier build wrote gets its size only when compaction next rewrites its object.
