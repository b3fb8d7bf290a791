import java.io.File;
import java.time.Duration;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * Writes the numbers from 0 on through Flink's exactly-once sink until stdin has a byte, and prints their count. The arguments are
 * the bootstrap servers, the topic and a directory. The job fails over whenever a file named "fail" appears in that directory.
 */
public final class FlinkJob {
    private static volatile long recordCount;

    public static void main(String[] arguments) throws Exception {
        File directory = new File(arguments[2]);
        StreamExecutionEnvironment environment = StreamExecutionEnvironment.createLocalEnvironment(
                1,
                Configuration.fromMap(Map.of(
                        "rest.bind-address", "127.0.0.1",
                        "jobmanager.bind-host", "127.0.0.1",
                        "taskmanager.bind-host", "127.0.0.1",
                        "restart-strategy.type", "fixed-delay",
                        "restart-strategy.fixed-delay.attempts", "20")));
        environment.enableCheckpointing(Duration.ofMillis(300).toMillis());
        environment
                .fromSource(
                        new DataGeneratorSource<>(
                                number -> number, Long.MAX_VALUE, RateLimiterStrategy.perSecond(500), Types.LONG),
                        WatermarkStrategy.noWatermarks(),
                        "numbers")
                .map(number -> {
                    if (number % 100 == 50 && new File(directory, "fail").delete()) {
                        throw new IllegalStateException("Requested failover at number=" + number);
                    }
                    recordCount = number + 1;
                    return number.toString();
                })
                .sinkTo(KafkaSink.<String>builder()
                        .setBootstrapServers(arguments[0])
                        .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                        .setTransactionalIdPrefix(arguments[1])
                        .setRecordSerializer(KafkaRecordSerializationSchema.builder()
                                .setTopic(arguments[1])
                                .setValueSerializationSchema(new SimpleStringSchema())
                                .build())
                        .build());
        JobClient job = environment.executeAsync();
        System.in.read();
        job.stopWithSavepoint(true, directory.toURI().toString(), SavepointFormatType.CANONICAL)
                .get();
        System.out.println(recordCount);
        System.exit(0);
    }
}
