package io.tierlog.controller.restore;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.format.CorruptDataException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class RetryingStoreTest {
    @Test
    void reportsDamageThatEveryResponseHas() {
        assertThatThrownBy(() -> readWithChecksums(() -> 7)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void reportsNoDamageIfTheResponsesDiffer() {
        assertThatThrownBy(() -> readWithChecksums(new AtomicInteger()::incrementAndGet))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("no intact response in 8 attempts");
    }

    private static void readWithChecksums(IntSupplier checksums) throws IOException, InterruptedException {
        RetryingStore.retryCall(
                () -> CompletableFuture.failedFuture(new CorruptDataException("checksum=" + checksums.getAsInt())));
    }
}
