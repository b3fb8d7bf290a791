package io.tierlog.coordinator.participant;

import io.tierlog.metadata.Topic;

/** One incarnation of a transactional producer. */
public record ProducerIdentity(long producerId, short epoch) {
    public static final ProducerIdentity NONE = new ProducerIdentity(-1, (short) -1);

    /** Returns the partition of the offsets topic that assigned {@code producerId}. The function is part of the stored format. */
    public static int findCoordinatorIndex(long producerId, Topic offsetsTopic) {
        return Math.floorMod(producerId, offsetsTopic.partitions().size());
    }

    @Override
    public String toString() {
        return "producerId=%d with producerEpoch=%d".formatted(producerId, epoch);
    }
}
