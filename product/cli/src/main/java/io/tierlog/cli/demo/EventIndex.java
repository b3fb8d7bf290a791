package io.tierlog.cli.demo;

import io.tierlog.cli.support.CommandException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The position of each event, as the producer or one reader saw it. Thread-safe. */
final class EventIndex {
    record Position(int partition, long offset) {}

    private final Map<Integer, Position> positions = new ConcurrentHashMap<>();
    private final Map<Integer, Long> nextOffsets = new HashMap<>();
    private final Map<String, Integer> lastSequences = new HashMap<>();

    void addAcknowledgement(int sequence, Position position) {
        positions.put(sequence, position);
    }

    /** Adds a record that was read, and fails if it is changed, repeated, out of order or follows a gap. */
    synchronized void addRecord(Position position, String key, String value) {
        int sequence = FreightEvents.parseSequence(value);
        if (!key.equals(FreightEvents.createKey(sequence)) || !value.equals(FreightEvents.createValue(sequence))) {
            throw new CommandException("The record at %s differs from event %d".formatted(position, sequence));
        }
        long expectedOffset = nextOffsets.getOrDefault(position.partition(), 0L);
        if (position.offset() != expectedOffset) {
            throw new CommandException("Read %s, but expected offset=%d".formatted(position, expectedOffset));
        }
        int lastSequence = lastSequences.getOrDefault(key, -1);
        if (sequence <= lastSequence) {
            throw new CommandException(
                    "Event %d at %s follows event %d of the same key".formatted(sequence, position, lastSequence));
        }
        nextOffsets.put(position.partition(), expectedOffset + 1);
        lastSequences.put(key, sequence);
        positions.put(sequence, position);
    }

    int getEventCount() {
        return positions.size();
    }

    /** Fails unless this index has exactly the events of {@code acknowledged}, at the same positions. */
    void verifyAgainst(EventIndex acknowledged) {
        acknowledged.positions.forEach((sequence, position) -> {
            if (!position.equals(positions.get(sequence))) {
                throw new CommandException("Event %d was acknowledged at %s, but read at %s"
                        .formatted(sequence, position, positions.get(sequence)));
            }
        });
        if (getEventCount() != acknowledged.getEventCount()) {
            throw new CommandException("Read %d events, but %d were acknowledged"
                    .formatted(getEventCount(), acknowledged.getEventCount()));
        }
    }
}
