import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * Prints the values of a topic up to its latest offsets, with a bounded {@code KafkaSource}. The arguments are the topic, and the
 * bootstrap servers of each source.
 */
public final class FlinkSourceJob {
    public static void main(String[] arguments) throws Exception {
        StreamExecutionEnvironment environment = StreamExecutionEnvironment.createLocalEnvironment(
                1,
                Configuration.fromMap(Map.of(
                        "rest.bind-address", "127.0.0.1",
                        "jobmanager.bind-host", "127.0.0.1",
                        "taskmanager.bind-host", "127.0.0.1")));
        for (int index = 1; index < arguments.length; index++) {
            KafkaSource<String> source = KafkaSource.<String>builder()
                    .setBootstrapServers(arguments[index])
                    .setTopics(arguments[0])
                    .setClientIdPrefix("source-" + index)
                    .setStartingOffsets(OffsetsInitializer.earliest())
                    .setBounded(OffsetsInitializer.latest())
                    .setValueOnlyDeserializer(new SimpleStringSchema())
                    .build();
            environment.fromSource(source, WatermarkStrategy.noWatermarks(), "source-" + index).print();
        }
        environment.execute();
        System.exit(0);
    }
}
