package io.tierlog.broker;

import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LogStore;
import io.tierlog.tiering.BrokerTiering;
import io.tierlog.tiering.tail.ShardTail;
import java.util.concurrent.CompletableFuture;

/** Connects the replicas of one shard with the tail objects in the bucket. Owned by the shard's event loop. */
final class ShardTailAccess {
    private final EventLoop loop;
    private final LogStore logStore;
    private final BrokerTiering tiering;
    private final ShardTail uploads;

    ShardTailAccess(EventLoop loop, LogStore logStore, BrokerTiering tiering) {
        this.loop = loop;
        this.logStore = logStore;
        this.tiering = tiering;
        this.uploads = tiering.getTailUploader().createShardTail(loop);
    }

    ShardTail getUploads() {
        return uploads;
    }

    /** {@code diskFullListener} runs whenever the replay waits for disk space. */
    CompletableFuture<Long> replayTail(MetadataImage image, LocalLog log, long endOffset, Runnable diskFullListener) {
        return tiering.getTailReplayer().replayTail(loop, image, log, endOffset, sizeBytes -> {
            if (!tiering.getDiskBudget().checkSpace(sizeBytes)) {
                diskFullListener.run();
                return false;
            }
            return logStore.hasAppendCapacity(sizeBytes);
        });
    }
}
