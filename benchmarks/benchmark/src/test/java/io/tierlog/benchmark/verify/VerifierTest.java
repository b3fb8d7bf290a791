package io.tierlog.benchmark.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.benchmark.records.KeySpace;
import io.tierlog.benchmark.records.RecordFactory;
import io.tierlog.benchmark.records.RecordFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VerifierTest {
    private static final int RECORD_COUNT = 10_000;

    private record LogRecord(int keyIndex, byte[] key, byte[] value) {}

    private final KeySpace keySpace = new KeySpace(2, 0, 1);
    private final RecordFactory factory = new RecordFactory(1, 100, false, 0);
    private final SplittableRandom random = new SplittableRandom(2);
    private final List<LogRecord> acknowledged = IntStream.range(0, RECORD_COUNT)
            .mapToObj(index -> createRecord(index % 2, index / 2))
            .toList();
    private Set<Integer> unreportedOffsets = Set.of();

    @Test
    void acceptsTheAcknowledgedRecords() {
        assertThat(verifyLog(log -> {})).isEmpty();
    }

    @Test
    void detectsLostRecord() {
        assertThat(verifyLog(log -> log.remove(5000))).first().asString().startsWith("Lost or reordered record");
    }

    @Test
    void detectsLostLastRecord() {
        assertThat(verifyLog(List::removeLast))
                .singleElement()
                .asString()
                .startsWith("Lost records in offsets [8192, 12288)");
    }

    @Test
    void detectsDuplicatedRecord() {
        assertThat(verifyLog(log -> log.add(log.getLast()))).first().asString().startsWith("Duplicated");
    }

    @Test
    void detectsReorderedRecordsOfOneKey() {
        assertThat(verifyLog(log -> Collections.swap(log, 100, 102)))
                .first()
                .asString()
                .contains("reordered record");
    }

    @Test
    void detectsOffsetDisagreementBetweenKeys() {
        assertThat(verifyLog(log -> Collections.swap(log, 100, 101)))
                .singleElement()
                .asString()
                .startsWith("Offset disagreement in offsets [0, 4096)")
                .contains("consumerSet=1");
    }

    @Test
    void detectsEveryChangedByte() {
        LogRecord original = acknowledged.get(7);
        for (int position = 0; position < original.value().length; position++) {
            byte[] value = original.value().clone();
            value[position] ^= 1;
            assertThat(verifyLog(log -> log.set(7, new LogRecord(1, original.key(), value))))
                    .first()
                    .asString()
                    .startsWith("Changed record");
        }
    }

    @Test
    void detectsChangedKey() {
        assertThat(verifyLog(log -> log.set(
                        7, new LogRecord(1, keySpace.getKey(0), log.get(7).value()))))
                .first()
                .asString()
                .startsWith("Changed record");
    }

    @Test
    void detectsReplacementWithValidChecksum() {
        assertThat(verifyLog(log -> log.set(6, createRecord(0, 3))))
                .singleElement()
                .asString()
                .startsWith("Offset disagreement");
    }

    @Test
    void detectsSkippedOffset() {
        Violations violations = new Violations();
        Verifier verifier = new Verifier(keySpace, factory.getRunId(), 1, 1, violations);
        deliverRecord(verifier, 0, 0, acknowledged.get(0));
        deliverRecord(verifier, 0, 2, acknowledged.get(1));
        assertThat(violations.getMessages()).singleElement().asString().startsWith("Offsets are not contiguous");
    }

    @Test
    void acceptsAcknowledgementsWithoutAnOffset() {
        unreportedOffsets = Set.of(0, 4095, 4096, RECORD_COUNT - 1);
        assertThat(verifyLog(log -> {})).isEmpty();
    }

    @Test
    void detectsLostRecordThatWasAcknowledgedWithoutAnOffset() {
        unreportedOffsets = Set.of(RECORD_COUNT - 1);
        assertThat(verifyLog(List::removeLast)).singleElement().asString().startsWith("Lost records in offsets");

        Violations violations = new Violations();
        Verifier verifier = new Verifier(keySpace, factory.getRunId(), 1, 1, violations);
        verifier.recordAcknowledgement(0, 7, -1);
        verifier.compareDigests();
        assertThat(violations.getMessages()).singleElement().asString().contains("without an offset");
    }

    @Test
    void detectsWrongOffsetBesideAnAcknowledgementWithoutOne() {
        unreportedOffsets = Set.of(50);
        assertThat(verifyLog(log -> Collections.swap(log, 100, 101)))
                .singleElement()
                .asString()
                .startsWith("Offset disagreement");
    }

    /** Set 0 reads the acknowledged records, and set 1 reads them after {@code mutation}. */
    private List<String> verifyLog(Consumer<List<LogRecord>> mutation) {
        Violations violations = new Violations();
        Verifier verifier = new Verifier(keySpace, factory.getRunId(), 1, 2, violations);
        for (int offset = RECORD_COUNT - 1; offset >= 0; offset--) {
            LogRecord record = acknowledged.get(offset);
            verifier.recordAcknowledgement(
                    record.keyIndex(),
                    RecordFormat.getChecksum(ByteBuffer.wrap(record.value())),
                    unreportedOffsets.contains(offset) ? -1 : offset);
        }
        List<LogRecord> mutated = new ArrayList<>(acknowledged);
        mutation.accept(mutated);
        IntStream.range(0, RECORD_COUNT)
                .forEach(offset -> deliverRecord(verifier, 0, offset, acknowledged.get(offset)));
        IntStream.range(0, mutated.size()).forEach(offset -> deliverRecord(verifier, 1, offset, mutated.get(offset)));
        verifier.compareDigests();
        return violations.getMessages();
    }

    private LogRecord createRecord(int keyIndex, long sequence) {
        return new LogRecord(keyIndex, keySpace.getKey(keyIndex), factory.createValue(random, keyIndex, sequence, 0));
    }

    private static void deliverRecord(Verifier verifier, int setIndex, long offset, LogRecord record) {
        verifier.checkDelivery(setIndex, 0, offset, ByteBuffer.wrap(record.key()), ByteBuffer.wrap(record.value()));
    }
}
