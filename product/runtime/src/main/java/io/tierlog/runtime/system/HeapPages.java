package io.tierlog.runtime.system;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Threads;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prefaults the Java heap in the background, on Linux 5.14 or later. On a virtual machine, the first touch of a huge page
 * stops an event loop or a collection for milliseconds. Unlike {@code -XX:+AlwaysPreTouch}, this delays no start and
 * takes no memory in a process without load. See journal/latency-targets.md.
 */
public final class HeapPages {
    private static final Logger LOG = LoggerFactory.getLogger(HeapPages.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** Maps the pages as a write would, and leaves their contents unchanged. */
    private static final int MADV_POPULATE_WRITE = 23;

    /** Each step holds the lock of the address space. */
    private static final long STEP_BYTES = 2 << 20;

    private HeapPages() {}

    /** Prefaults the heap once, when {@code isBusy} first holds on {@code loop}. */
    public static void prefaultUnderLoad(EventLoop loop, BooleanSupplier isBusy) {
        loop.execute(() -> {
            if (!isBusy.getAsBoolean()) {
                loop.schedule(CHECK_INTERVAL, () -> prefaultUnderLoad(loop, isBusy));
                return;
            }
            Thread.ofPlatform().name("heap-prefault").daemon().start(() -> {
                ThreadPriorities.applyPriority(Threads.Priority.BACKGROUND);
                LOG.info("Prefaulted {} MiB of the heap", prefaultHeap() >> 20);
            });
        });
    }

    /** Returns the bytes that are mapped now, or 0 if the system lacks the feature. */
    static long prefaultHeap() {
        MemorySegment heap;
        try {
            heap = findHeapMapping();
        } catch (IOException e) {
            LOG.debug("Cannot find the heap's mapping", e);
            return 0;
        }
        long position = 0;
        while (position < heap.byteSize()) {
            long startNanos = System.nanoTime();
            MemorySegment step = heap.asSlice(position, Math.min(STEP_BYTES, heap.byteSize() - position));
            if (!NativeBuffers.adviseMemory(step, MADV_POPULATE_WRITE)) {
                break;
            }
            position += step.byteSize();
            // A fault in the host stops the whole virtual CPU, whatever this thread's priority is.
            LockSupport.parkNanos(System.nanoTime() - startNanos);
        }
        return position;
    }

    @SuppressWarnings("restricted")
    private static MemorySegment findHeapMapping() throws IOException {
        long address = findObjectAddress();
        for (String line : Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1)) {
            String[] fields = line.split("[- ]", 3);
            long startAddress = Long.parseUnsignedLong(fields[0], 16);
            long endAddress = Long.parseUnsignedLong(fields[1], 16);
            if (startAddress <= address && address < endAddress) {
                return MemorySegment.ofAddress(startAddress)
                        .reinterpret(Math.min(
                                endAddress - startAddress, Runtime.getRuntime().totalMemory()));
            }
        }
        throw new IOException("No mapping contains address=0x%x".formatted(address));
    }

    /** Returns an address in the heap: memset returns its first argument, and a critical call gets an array without a copy. */
    @SuppressWarnings("restricted")
    private static long findObjectAddress() {
        MethodHandle memset = NativeBuffers.linkFunction(
                "memset",
                FunctionDescriptor.of(
                        ValueLayout.JAVA_LONG, ValueLayout.ADDRESS, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG),
                Linker.Option.critical(true));
        try {
            return (long) memset.invokeExact(MemorySegment.ofArray(new byte[1]), 0, 0L);
        } catch (Throwable error) {
            throw new LinkageError("Cannot call memset", error);
        }
    }
}
