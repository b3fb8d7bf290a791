package io.tierlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceReserveTest {
    @Test
    void reportsNoUsableBytesWhileAnOperationWaitsForSpace(@TempDir Path directory) throws Exception {
        try (SpaceReserve reserve = new SpaceReserve(directory)) {
            FileSystemDisk disk = new FileSystemDisk(reserve);
            AtomicBoolean hasInodes = new AtomicBoolean();
            CountDownLatch attempts = new CountDownLatch(2);
            FutureTask<Boolean> creation = new FutureTask<>(() -> reserve.runWithSpace(() -> {
                attempts.countDown();
                if (!hasInodes.get()) {
                    throw new IOException("segment: No space left on device");
                }
                return true;
            }));
            Thread.ofVirtual().start(creation);
            attempts.await();

            assertThat(disk.getUsableBytes(directory)).isZero();

            hasInodes.set(true);
            assertThat(creation.get()).isTrue();
            assertThat(disk.getUsableBytes(directory)).isPositive();
        }
    }
}
