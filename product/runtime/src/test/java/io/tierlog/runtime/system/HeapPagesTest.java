package io.tierlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HeapPagesTest {
    @Test
    void makesTheHeapResidentAndKeepsItsContents() throws IOException {
        int[] values = new Random(1).ints(100_000).toArray();
        int expectedHash = Arrays.hashCode(values);

        long mappedBytes = HeapPages.prefaultHeap();

        long residentKib = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("VmRSS:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
        assertThat(mappedBytes >> 10).isBetween(1024L, residentKib);
        assertThat(Arrays.hashCode(values)).isEqualTo(expectedHash);
    }
}
