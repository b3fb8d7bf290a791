package io.tierlog.runtime.system;

import io.tierlog.common.io.Disk;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Large zeroed buffers whose pages are mapped on first use. {@link ByteBuffer#allocateDirect} writes every page at once,
 * which takes seconds per GiB on a virtual machine. The buffers do not count towards the JVM's direct memory limit.
 */
@SuppressWarnings("restricted")
final class NativeBuffers {
    private static final MethodHandle CALLOC = linkFunction(
            "calloc", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

    private static final MethodHandle MADVISE = linkFunction(
            "madvise",
            FunctionDescriptor.of(
                    ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));

    private static final int MADV_HUGEPAGE = 14;
    private static final int HUGE_PAGE_BYTES = 2 << 20;

    private NativeBuffers() {}

    /**
     * Returns a buffer that is aligned to {@link Disk#BLOCK_SIZE}, and that the garbage collector frees. A large one gets
     * huge pages if the system has them: a direct transfer then needs one scatter-gather entry per 2 MiB instead of one per
     * 4 KiB. See journal/disk-bandwidth.md.
     */
    static ByteBuffer allocateAlignedBuffer(int sizeBytes) {
        int alignmentBytes = sizeBytes < HUGE_PAGE_BYTES ? Disk.BLOCK_SIZE : HUGE_PAGE_BYTES;
        int capacityBytes = Math.multiplyExact(Math.ceilDiv(sizeBytes, alignmentBytes) + 1, alignmentBytes);
        ByteBuffer buffer =
                allocateBuffer(capacityBytes).alignedSlice(alignmentBytes).slice(0, sizeBytes);
        if (alignmentBytes == HUGE_PAGE_BYTES) {
            // A system without transparent huge pages returns an error, and the buffer keeps small pages.
            adviseMemory(MemorySegment.ofBuffer(buffer), MADV_HUGEPAGE);
        }
        return buffer;
    }

    /** Calls madvise, and returns whether it succeeded. */
    static boolean adviseMemory(MemorySegment memory, int advice) {
        try {
            return (int) MADVISE.invokeExact(memory, memory.byteSize(), advice) == 0;
        } catch (Throwable error) {
            throw new LinkageError("Cannot call madvise", error);
        }
    }

    private static ByteBuffer allocateBuffer(int sizeBytes) {
        MemorySegment address;
        try {
            address = (MemorySegment) CALLOC.invokeExact((long) sizeBytes, 1L);
        } catch (Throwable error) {
            throw new LinkageError("Cannot call calloc", error);
        }
        if (address.address() == 0) {
            throw new OutOfMemoryError("Cannot allocate native memory of sizeBytes=" + sizeBytes);
        }
        return address.reinterpret(sizeBytes, Arena.ofAuto(), NativeBuffers::freeMemory)
                .asByteBuffer();
    }

    private static void freeMemory(MemorySegment address) {
        try {
            FREE.invokeExact(address);
        } catch (Throwable error) {
            throw new LinkageError("Cannot call free", error);
        }
    }

    static MethodHandle linkFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
