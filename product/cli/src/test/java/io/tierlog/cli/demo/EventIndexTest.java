package io.tierlog.cli.demo;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.demo.EventIndex.Position;
import org.junit.jupiter.api.Test;

class EventIndexTest {
    private final EventIndex acknowledged = new EventIndex();
    private final EventIndex read = new EventIndex();

    @Test
    void detectsChangedRepeatedAndSkippedRecords() {
        readEvent(0, 0);
        assertThatThrownBy(() -> read.addRecord(
                        new Position(0, 1), FreightEvents.createKey(1), FreightEvents.createValue(1) + " "))
                .hasMessageContaining("differs");
        assertThatThrownBy(() -> readEvent(0, 1)).hasMessageContaining("same key");
        assertThatThrownBy(() -> readEvent(2, 2)).hasMessageContaining("expected offset=1");
    }

    @Test
    void detectsLostMovedAndUnacknowledgedRecords() {
        acknowledged.addAcknowledgement(0, new Position(0, 0));
        assertThatThrownBy(() -> read.verifyAgainst(acknowledged)).hasMessageContaining("read at null");
        readEvent(0, 0);
        read.verifyAgainst(acknowledged);
        readEvent(1, 1);
        assertThatThrownBy(() -> read.verifyAgainst(acknowledged)).hasMessageContaining("Read 2 events");
        acknowledged.addAcknowledgement(1, new Position(0, 2));
        assertThatThrownBy(() -> read.verifyAgainst(acknowledged)).hasMessageContaining("Event 1 was acknowledged");
    }

    private void readEvent(int sequence, long offset) {
        read.addRecord(new Position(0, offset), FreightEvents.createKey(sequence), FreightEvents.createValue(sequence));
    }
}
