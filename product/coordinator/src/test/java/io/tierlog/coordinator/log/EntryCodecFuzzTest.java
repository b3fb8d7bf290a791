package io.tierlog.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.coordinator.participant.FirstWrite;
import io.tierlog.coordinator.participant.Outcome;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class EntryCodecFuzzTest {
    private static final PartitionId PARTITION = new PartitionId(new UUID(1, 2), 3);
    private static final GroupRecord.MemberIdentity MEMBER =
            new GroupRecord.MemberIdentity("member", "instance", "client", "/127.0.0.1");
    private static final ProducerIdentity PRODUCER = new ProducerIdentity(7, (short) 1);
    private static final List<GroupRecord.Participant> PARTICIPANTS =
            List.of(new GroupRecord.Participant(PARTITION, 0, true, new FirstWrite(2, 40), 1));
    private static final List<GroupRecord> RECORDS = List.of(
            new GroupRecord.TransactionChanged(
                    "billing",
                    PRODUCER,
                    PRODUCER,
                    5,
                    60_000,
                    1,
                    2,
                    0,
                    true,
                    PARTICIPANTS,
                    List.of(new GroupRecord.TransactionDecision(
                            new Outcome(PRODUCER, 4, true, true, false), List.of(PARTITION), PARTICIPANTS))),
            new GroupRecord.ParticipantsAdded("billing", PARTICIPANTS, false),
            new GroupRecord.TransactionalIdExpired("billing"),
            new GroupRecord.OffsetsStaged(
                    "group",
                    PRODUCER,
                    0,
                    List.of(new GroupRecord.CommittedOffset(PARTITION, 7, 1, "")),
                    List.of(3L),
                    4L),
            new GroupRecord.StagedOffsetsRemoved(7),
            new GroupRecord.CheckpointCompleted(9),
            new GroupRecord.OffsetsCommitted(
                    "group", 5, List.of(new GroupRecord.CommittedOffset(PARTITION, 7, 1, "metadata"))),
            new GroupRecord.OffsetsImported("group", List.of(new GroupRecord.CommittedOffset(PARTITION, 7, -1, ""))),
            new GroupRecord.OffsetsDeleted("group", List.of(PARTITION)),
            new GroupRecord.GroupDeleted("group"),
            new GroupRecord.MemberRemoved("group", "member"),
            new GroupRecord.ClassicGroupChanged("group", 5, 2, false, "consumer", "range", "member"),
            new GroupRecord.ClassicMemberChanged(
                    "group", MEMBER, 1, 2, List.of(new GroupRecord.Protocol("range", new byte[9])), new byte[20]),
            new GroupRecord.ConsumerGroupChanged("group", 5, 2, 1, new TreeMap<>(Map.of(PARTITION.topicId(), 4))),
            new GroupRecord.ConsumerMemberIdle("group", "member", 3000),
            new GroupRecord.ConsumerMemberChanged(
                    "group",
                    MEMBER,
                    null,
                    1,
                    new GroupRecord.Subscription(List.of("events"), "", null),
                    2,
                    1,
                    List.of(new GroupRecord.OwnedPartition(PARTITION, 1)),
                    List.of(),
                    List.of(PARTITION),
                    List.of(PARTITION)));

    @Test
    void throwsOnlyIoExceptionForMutatedFragments() {
        AtomicLong decodedCount = new AtomicLong();
        FuzzRunner.runSeeds(20_000, seed -> {
            RandomGenerator random = new SplittableRandom(seed);
            ByteBuffer batch = EntryCodec.encodeEntry(
                            List.of(RECORDS.get(random.nextInt(RECORDS.size()))),
                            1 << 20,
                            0,
                            FeatureLevels.SUPPORTED.maxLevel())
                    .getFirst();
            byte[] fragment = Utils.toArray(MemoryRecords.readableRecords(batch)
                    .records()
                    .iterator()
                    .next()
                    .value());
            EntryCodec.Decoder decoder = new EntryCodec.Decoder();
            for (byte[] mutated :
                    List.of(Mutations.mutateBytes(fragment, random), Mutations.mutateBlob(fragment, 1, random))) {
                try {
                    List<GroupRecord> records = decoder.decodeFragment(ByteBuffer.wrap(mutated), "seed=" + seed);
                    assertThat(records).doesNotContainNull();
                    decodedCount.addAndGet(records.size());
                } catch (IOException _) {
                    // The partition is reported as damaged.
                }
            }
        });
        assertThat(decodedCount).as("mutations that reached the values").hasPositiveValue();
    }
}
