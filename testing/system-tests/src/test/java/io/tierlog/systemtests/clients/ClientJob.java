package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/** A running program that prints records like a {@link ClientProgram}. It ends with its cluster, whose directory has its output. */
record ClientJob(String name, ServiceProcess service, Path outputFile, Path errorFile) {
    static ClientJob startJob(TestCluster cluster, String name, ProcessBuilder builder) throws IOException {
        Path outputFile = cluster.getDirectory().getPath().resolve(name + ".out");
        Path errorFile = cluster.getDirectory().getPath().resolve(name + ".log");
        builder.redirectOutput(outputFile.toFile()).redirectError(errorFile.toFile());
        return new ClientJob(name, cluster.addResource(new ServiceProcess(builder)), outputFile, errorFile);
    }

    /** Returns the records so far by partition, and within a partition in the order of their output. */
    List<PrintedRecord> readOutput() throws IOException {
        return PrintedRecord.parseRecords(Files.readString(outputFile)).stream()
                .sorted(Comparator.comparingInt(PrintedRecord::partition))
                .toList();
    }

    /** Waits until the program has printed {@code recordCount} records, and fails if it has ended. */
    void waitForRecords(int recordCount) throws Exception {
        Conditions.waitUntil(
                "%s has printed recordCount=%d".formatted(name, recordCount),
                () -> readOutput().size() >= recordCount
                        || !service.getProcess().isAlive());
        assertThat(service.getProcess().isAlive())
                .as("%s runs: %s", name, Files.readString(errorFile))
                .isTrue();
    }

    /** Waits until the program has succeeded, and compares its records. */
    void assertOutput(List<PrintedRecord> expectedRecords) throws Exception {
        Process process = service.getProcess();
        assertThat(process.waitFor(Conditions.TIMEOUT) && process.exitValue() == 0)
                .as("%s has succeeded: %s", name, Files.readString(errorFile))
                .isTrue();
        assertThat(readOutput()).as(name).isEqualTo(expectedRecords);
    }
}
