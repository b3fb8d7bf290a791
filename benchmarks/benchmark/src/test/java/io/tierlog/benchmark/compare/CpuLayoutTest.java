package io.tierlog.benchmark.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class CpuLayoutTest {
    @Test
    void usesContiguousRangesOfTheAllowedCpus() {
        assertThat(CpuLayout.divideCpus(CpuLayout.parseCpuList("0,2-12\n"), List::of, 3, 2))
                .isEqualTo(new CpuLayout(List.of("2-3", "4-5", "6-7"), "0,8,9", "10,11,12"));
    }

    @Test
    void leavesHyperthreadSiblingsIdle() {
        assertThat(CpuLayout.divideCpus(CpuLayout.parseCpuList("0-19"), cpu -> List.of(cpu % 10, cpu % 10 + 10), 3, 2))
                .isEqualTo(new CpuLayout(List.of("0-1", "2-3", "4-5"), "6,7,8", "9,19"));
    }

    @Test
    void refusesTooFewCpus() {
        assertThatThrownBy(() -> CpuLayout.divideCpus(CpuLayout.parseCpuList("0-8"), List::of, 3, 2))
                .hasMessageContaining("do not suffice");
    }
}
