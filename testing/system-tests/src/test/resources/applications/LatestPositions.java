package applications;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;

/** Turns the values "TRUCK POSITION" of the topic positions into "POSITION REPORT_COUNT" by truck in the topic latest. */
public final class LatestPositions {
    public static void main(String[] arguments) throws IOException {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(Path.of(arguments[0]))) {
            properties.load(reader);
        }
        StreamsBuilder builder = new StreamsBuilder();
        builder.<String, String>stream("positions")
                .groupBy((_, report) -> report.split(" ")[0])
                .aggregate(() -> "none 0", LatestPositions::addReport, Materialized.as("trucks"))
                .toStream()
                .to("latest");
        KafkaStreams streams = new KafkaStreams(builder.build(), properties);
        Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
        streams.start();
    }

    private static String addReport(String truck, String report, String state) {
        return report.split(" ")[1] + " " + (Integer.parseInt(state.split(" ")[1]) + 1);
    }
}
