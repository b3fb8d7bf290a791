package io.tierlog.systemtests.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.Metrics;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.controller.standby.LagProbe;
import io.tierlog.localstore.EmbeddedStore;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.BucketHeartbeat;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailPosition;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3ObjectStore;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The lag of a replica with one tail stream, whose objects the test writes. */
class LagProbeTest {
    private static final long IMAGE_INDEX = 10;
    private static final TailStream STREAM =
            new TailStream(0, 1, 1, TailStream.Status.OPEN, 0, 0, 0, TailStream.UNSEALED, List.of(), false, false, 1);
    private static final MetadataImage IMAGE = MetadataImage.EMPTY.applyEntry(
            new MetadataPosition(1, IMAGE_INDEX), List.of(new MetadataRecord.TailStreamChanged(STREAM)));

    private EmbeddedStore server;
    private ObjectStore store;
    private LagProbe probe;

    @BeforeEach
    void startStore(@TempDir Path directory) throws IOException {
        server = EmbeddedStore.start(directory, TestCluster.BUCKET, 0);
        store = new S3ObjectStore(TestCluster.createS3Config(server.getEndpoint()), new Metrics());
        probe = new LagProbe(store);
    }

    @AfterEach
    void stopStore() throws IOException {
        store.close();
        server.close();
    }

    @Test
    void provesNothingWithoutAHeartbeat() throws Exception {
        writeTailObject(0, 0);
        assertThat(probe.measureLag(IMAGE)).isEqualTo(new LagProbe.Result(null, null, null));
    }

    @Test
    void stopsAtTheFirstMissingKeyAndAtMissingMetadata() throws Exception {
        writeHeartbeat(
                createSample(100, IMAGE_INDEX, 1),
                createSample(105, IMAGE_INDEX, 3),
                createSample(110, IMAGE_INDEX + 1, 3));
        writeTailObject(0, 0);
        writeTailObject(2, 2);
        assertThat(probe.measureLag(IMAGE))
                .isEqualTo(new LagProbe.Result(
                        Instant.ofEpochSecond(110), Instant.ofEpochSecond(105), Instant.ofEpochSecond(100)));

        writeTailObject(1, 1);
        assertThat(probe.measureLag(IMAGE).completeTime()).isEqualTo(Instant.ofEpochSecond(105));
    }

    @Test
    void acceptsAnObjectThatRepeatsTheMissingKeys() throws Exception {
        writeHeartbeat(createSample(100, IMAGE_INDEX, 4));
        writeTailObject(2, 1);
        assertThat(probe.measureLag(IMAGE).completeTime()).isNull();

        writeTailObject(3, 0);
        assertThat(probe.measureLag(IMAGE).completeTime()).isEqualTo(Instant.ofEpochSecond(100));
    }

    @Test
    void countsAMissingKeyOfAnyAge() throws Exception {
        writeHeartbeat(
                createSample(50, IMAGE_INDEX, 0),
                createSample(100, IMAGE_INDEX, 1),
                createSample(1000, IMAGE_INDEX, 2));
        writeTailObject(1, 1);
        assertThat(probe.measureLag(IMAGE).completeTime()).isEqualTo(Instant.ofEpochSecond(50));
    }

    @Test
    void doesNotCountAListedKeyWhoseDeletionPrecedesItsTrim() throws Exception {
        writeHeartbeat(createSample(100, IMAGE_INDEX, 3));
        writeTailObject(1, 1);
        writeTailObject(2, 2);
        assertThat(probe.measureLag(IMAGE).completeTime()).isNull();

        store.deleteObjects(List.of(new TailKey(IMAGE.clusterId(), STREAM, 1).formatKey()))
                .join();
        MetadataImage trimmedImage = IMAGE.applyEntry(
                new MetadataPosition(1, IMAGE_INDEX + 1),
                List.of(new MetadataRecord.TailStreamTrimmed(STREAM.streamId(), 1)));
        assertThat(probe.measureLag(trimmedImage).completeTime()).isEqualTo(Instant.ofEpochSecond(100));
    }

    private static BucketHeartbeat.Sample createSample(long timeSeconds, long index, long endSequence) {
        return new BucketHeartbeat.Sample(
                timeSeconds * 1000,
                index,
                index,
                List.of(new BucketHeartbeat.StreamEnd(STREAM.streamId(), endSequence)));
    }

    private void writeHeartbeat(BucketHeartbeat.Sample... samples) {
        store.putObject(
                        BucketHeartbeat.formatKey(IMAGE.clusterId(), 0),
                        ByteBuffer.wrap(
                                new BucketHeartbeat(List.of(samples)).encodeObject(FeatureLevels.SUPPORTED.minLevel())))
                .join();
    }

    private void writeTailObject(long sequence, long firstSequence) {
        store.putObject(
                        new TailKey(IMAGE.clusterId(), STREAM, sequence).formatKey(),
                        TailObject.encodeObject(
                                        new UnpooledByteBufAllocator(false),
                                        STREAM.streamId(),
                                        new TailPosition(0, firstSequence, sequence),
                                        List.of(),
                                        null,
                                        List.of())
                                .nioBuffer())
                .join();
    }
}
