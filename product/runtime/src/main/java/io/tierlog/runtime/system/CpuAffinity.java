package io.tierlog.runtime.system;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A part of the process's CPUs. Two halves keep two kinds of thread apart and, unlike single CPUs, let the kernel balance
 * processes that share a machine. It has no effect outside Linux. See journal/interval-polling.md.
 */
public enum CpuAffinity {
    ALL,
    LOWER_HALF,
    UPPER_HALF;

    private static final Logger LOG = LoggerFactory.getLogger(CpuAffinity.class);
    private static final long MASK_BYTES = 1024;
    private static final int CALLING_THREAD_ID = 0;
    private static final @Nullable MethodHandle GET_AFFINITY = linkFunction("sched_getaffinity");
    private static final @Nullable MethodHandle SET_AFFINITY = linkFunction("sched_setaffinity");

    /** Confines the calling thread to this part of the CPUs that the process's main thread may use now. */
    public void applyToCurrentThread() {
        if (GET_AFFINITY == null || SET_AFFINITY == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
            int result =
                    (int) GET_AFFINITY.invokeExact((int) ProcessHandle.current().pid(), MASK_BYTES, mask);
            if (result == 0) {
                BitSet cpus = selectCpus(BitSet.valueOf(mask.toArray(ValueLayout.JAVA_LONG)));
                mask.fill((byte) 0).copyFrom(MemorySegment.ofArray(cpus.toLongArray()));
                result = (int) SET_AFFINITY.invokeExact(CALLING_THREAD_ID, MASK_BYTES, mask);
            }
            LOG.debug("Set affinity={}: result={}", this, result);
        } catch (Throwable error) {
            LOG.warn("Cannot set affinity={}; the thread keeps its CPUs", this, error);
        }
    }

    private BitSet selectCpus(BitSet allowedCpus) {
        int[] cpus = allowedCpus.stream().toArray();
        if (this == LOWER_HALF && cpus.length > 1) {
            allowedCpus.clear(cpus[cpus.length / 2], allowedCpus.length());
        } else if (this == UPPER_HALF) {
            allowedCpus.clear(0, cpus[cpus.length / 2]);
        }
        return allowedCpus;
    }

    @SuppressWarnings("restricted")
    private static @Nullable MethodHandle linkFunction(String name) {
        Linker linker = Linker.nativeLinker();
        FunctionDescriptor descriptor = FunctionDescriptor.of(
                ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS);
        return linker.defaultLookup()
                .find(name)
                .map(address -> linker.downcallHandle(address, descriptor))
                .orElse(null);
    }
}
