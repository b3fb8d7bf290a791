package io.tierlog.replication;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.LogStore;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;

/**
 * What the replication of one shard uses.
 *
 * @param diskReader reads the batches that followers and repairs need from outside the tail cache
 * @param diskPressure this broker's disk pressure, which followers report to their leaders
 * @param maxRangeBytes the most batch bytes in one message, unless a single batch is larger
 * @param compressesBetweenRacks whether frames for followers in other racks are compressed
 */
public record ReplicationContext(
        int brokerId,
        NodeEnvironment environment,
        EventLoop loop,
        LogStore logStore,
        ControllerClient controller,
        Worker diskReader,
        DoubleSupplier diskPressure,
        int maxRangeBytes,
        boolean compressesBetweenRacks) {

    /** Reads batches of {@code segment} from its file; the future completes on another thread. */
    CompletableFuture<ByteBuf> readSegment(LocalLog log, LocalSegment segment, long offset, long limitOffset) {
        return log.openSegment(segment, offset + 1)
                .thenCompose(reader -> diskReader.submit(
                        () -> reader.readBatches(offset, Math.min(limitOffset, reader.getEndOffset()), maxRangeBytes)));
    }
}
