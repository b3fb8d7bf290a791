package io.tierlog.tiering.read;

import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.SavedProducers;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.producer.ProducerCodec;
import java.io.IOException;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Writes and reads {@link RemoteLog#savedProducers}, with which a log resumes when every replica and every object is gone. */
public final class SavedProducerCodec {
    private SavedProducerCodec() {}

    /** Returns the state to save with a deletion below {@code logStartOffset}; nothing if an object remains or no batch is recent. */
    public static CompletableFuture<Optional<SavedProducers>> encodeProducers(
            LocalLog log, RemoteLog remoteLog, long logStartOffset) {
        long endOffset = Math.max(logStartOffset, remoteLog.endOffset());
        int batchCount = remoteLog.findLastSegmentEndOffset() > logStartOffset
                        || endOffset < log.getStartOffset()
                        || endOffset > log.getEndOffset()
                ? 0
                : log.countRecentProducerBatches(endOffset);
        if (batchCount == 0) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return log.readProducerSnapshot(endOffset, SavedProducers.MAX_BATCH_COUNT)
                .thenApply(snapshot -> {
                    try {
                        // The number of open transactions has no small bound.
                        byte[] batches = ProducerCodec.cutSnapshot(snapshot, endOffset);
                        return Optional.of(new SavedProducers(
                                endOffset, Base64.getEncoder().encodeToString(batches)));
                    } catch (IOException e) {
                        throw new CompletionException(e);
                    }
                });
    }

    /** Returns the producer snapshot at the end of a chain without objects; it is empty if the state is lost. */
    static CompletableFuture<byte[]> decodeProducers(RemoteLog remoteLog) {
        if (remoteLog.firstOffset() > 0
                && remoteLog.endOffset() == remoteLog.firstOffset()
                && remoteLog.savedProducers() == null) {
            return CompletableFuture.completedFuture(ProducerCodec.encodeInitialSnapshot());
        }
        SavedProducers saved = remoteLog.savedProducers();
        try {
            return CompletableFuture.completedFuture(
                    saved == null
                            ? new byte[0]
                            : ProducerCodec.cutSnapshot(
                                    Base64.getDecoder().decode(saved.snapshot()),
                                    Math.min(saved.endOffset(), remoteLog.endOffset())));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
