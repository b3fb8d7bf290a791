package io.tierlog.benchmark.records;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Creates record values. A payload is a random slice of a pool that is generated for each run, so a record costs one
 * copy and one checksum. At its maximum size the pool is much larger than a compression window. Thread-safe.
 */
public final class RecordFactory {
    private static final int MAX_POOL_BYTES = 128 << 20;
    private static final int MIN_POOL_BYTES = 4 << 20;
    private static final List<String> EVENT_TYPES = List.of("position", "scan", "arrival", "departure", "refuel");
    private static final List<String> STATUSES = List.of("in_transit", "loading", "delayed", "delivered");

    private final int runId;
    private final int meanRecordBytes;
    private final byte[] pool;

    /** {@code expectedBytes}, an estimate of the bytes of all values, limits the size of the pool. */
    public RecordFactory(long seed, int meanRecordBytes, boolean incompressible, double expectedBytes) {
        SplittableRandom random = new SplittableRandom(seed);
        this.runId = random.nextInt();
        this.meanRecordBytes = meanRecordBytes;
        pool = new byte[(int) Math.clamp(expectedBytes, MIN_POOL_BYTES, MAX_POOL_BYTES) + 2 * meanRecordBytes];
        if (incompressible) {
            random.nextBytes(pool);
        } else {
            fillWithEvents(pool, random);
        }
    }

    public int getRunId() {
        return runId;
    }

    /** Returns a value whose size is uniform within 20% of the mean. */
    public byte[] createValue(RandomGenerator random, int keyIndex, long sequence, long scheduledNanos) {
        return createValue(random, meanRecordBytes, keyIndex, sequence, scheduledNanos);
    }

    /** Returns a value whose size is uniform within 20% of {@code meanBytes}. */
    public byte[] createValue(RandomGenerator random, int meanBytes, int keyIndex, long sequence, long scheduledNanos) {
        int spread = meanBytes / 5;
        int size = random.nextInt(meanBytes - spread, meanBytes + spread + 1);
        int start = random.nextInt(pool.length - size);
        byte[] value = Arrays.copyOfRange(pool, start, start + size);
        RecordFormat.writeHeader(value, runId, keyIndex, sequence, scheduledNanos);
        return value;
    }

    private static void fillWithEvents(byte[] pool, RandomGenerator random) {
        StringBuilder event = new StringBuilder();
        for (int position = 0; position < pool.length; ) {
            event.setLength(0);
            event.append("{\"event_type\":\"").append(EVENT_TYPES.get(random.nextInt(EVENT_TYPES.size())));
            event.append("\",\"shipment_id\":\"").append(Integer.toHexString(random.nextInt()));
            event.append("\",\"trace_id\":\"").append(new UUID(random.nextLong(), random.nextLong()));
            event.append("\",\"position\":{\"latitude\":48.").append(random.nextInt(100_000));
            event.append(",\"longitude\":11.").append(random.nextInt(100_000));
            event.append("},\"speed_kmh\":").append(random.nextInt(110));
            event.append(",\"depot\":\"depot-").append(random.nextInt(400));
            event.append("\",\"status\":\"").append(STATUSES.get(random.nextInt(STATUSES.size())));
            event.append("\"}\n");
            byte[] bytes = event.toString().getBytes(StandardCharsets.US_ASCII);
            System.arraycopy(bytes, 0, pool, position, Math.min(bytes.length, pool.length - position));
            position += bytes.length;
        }
    }
}
