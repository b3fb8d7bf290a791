package io.tierlog.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;

/** The outcome of a program that has exited. */
public record CommandResult(int exitCode, String stdout, String stderr) {
    public CommandResult requireSuccess() {
        return requireExitCode(0);
    }

    public CommandResult requireExitCode(int expectedExitCode) {
        assertThat(exitCode)
                .as("exit code; stdout:%n%s%nstderr:%n%s", stdout, stderr)
                .isEqualTo(expectedExitCode);
        return this;
    }

    /** Parses stdout, which must hold one JSON document and nothing else. */
    public JsonNode parseJson() throws IOException {
        return new ObjectMapper()
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readTree(stdout);
    }
}
