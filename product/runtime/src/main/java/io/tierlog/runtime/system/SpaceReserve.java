package io.tierlog.runtime.system;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node running on a volume that another program has filled. A file in the data directory holds allocated blocks. A
 * write that finds no space deletes that file, because WAL replay and eviction must write before they free anything. If
 * there is still no space, the write is repeated until there is, like a write to a slow disk. Thread-safe.
 */
public final class SpaceReserve implements AutoCloseable {
    public static final String FILE_NAME = "reserve";

    private static final Logger LOG = LoggerFactory.getLogger(SpaceReserve.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final Duration ALLOCATION_INTERVAL = Duration.ofSeconds(5);
    private static final int VOLUME_SIZE_DIVISOR = 32;

    /** The file is allocated only if this multiple of its size is free, so that it is not deleted again at once. */
    private static final int FREE_SPACE_FACTOR = 4;

    private static final int OWNER_READ_WRITE = 0b110_000_000;

    /** A file operation that has no effect, or can be repeated, after it has failed for lack of space. */
    interface FileOperation<T> {
        T run() throws IOException;
    }

    private final @Nullable Path file;
    private final AtomicInteger waitingOperationCount = new AtomicInteger();
    private volatile boolean waiting;
    private volatile boolean closed;

    /** Creates the reserve of {@code dataDirectory}. With null there is none, and a lack of space is an error. */
    SpaceReserve(@Nullable Path dataDirectory) {
        this.file = dataDirectory == null ? null : dataDirectory.resolve(FILE_NAME);
    }

    /** Allocates at most {@code maxBytes}, now and whenever the file has been deleted and the volume has space again. */
    public void startAllocation(long maxBytes) {
        Path path = file;
        if (path == null
                || Linker.nativeLinker().defaultLookup().find("posix_fallocate").isEmpty()) {
            return;
        }
        Thread.ofVirtual().name("space-reserve").start(() -> {
            while (!closed) {
                try {
                    allocateIfMissing(path, maxBytes);
                } catch (IOException e) {
                    LOG.warn("Cannot allocate path={}: {}", path, e.toString());
                }
                LockSupport.parkNanos(ALLOCATION_INTERVAL.toNanos());
            }
        });
    }

    /** Makes the operations that wait for space fail. */
    @Override
    public void close() {
        closed = true;
    }

    <T> T runWithSpace(FileOperation<T> operation) throws IOException {
        boolean isWaiting = false;
        try {
            while (true) {
                try {
                    return operation.run();
                } catch (IOException e) {
                    if (file == null || closed || !isLackOfSpace(e)) {
                        throw e;
                    }
                    if (!isWaiting) {
                        isWaiting = true;
                        waitingOperationCount.incrementAndGet();
                    }
                    waitForSpace(file, e);
                }
            }
        } finally {
            if (isWaiting) {
                waitingOperationCount.decrementAndGet();
            }
        }
    }

    /** Returns whether an operation waits for space. The volume may have free bytes, but no free inode or quota. */
    boolean hasWaitingOperation() {
        return waitingOperationCount.get() > 0;
    }

    private void waitForSpace(Path path, IOException cause) throws IOException {
        if (Files.deleteIfExists(path)) {
            LOG.warn("Deleted path={} to make space on the full volume: {}", path, cause.toString());
            return;
        }
        if (!waiting) {
            waiting = true;
            LOG.error("Writes wait until the volume of directory={} has space: {}", path.getParent(), cause.toString());
        }
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }

    /** The JDK exposes ENOSPC and EDQUOT only in the message. */
    private static boolean isLackOfSpace(IOException error) {
        String message = String.valueOf(error.getMessage());
        return message.endsWith("No space left on device") || message.endsWith("Disk quota exceeded");
    }

    private void allocateIfMissing(Path path, long maxBytes) throws IOException {
        if (path.toFile().length() > 0) {
            return;
        }
        File directory = path.toFile().getParentFile();
        long sizeBytes = Math.min(maxBytes, directory.getTotalSpace() / VOLUME_SIZE_DIVISOR);
        if (sizeBytes > 0 && directory.getUsableSpace() >= FREE_SPACE_FACTOR * sizeBytes) {
            waiting = false;
            int errorNumber = allocateFile(path, sizeBytes);
            if (errorNumber != 0) {
                Files.deleteIfExists(path);
                throw new IOException("posix_fallocate of sizeBytes=%d returned %d".formatted(sizeBytes, errorNumber));
            }
        }
    }

    private static int allocateFile(Path path, long sizeBytes) {
        ValueLayout intType = ValueLayout.JAVA_INT;
        MethodHandle create =
                NativeBuffers.linkFunction("creat", FunctionDescriptor.of(intType, ValueLayout.ADDRESS, intType));
        MethodHandle allocate = NativeBuffers.linkFunction(
                "posix_fallocate",
                FunctionDescriptor.of(intType, intType, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
        MethodHandle close = NativeBuffers.linkFunction("close", FunctionDescriptor.ofVoid(intType));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment name = arena.allocateFrom(path.toString());
            int descriptor = (int) create.invokeExact(name, OWNER_READ_WRITE);
            int errorNumber = (int) allocate.invokeExact(descriptor, 0L, sizeBytes);
            close.invokeExact(descriptor);
            return errorNumber;
        } catch (Throwable error) {
            throw new LinkageError("Cannot call posix_fallocate", error);
        }
    }
}
