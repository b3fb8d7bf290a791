package io.tierlog.cli.client;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Prints the records of exported batches to stdout, without those of aborted transactions. */
public final class ExportPrinter implements Closeable {
    /** The options that select the output's format. */
    public static final class Format {
        @Option(
                names = "--key-separator",
                paramLabel = "TEXT",
                description = "Print the key and TEXT before each value.")
        @Nullable
        String keySeparator;

        @Option(
                names = "--print-positions",
                description = "Print the partition, offset and timestamp before each record.")
        boolean printPositions;
    }

    private final RecordPrinter printer;
    private final Consumer<String> warningSink;

    public ExportPrinter(Format format, boolean useJson, Consumer<String> warningSink) throws IOException {
        var output = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 64 << 10);
        this.printer = new RecordPrinter(output, useJson, format.keySeparator, format.printPositions);
        this.warningSink = warningSink;
    }

    /** Prints the records whose offsets satisfy {@code offsetFilter}. */
    public void printBatch(
            TopicPartition partition, RecordBatch batch, TransactionOutcomes outcomes, LongPredicate offsetFilter)
            throws IOException {
        ControlRecordType marker = outcomes.findMarker(batch);
        if (batch.isControlBatch() || marker == ControlRecordType.ABORT) {
            return;
        }
        boolean needsWarning = batch.isTransactional() && marker == null;
        for (Record record : batch) {
            if (!offsetFilter.test(record.offset())) {
                continue;
            }
            if (needsWarning) {
                needsWarning = false;
                warningSink.accept(
                        "Warning: the offsets [%d, %d) belong to a transaction of producerId=%d whose marker no copy has, so it may be aborted"
                                .formatted(batch.baseOffset(), batch.nextOffset(), batch.producerId()));
            }
            printer.printRecord(new ConsumerRecord<>(
                    partition.topic(),
                    partition.partition(),
                    record.offset(),
                    record.timestamp(),
                    batch.timestampType(),
                    record.keySize(),
                    record.valueSize(),
                    Utils.toNullableArray(record.key()),
                    Utils.toNullableArray(record.value()),
                    new RecordHeaders(record.headers()),
                    Optional.of(batch.partitionLeaderEpoch())));
        }
    }

    @Override
    public void close() throws IOException {
        printer.close();
    }
}
