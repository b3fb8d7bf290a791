package io.tierlog.common.system;

import io.tierlog.common.io.Threads;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lowers the scheduling priority of the calling thread on Linux, where the JVM ignores {@link Thread#setPriority}. */
public final class ThreadPriorities {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriorities.class);
    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
    /** The policy of a thread that never preempts another one when it wakes up. */
    private static final int SCHED_BATCH = 3;

    private static final int BACKGROUND_NICE_INCREMENT = 3;
    /**
     * About a tenth of a live thread's share. Less (nice 19 or SCHED_IDLE) inverts priorities: a safepoint waits for every
     * preempted Java thread. See journal/thread-priorities.md.
     */
    private static final int COLD_NICE_INCREMENT = 10;

    private ThreadPriorities() {}

    /** Applies {@code priority} to the calling platform thread for the rest of its life, and to the threads that it starts. */
    public static void applyPriority(Threads.Priority priority) {
        if (!IS_LINUX || priority == Threads.Priority.LIVE) {
            return;
        }
        int increment = priority == Threads.Priority.COLD ? COLD_NICE_INCREMENT : BACKGROUND_NICE_INCREMENT;
        try (Arena arena = Arena.ofConfined()) {
            // Zeroed memory is a sched_param with priority 0, in the larger layout of musl too.
            MemorySegment parameters = arena.allocate(64, Long.BYTES);
            int result = (int)
                    linkFunction("sched_setscheduler", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS)
                            .invokeExact(0, SCHED_BATCH, parameters);
            int niceValue = (int) linkFunction("nice", ValueLayout.JAVA_INT).invokeExact(increment);
            LOGGER.debug(
                    "Applied priority={}: sched_setscheduler returned {}, niceValue={}", priority, result, niceValue);
        } catch (Throwable error) {
            LOGGER.warn("Cannot apply priority={}; the thread keeps the normal priority", priority, error);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters));
    }
}
