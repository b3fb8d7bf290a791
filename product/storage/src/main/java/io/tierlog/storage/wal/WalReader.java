package io.tierlog.storage.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.DamageClassifier;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** Reads the WAL from a checkpoint's position into the {@link TailRing} and replays it. Blocking; used once. */
public final class WalReader {
    /** Receives the records of intact frames in order. A {@link CorruptDataException} ends the replay as damage. */
    public interface Handler {
        /** Called before the ring's bytes below {@code position} are overwritten. */
        void releaseBelow(long position);

        void replayBatch(int logId, long highWatermark, long position) throws IOException;

        /** Like {@link #replayBatch}, but the ring holds only the header: the batch is durable in its segment file. */
        void replayBypassedBatch(int logId, long highWatermark, long position) throws IOException;

        void replayChange(ByteBuf change) throws IOException;
    }

    /**
     * @param endPosition where the next frame belongs
     * @param damage why synced records may be missing, or null
     */
    public record Result(
            long endPosition,
            long minimumCachedPosition,
            @Nullable String damage) {}

    private final TailRing ring;
    private final ByteBuf buffer;
    private final WalFiles files;
    private final long salt;
    private final ByteBuffer scratch;
    private final Handler handler;
    private final ByteBuf change = Unpooled.buffer();
    private long framePosition;
    private long loadedPosition;
    private long overwrittenPosition;
    private long syncedFileEnd;
    private @Nullable String damage;

    /** @param scratch an aligned buffer, whose capacity is also the size of the read-ahead */
    public WalReader(TailRing ring, WalFiles files, long salt, ByteBuffer scratch, Handler handler) {
        this.ring = ring;
        this.buffer = ring.getBuffer();
        this.files = files;
        this.salt = salt;
        this.scratch = scratch;
        this.handler = handler;
    }

    /** Replays every intact frame. Unless the result reports damage, the files are then ready for the next write. */
    public Result replayFrames(long startPosition) throws IOException {
        framePosition = startPosition;
        loadedPosition = startPosition;
        try {
            while (loadFrame()) {
                replayFrame();
            }
            checkNoLaterFrame();
        } catch (IOException e) {
            if (!DamageClassifier.indicatesDamage(e)) {
                throw e;
            }
            damage = "the frame at position=%d cannot be replayed: %s".formatted(framePosition, e);
        }
        if (damage == null) {
            files.replaceShortFiles();
            files.reserveFiles(framePosition, framePosition);
            eraseTornFrame();
        }
        return new Result(framePosition, Math.max(startPosition, overwrittenPosition), damage);
    }

    private boolean loadFrame() throws IOException {
        loadUpTo(framePosition + Disk.BLOCK_SIZE);
        int index = ring.getIndex(framePosition);
        if (!WalFormat.isFrameHeader(buffer, index, salt, framePosition)) {
            return false;
        }
        long length = WalFormat.getFrameLength(buffer, index);
        if (length > ring.getCapacityBytes()) {
            throw new CorruptDataException("frameLength=%d exceeds the tail cache".formatted(length));
        }
        loadUpTo(framePosition + length);
        return isBodyIntact(framePosition + length, WalFormat.getBodyChecksum(buffer, index));
    }

    private boolean isBodyIntact(long endPosition, long expectedChecksum) {
        long checksum = 0;
        for (long position = framePosition + WalFormat.FRAME_HEADER_BYTES; position < endPosition; ) {
            int index = ring.getIndex(position);
            ring.unwrapRecord(index, WalFormat.BATCH_PREFIX_BYTES + RecordBatches.SIZE_PREFIX_BYTES);
            long length = WalFormat.getRecordBytes(buffer, index);
            long maxLength = Math.min(endPosition - position, buffer.capacity() - index);
            if (length <= WalFormat.FRAGMENT_PREFIX_BYTES || length > maxLength) {
                return false;
            }
            ring.unwrapRecord(index, (int) length);
            if (WalFormat.isCompleteBatch(buffer, index) && !isBatchIntact(index, (int) length)) {
                return false;
            }
            checksum = WalFormat.updateBodyChecksum(checksum, buffer, index);
            position += length;
        }
        return checksum == expectedChecksum;
    }

    private boolean isBatchIntact(int recordIndex, int recordBytes) {
        int index = recordIndex + WalFormat.BATCH_PREFIX_BYTES;
        int length = recordBytes - WalFormat.BATCH_PREFIX_BYTES;
        try {
            long baseOffset = RecordBatches.getBaseOffset(buffer, index);
            RecordBatches.verifyBatches(buffer, index, length, baseOffset, RecordBatches.ANY_EPOCH);
            return true;
        } catch (CorruptDataException _) {
            return false;
        }
    }

