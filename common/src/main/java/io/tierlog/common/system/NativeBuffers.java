package io.tierlog.common.system;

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

    private NativeBuffers() {}

    /** Returns a buffer that the garbage collector frees. */
    static ByteBuffer allocateBuffer(int sizeBytes) {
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

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
