package io.tierlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CpuAffinityTest {
    @AfterEach
    void restoreAffinity() {
        CpuAffinity.ALL.applyToCurrentThread();
    }

    @Test
    void dividesTheCpusIntoDisjointHalvesAndRestoresThem() throws IOException {
        BigInteger allCpus = applyAndReadMask(CpuAffinity.ALL);
        assumeTrue(allCpus.bitCount() > 1);
        BigInteger lowerCpus = applyAndReadMask(CpuAffinity.LOWER_HALF);
        assertThat(lowerCpus.bitCount()).isEqualTo(allCpus.bitCount() / 2);
        assertThat(applyAndReadMask(CpuAffinity.UPPER_HALF)).isEqualTo(allCpus.xor(lowerCpus));
        assertThat(applyAndReadMask(CpuAffinity.ALL)).isEqualTo(allCpus);
    }

    private static BigInteger applyAndReadMask(CpuAffinity affinity) throws IOException {
        affinity.applyToCurrentThread();
        return Files.readAllLines(Path.of("/proc/thread-self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed:"))
                .map(line -> new BigInteger(line.replaceAll(".*\\s|,", ""), 16))
                .findFirst()
                .orElseThrow();
    }
}
