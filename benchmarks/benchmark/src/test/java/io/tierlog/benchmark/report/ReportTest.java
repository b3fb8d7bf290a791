package io.tierlog.benchmark.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.benchmark.measure.Timeline;
import io.tierlog.benchmark.replay.ReplayResult;
import io.tierlog.benchmark.run.RunResult;
import io.tierlog.benchmark.run.StepResult;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
    @Test
    void readsWhatItWrote(@TempDir Path directory) throws IOException {
        List<RunResult> runs = List.of(createRun("a", createStep(1000, 5), createStep(Double.POSITIVE_INFINITY, 500)));
        ResultFile.writeRuns(directory.resolve("runs.json"), runs);
        assertThat(ResultFile.readRuns(directory.resolve("runs.json"))).isEqualTo(runs);
    }

    @Test
    void refusesANewerFormat(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("runs.json"), "{\"formatVersion\": 3}");
        assertThatThrownBy(() -> ResultFile.readRuns(file)).hasMessageContaining("formatVersion=3");
    }

    @Test
    void mergesHistogramsBeforeItEvaluatesAStep() {
        StepResult merged = createRun("a", createStep(1000, 5))
                .mergeWith(createRun("a", createStep(1000, 80)))
                .steps()
                .getFirst();
        assertThat(merged.load().recordsPerSecond()).isEqualTo(2);
        assertThat(merged.load().latency().p50Ms()).isBetween(5.0, 5.1);
        assertThat(merged.getOutcome()).isEqualTo(StepResult.Outcome.SLOW);
    }

    @Test
    void comparesTheHighestPassingRatesOfVerifiedRuns() {
        String table = ResultTable.formatRuns(List.of(
                createRun("a", createStep(1000, 5), createStep(2000, 80)),
                createRun("b", createStep(3000, 5), createStep(4000, 80)),
                createRun("b", createStep(9000, 5), createStep(9900, 5, "Lost records"))));
        assertThat(table)
                .containsPattern("highest rate +1000 +3000 x3\n")
                .containsPattern("verified runs +1 of 1 +1 of 2")
                .contains("VIOLATION: Lost records");
    }

    @Test
    void printsStagesAndAcknowledgementLatency() {
        List<RunResult> runs = List.of(createRun("a", createStep(60_000, 5)));
        assertThat(ResultTable.formatRuns(runs))
                .containsPattern("a,fixed,60000\nput +31/62\n")
                .containsPattern("ack p99 +100\n");
        assertThat(CompactTable.formatRuns(runs))
                .endsWith("# a fleet\nfixed 60 PASS 5.0/5.0 100/100 | - 150 - - 0.0 | - - - 31/62 - -\n");
    }

    @Test
    void plotsEachStepAndEscapesNames() {
        String svg = LatencyPlot.renderSvg(List.of(createRun("<a>", createStep(1000, 5), createStep(2000, 80))));
        assertThat(svg.split("<circle")).hasSize(3);
        assertThat(svg).contains("&lt;a").doesNotContain("<a>");
    }

    private static RunResult createRun(String system, StepResult... steps) {
        return new RunResult(system, "fleet", false, List.of(steps));
    }

    private static StepResult createStep(double rate, long latencyMs, String... violations) {
        Timeline timeline = new Timeline(1, 1000);
        timeline.recordDeliveries(latencyMs * 1_000_000, LongList.of(0), 1000, 0);
        timeline.recordAcknowledgement(0, 100_000_000);
        return new StepResult(
                "fixed",
                rate,
                50,
                1,
                timeline.getLatencies(0, 1, 1),
                timeline.getResult(0, 1, List.of(violations)),
                ReplayResult.NONE,
                Map.of("stage put p50", 31.0, "stage put p99", 62.0, "tail PUT/s", 150.0));
    }
}
