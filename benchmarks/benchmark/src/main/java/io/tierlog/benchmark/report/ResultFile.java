package io.tierlog.benchmark.report;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierlog.benchmark.run.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The JSON form of a list of runs. */
public record ResultFile(int formatVersion, List<RunResult> runs) {
    private static final int FORMAT_VERSION = 2;
    /** The output also has derived properties, such as a step's outcome, which reading ignores. */
    private static final ObjectMapper MAPPER =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    public static void writeRuns(Path file, List<RunResult> runs) throws IOException {
        MAPPER.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), new ResultFile(FORMAT_VERSION, runs));
    }

    public static List<RunResult> readRuns(Path file) throws IOException {
        JsonNode document = MAPPER.readTree(file.toFile());
        if (document.path("formatVersion").asInt() != FORMAT_VERSION) {
            throw new IOException("%s has formatVersion=%s, expected %d"
                    .formatted(file, document.path("formatVersion"), FORMAT_VERSION));
        }
        return MAPPER.treeToValue(document, ResultFile.class).runs();
    }
}
