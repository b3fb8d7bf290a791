package io.tierlog.controller.raft;

import io.tierlog.common.io.Disk;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;

/**
 * A snapshot that a thread of its own encodes and syncs to {@code stagingPath}, so that entries are applied meanwhile. That
 * path is outside Ratis's directory, which a snapshot from the leader may replace at any time.
 */
final class PendingSnapshot {
    private final Disk disk;
    private final Path stagingPath;
    private final TermIndex position;
    private final CompletableFuture<MD5Hash> digest;

    PendingSnapshot(Disk disk, Path stagingPath, TermIndex position, Supplier<byte[]> encoder) {
        this.disk = disk;
        this.stagingPath = stagingPath;
        this.position = position;
        this.digest = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        disk.replaceFile(stagingPath, encoder.get());
                        return MD5FileUtil.computeMd5ForFile(stagingPath.toFile());
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread.ofPlatform().name("raft-snapshot").daemon()::start);
    }

    long getIndex() {
        return position.getIndex();
    }

    boolean isDone() {
        return digest.isDone();
    }

    /** Returns when the thread no longer uses the staging path, whatever its outcome. */
    void waitUntilDone() {
        digest.handle((_, _) -> true).join();
    }

    /** Waits for the file, and makes it the latest snapshot of {@code storage}. */
    void publishSnapshot(SimpleStateMachineStorage storage) throws IOException {
        MD5Hash fileDigest;
        try {
            fileDigest = digest.join();
        } catch (CompletionException e) {
            throw new IOException("Cannot write the snapshot at index=" + position.getIndex(), e.getCause());
        }
        File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
        disk.rename(stagingPath, file.toPath());
        disk.syncDirectory(Objects.requireNonNull(file.toPath().getParent()));
        MD5FileUtil.saveMD5File(file, fileDigest);
        storage.updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file.toPath(), fileDigest), position));
    }
}