    private void replayFrame() throws IOException {
        long endPosition = framePosition + WalFormat.getFrameLength(buffer, ring.getIndex(framePosition));
        for (long position = framePosition + WalFormat.FRAME_HEADER_BYTES; position < endPosition; ) {
            int index = ring.getIndex(position);
            if (WalFormat.isFragment(buffer, index)) {
                replayFragment(index);
            } else {
                int uncommittedCount = buffer.getInt(index + 4);
                long baseOffset = RecordBatches.getBaseOffset(buffer, index + WalFormat.BATCH_PREFIX_BYTES);
                long highWatermark = uncommittedCount == Integer.MAX_VALUE ? 0 : baseOffset - uncommittedCount;
                int logId = WalFormat.getLogId(buffer, index);
                if (WalFormat.isBypassed(buffer, index)) {
                    handler.replayBypassedBatch(logId, highWatermark, position + WalFormat.BATCH_PREFIX_BYTES);
                } else {
                    handler.replayBatch(logId, highWatermark, position + WalFormat.BATCH_PREFIX_BYTES);
                }
            }
            position += WalFormat.getRecordBytes(buffer, index);
        }
        framePosition = WalFormat.alignToBlock(endPosition);
    }

    /** A crash may leave the first fragments of a change, which the next change then replaces. */
    private void replayFragment(int index) throws IOException {
        int fragmentStart = buffer.getInt(index + 12);
        if (fragmentStart == 0) {
            change.clear();
        } else if (fragmentStart != change.writerIndex()) {
            throw new CorruptDataException(
                    "fragmentStart=%d, expected %d".formatted(fragmentStart, change.writerIndex()));
        }
        change.writeBytes(buffer, index + WalFormat.FRAGMENT_PREFIX_BYTES, buffer.getInt(index + 4));
        if (change.writerIndex() == buffer.getInt(index + 8)) {
            handler.replayChange(change);
        }
    }

    private void loadUpTo(long requiredPosition) throws IOException {
        while (loadedPosition < requiredPosition) {
            long endPosition = Math.max(WalFormat.alignToBlock(requiredPosition), loadedPosition + scratch.capacity());
            endPosition = Math.min(endPosition, files.getFileEnd(loadedPosition));
            endPosition = Math.min(endPosition, framePosition + ring.getCapacityBytes());
            ByteBuffer destination = ring.sliceBytes(loadedPosition, endPosition - loadedPosition);
            overwrittenPosition = loadedPosition + destination.remaining() - ring.getCapacityBytes();
            handler.releaseBelow(overwrittenPosition);
            int length = readFile(destination);
            if (length < Disk.BLOCK_SIZE) {
                throw new CorruptDataException("the file ends at position=" + (loadedPosition + length));
            }
            loadedPosition += length & -Disk.BLOCK_SIZE;
        }
    }

    private int readFile(ByteBuffer destination) throws IOException {
        try (DiskFile file = files.openForReading(loadedPosition)) {
            if (loadedPosition >= syncedFileEnd) {
                // The previous process may have crashed within a write; what is replayed counts as durable.
                syncFile(file);
                syncedFileEnd = files.getFileEnd(loadedPosition);
                checkFileSize(file, loadedPosition);
            }
            return file.read(destination, loadedPosition % files.getFileBytes());
        }
    }

    private void checkFileSize(DiskFile file, long position) throws IOException {
        if (file.getSize() != files.getFileBytes()) {
            damage = "the file at position=%d has sizeBytes=%d".formatted(position, file.getSize());
        }
    }

    private static void syncFile(DiskFile file) {
        try {
            file.sync();
        } catch (IOException e) {
            throw new UncheckedIOException("A WAL sync failed during recovery", e);
        }
    }

    /** A frame is written only after its predecessor is durable, so a later frame proves that this one is not torn. */
    private void checkNoLaterFrame() throws IOException {
        long endPosition = framePosition + ring.getCapacityBytes() + Disk.BLOCK_SIZE;
        for (long position = framePosition + Disk.BLOCK_SIZE; position < endPosition; ) {
            long fileEndPosition = Math.min(files.getFileEnd(position), endPosition);
            try (DiskFile file = files.openForReading(position)) {
                checkFileSize(file, position);
                checkNoFrame(file, position, fileEndPosition);
            } catch (NoSuchFileException _) {
                // Spare files need not exist.
            }
            position = fileEndPosition;
        }
    }

    private void checkNoFrame(DiskFile file, long startPosition, long endPosition) throws IOException {
        ByteBuf blocks = Unpooled.wrappedBuffer(scratch.clear());
        for (long position = startPosition; position < endPosition; position += scratch.capacity()) {
            scratch.clear().limit((int) Math.min(scratch.capacity(), endPosition - position));
            int length = file.read(scratch, position % files.getFileBytes());
            for (int index = 0; index + Disk.BLOCK_SIZE <= length; index += Disk.BLOCK_SIZE) {
                if (WalFormat.isFrameHeader(blocks, index, salt, position + index)) {
                    throw new CorruptDataException(
                            "it is corrupt, and a frame follows at position=" + (position + index));
                }
            }
        }
    }

    /** Otherwise the next write, if torn too, could supply the sectors that this frame lacks. */
    private void eraseTornFrame() throws IOException {
        int index = ring.getIndex(framePosition);
        if (WalFormat.isFrameHeader(buffer, index, salt, framePosition)) {
            buffer.setZero(index, Disk.BLOCK_SIZE);
            files.writeBytes(ring.sliceBytes(framePosition, Disk.BLOCK_SIZE), framePosition);
        }
    }
}
