package io.tierlog.systemtests.clients;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** A line of a {@link ClientProgram}'s output. */
record PrintedRecord(int partition, long offset, long timestamp, String key, String value) {
    static PrintedRecord convertRecord(ConsumerRecord<String, String> record) {
        return new PrintedRecord(record.partition(), record.offset(), record.timestamp(), record.key(), record.value());
    }

    /** Ignores an incomplete last line, which a running program may still be writing. */
    static List<PrintedRecord> parseRecords(String output) {
        return output.substring(0, output.lastIndexOf('\n') + 1)
                .lines()
                .map(line -> line.split(" "))
                .map(fields -> new PrintedRecord(
                        Integer.parseInt(fields[0]),
                        Long.parseLong(fields[1]),
                        Long.parseLong(fields[2]),
                        fields[3],
                        fields[4]))
                .toList();
    }
}
