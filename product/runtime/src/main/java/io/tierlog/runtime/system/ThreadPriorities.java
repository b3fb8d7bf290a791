package io.tierlog.runtime.system;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Threads;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the scheduling attributes of the calling thread on Linux, where the JVM ignores {@link Thread#setPriority}. They
 * last for the thread's life, and the threads that it starts inherit them. See journal/thread-priorities.md.
 */
public final class ThreadPriorities {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadPriorities.class);

    /** The number of sched_setattr, which sched_getattr follows. Most C libraries have no function for either. */
    private static final @Nullable Long SCHED_SETATTR = Map.of("Linux amd64", 314L, "Linux aarch64", 274L)
            .get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

    private static final long ATTRIBUTES_BYTES = 48;
    private static final long POLICY_OFFSET = 4;
    private static final long NICE_OFFSET = 16;
    private static final long TIME_SLICE_OFFSET = 24;

    /** The policy of a thread that never preempts another one when it wakes up. */
    private static final int SCHED_BATCH = 3;

    /** A shard that uses more than its share of a CPU cannot preempt another thread, so it gets about three quarters. */
    private static final int COMPUTATION_NICE_INCREMENT = 5;

    private static final int BACKGROUND_NICE_INCREMENT = 6;

    private static final int BULK_NICE_INCREMENT = 9;

    /**
     * About a fifteenth of a live thread's share. Less (nice 19 or SCHED_IDLE) inverts priorities: a safepoint waits for every
     * preempted Java thread.
     */
    private static final int COLD_NICE_INCREMENT = 12;

    /** Since Linux 6.12, a thread that wakes up preempts one with a longer time slice. Earlier kernels ignore it. */
    private static final long LIVE_WORKER_TIME_SLICE_NANOS = 100_000;

    private static final long EVENT_LOOP_TIME_SLICE_NANOS = 300_000;
    private static final long CONNECTION_LOOP_TIME_SLICE_NANOS = 10_000_000;
    private static final long COMPUTATION_TIME_SLICE_NANOS = 1_000_000;
    private static final long DEFAULT_TIME_SLICE = 0;
    private static final long CALLING_THREAD_ID = 0;

    /** The kernel keeps 15 characters of a thread's name. */
    private static final Pattern COMPILER_THREAD_NAME = Pattern.compile("C[12] CompilerThre\\s*");

    private ThreadPriorities() {}

    /** Makes the calling thread a worker of {@code priority}. */
    public static void applyPriority(Threads.Priority priority) {
        switch (priority) {
            case LIVE -> setAttributes(0, LIVE_WORKER_TIME_SLICE_NANOS);
            case LIVE_COMPUTATION -> setAttributes(COMPUTATION_NICE_INCREMENT, COMPUTATION_TIME_SLICE_NANOS);
            case BACKGROUND -> setAttributes(BACKGROUND_NICE_INCREMENT, DEFAULT_TIME_SLICE);
            case BULK -> setAttributes(BULK_NICE_INCREMENT, DEFAULT_TIME_SLICE);
            case COLD -> setAttributes(COLD_NICE_INCREMENT, DEFAULT_TIME_SLICE);
        }
    }

    /** Makes the threads of the JIT compiler, which are busy for the first minutes under load, yield to live traffic. */
    public static void moveCompilersToBackground() {
        if (SCHED_SETATTR == null) {
            return;
        }
        for (File thread : Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
            try {
                if (COMPILER_THREAD_NAME
                        .matcher(Files.readString(thread.toPath().resolve("comm"), StandardCharsets.ISO_8859_1))
                        .matches()) {
                    setAttributes(Long.parseLong(thread.getName()), BULK_NICE_INCREMENT, DEFAULT_TIME_SLICE);
                }
            } catch (IOException _) {
                // The thread has ended.
            }
        }
    }

    /** Makes {@code loop} yield to the event loops and workers of live traffic. */
    public static void moveToBackground(EventLoop loop) {
        loop.execute(() -> applyPriority(Threads.Priority.BACKGROUND));
    }

    /** Lets the shards preempt {@code loop}, which keeps its share of the CPU time. */
    public static void applyConnectionLoopPriority(EventLoop loop) {
        loop.execute(() -> setAttributes(0, CONNECTION_LOOP_TIME_SLICE_NANOS));
    }

    static void applyEventLoopPriority() {
        setAttributes(0, EVENT_LOOP_TIME_SLICE_NANOS);
    }

    private static void setAttributes(int niceIncrement, long timeSliceNanos) {
        setAttributes(CALLING_THREAD_ID, niceIncrement, timeSliceNanos);
    }

    private static void setAttributes(long threadId, int niceIncrement, long timeSliceNanos) {
        if (SCHED_SETATTR == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MethodHandle systemCall = linkSystemCall();
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            long result = (long) systemCall.invokeExact(SCHED_SETATTR + 1, threadId, attributes, ATTRIBUTES_BYTES, 0L);
            if (result == 0) {
                if (niceIncrement >= BACKGROUND_NICE_INCREMENT) {
                    attributes.set(ValueLayout.JAVA_INT, POLICY_OFFSET, SCHED_BATCH);
                }
                attributes.set(
                        ValueLayout.JAVA_INT,
                        NICE_OFFSET,
                        attributes.get(ValueLayout.JAVA_INT, NICE_OFFSET) + niceIncrement);
                attributes.set(ValueLayout.JAVA_LONG, TIME_SLICE_OFFSET, timeSliceNanos);
                result = (long) systemCall.invokeExact(SCHED_SETATTR.longValue(), threadId, attributes, 0L, 0L);
            }
            LOG.debug("Set niceIncrement={}, timeSliceNanos={}: result={}", niceIncrement, timeSliceNanos, result);
        } catch (Throwable error) {
            LOG.warn("Cannot set the scheduling attributes; the thread keeps the normal priority", error);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkSystemCall() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(
                        ValueLayout.JAVA_LONG,
                        ValueLayout.JAVA_LONG,
                        ValueLayout.JAVA_LONG,
                        ValueLayout.ADDRESS,
                        ValueLayout.JAVA_LONG,
                        ValueLayout.JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
    }
}
