package io.tierlog.tiering.pressure;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LocalStorage;
import io.tierlog.storage.StorageConfig;
import io.tierlog.tiering.limit.DecayingRate;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The capacity of one broker's data directory and the backlog's share of it. Thread-safe. The steps against pressure
 * begin at {@link #UPLOAD_PRIORITY_PRESSURE}, {@link #computeExcessBytes}, {@link #THROTTLE_PRESSURE} and 1, in that order.
 */
public final class DiskMonitor implements DiskBudget {
    /** From here on, uploads get priority and leaders close their open segments early. */
    public static final float UPLOAD_PRIORITY_PRESSURE = 0.25f;

    /** From here on, producers are throttled. */
    public static final float THROTTLE_PRESSURE = 0.6f;

    private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final long MAX_RESERVE_BYTES = 1L << 30;

    /** The part of the capacity above which uploaded segments are evicted early. */
    private static final double EVICTION_FRACTION = 0.8;

    /** The part of the capacity that the backlog may take. The rest absorbs writes in flight and the offsets topic. */
    private static final double BACKLOG_FRACTION = 0.9;

    /** The part of the capacity at which producers are refused even if the data is uploaded but cannot be evicted. */
    private static final double REFUSAL_FRACTION = 0.95;

    /** The part of the capacity that no batch may exceed, whether of a producer, the offsets topic or a follower. */
    private static final double FULL_FRACTION = 0.98;

    /** With more headroom than this at the last update, {@link #checkSpace} reads no other shard's counter. */
    private static final long EXACT_CHECK_BYTES = 1L << 30;

    private static final long MAX_STALLED_BYTES = 64 << 20;
    private static final int UNCOMMITTED_DIVISOR = 8;

    private final NodeEnvironment environment;
    private final Path dataDirectory;
    private final OptionalLong localCapacityBytes;
    private final LocalStorage storage;
    private final EventLoop loop;
    private final Worker worker;
    private final AtomicLong backlogBytes = new AtomicLong();
    private final AtomicLong reservedBytes = new AtomicLong();
    private final AtomicInteger backloggedReplicaCount = new AtomicInteger();
    private final List<Runnable> pressureListeners = new CopyOnWriteArrayList<>();
    /** The size of {@code retained/}, which only the operator empties. */
    private volatile long retainedBytes;

    private volatile long quarantineBytes;
    private volatile long capacityBytes;
    private volatile float backlogPressure;
    private volatile float pressure;
    private volatile boolean nearLimit = true;

    /** Whether other files leave the volume too little space to be of use. */
    private volatile boolean volumeFull;

    /** The size of the last batch that did not fit, until it would; otherwise 0. */
    private volatile int refusedBytes;

    private volatile DecayingRate backlogGrowth;

    /** Owned by {@code loop}. */
    private long polledBacklogBytes = -1;

    private boolean refusalLogged;

    /** Starts to poll the file system from {@code loop}. */
    public DiskMonitor(
            NodeEnvironment environment,
            Path dataDirectory,
            OptionalLong localCapacityBytes,
            LocalStorage storage,
            EventLoop loop) {
        this.environment = environment;
        this.dataDirectory = dataDirectory;
        this.localCapacityBytes = localCapacityBytes;
        this.storage = storage;
        this.loop = loop;
        this.worker = environment.threads().createWorker("disk-monitor", 1, Threads.Priority.LIVE);
        this.capacityBytes = computeConfiguredCapacityBytes();
        this.backlogGrowth = new DecayingRate(0, environment.clock().getMonotonicNanos());
        Metrics metrics = environment.metrics();
        metrics.registerGauge(
                "tiering_backlog_bytes", "Local batch bytes that are not yet uploaded.", backlogBytes::get);
        metrics.registerGauge("tiering_local_bytes", "All local batch bytes.", storage::getLogBytes);
        metrics.registerGauge("tiering_capacity_bytes", "The capacity for local batches.", this::getCapacityBytes);
        metrics.registerGauge(
                "tiering_disk_pressure",
                "The backlog's share of its capacity; at 1, writes are refused.",
                this::getBacklogPressure);
        loop.execute(this::pollFileSystem);
    }

    /** Adds a shard, whose {@code listener} runs, on any thread, after each poll that finds pressure or too many local bytes. */
    public void addShard(Runnable listener) {
        pressureListeners.add(listener);
    }

    /** Records the change of one replica's backlog. */
    public void changeBacklog(long previousBytes, long currentBytes) {
        if (currentBytes != previousBytes) {
            backlogBytes.addAndGet(currentBytes - previousBytes);
            backloggedReplicaCount.addAndGet(Long.signum(currentBytes) - Long.signum(previousBytes));
        }
    }

    /** Recomputes {@link #getPressure} after backlogs have changed or segments have been evicted. */
    public synchronized void updatePressure() {
        float backlogShare = (float) (backlogBytes.get() / (capacityBytes * BACKLOG_FRACTION));
        long logBytes = storage.getLogBytes();
        if (logBytes < capacityBytes * REFUSAL_FRACTION && (fitsCapacity(refusedBytes) || logBytes == 0)) {
            refusedBytes = 0;
        }
        nearLimit = capacityBytes * FULL_FRACTION - logBytes - reservedBytes.get() < EXACT_CHECK_BYTES;
        backlogPressure = logBytes >= capacityBytes * REFUSAL_FRACTION ? Math.max(1, backlogShare) : backlogShare;
        pressure = volumeFull || refusedBytes > 0 ? FULL_PRESSURE : backlogPressure;
    }

    @Override
    public float getPressure() {
        return pressure;
    }

    /** Like {@link #getPressure}, but finite on a full disk too. */
    public float getBacklogPressure() {
        return backlogPressure;
    }

    @Override
    public boolean checkSpace(int sizeBytes) {
        if (pressure != FULL_PRESSURE && nearLimit && !fitsCapacity(sizeBytes)) {
            refusedBytes = sizeBytes;
            updatePressure();
            return false;
        }
        return pressure != FULL_PRESSURE;
    }

    @Override
    public synchronized boolean reserveSpace(long sizeBytes, boolean isRequired) {
        if (!isRequired && !fitsCapacity(sizeBytes)) {
            return false;
        }
        reservedBytes.addAndGet(sizeBytes);
        updatePressure();
        return true;
    }

    @Override
    public void releaseSpace(long sizeBytes) {
        reservedBytes.addAndGet(-sizeBytes);
        updatePressure();
    }

    @Override
    public long getUncommittedLimitBytes(boolean isStalled) {
        long limitBytes = capacityBytes / UNCOMMITTED_DIVISOR;
        return (isStalled ? Math.min(MAX_STALLED_BYTES, limitBytes / 2) : limitBytes)
                / Math.max(1, pressureListeners.size());
    }

    public boolean hasUploadPriority() {
        return pressure >= UPLOAD_PRIORITY_PRESSURE;
    }

    public long getBacklogBytes() {
        return backlogBytes.get();
    }

    /** Returns the mean backlog of the replicas that have one. */
    public long computeMeanBacklogBytes() {
        return backlogBytes.get() / Math.max(1, backloggedReplicaCount.get());
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    /** Returns how many bytes of uploaded segments should be evicted early; 0 or less for none. */
    public long computeExcessBytes() {
        return storage.getLogBytes() + refusedBytes - (long) (capacityBytes * EVICTION_FRACTION);
    }

    /** Returns when writes will be refused at the backlog's recent growth rate, or -1 if it does not grow. */
    public long estimateTimeUntilFullMs() {
        if (pressure >= 1) {
            return 0;
        }
        double bytesPerSecond = backlogGrowth.bytesPerSecond();
        double remainingBytes = Math.max(0, capacityBytes * BACKLOG_FRACTION - backlogBytes.get());
        return bytesPerSecond < 1 ? -1 : (long) (remainingBytes / bytesPerSecond * 1000);
    }

    /** The WAL, checkpoints, spare and retained files take at most three quarters of the configured capacity. */
    private long computeConfiguredCapacityBytes() {
        long configuredBytes = localCapacityBytes.orElse(Long.MAX_VALUE);
        long otherBytes = storage.getMaxOverheadBytes() + retainedBytes;
        return Math.max(1, Math.max(configuredBytes / 4, configuredBytes - otherBytes) - quarantineBytes);
    }

    private boolean fitsCapacity(long sizeBytes) {
        return storage.getLogBytes() + reservedBytes.get() + sizeBytes <= capacityBytes * FULL_FRACTION;
    }

    private void pollFileSystem() {
        loop.handleCompletion(worker.submit(this::measureCapacityBytes), this::finishPoll, error -> {
            LOG.warn("Cannot measure the free space of directory={}: {}", dataDirectory, error.toString());
            finishPoll(capacityBytes);
        });
    }

    private long measureCapacityBytes() throws IOException {
        Disk disk = environment.disk();
        if (localCapacityBytes.isPresent()) {
            quarantineBytes = storage.getQuarantine().measureBytes();
            retainedBytes = disk.measureFileBytes(dataDirectory.resolve(StorageConfig.RETAINED_DIRECTORY_NAME), 2);
        }
        long reserveBytes = Math.min(MAX_RESERVE_BYTES, disk.getTotalBytes(dataDirectory) / 20);
        long availableBytes = storage.getLogBytes()
                + disk.getUsableBytes(dataDirectory)
                - reserveBytes
                - storage.getOverheadGrowthBytes();
        // The higher threshold for leaving the state keeps a broker from rejoining ISRs that it would leave again at
        // once.
        volumeFull = availableBytes < reserveBytes / (volumeFull ? 2 : 4);
        return Math.clamp(availableBytes, 1, computeConfiguredCapacityBytes());
    }

    private void finishPoll(long measuredCapacityBytes) {
        capacityBytes = measuredCapacityBytes;
        updatePressure();
        long currentBacklogBytes = backlogBytes.get();
        long growthBytes = polledBacklogBytes < 0 ? 0 : currentBacklogBytes - polledBacklogBytes;
        backlogGrowth = backlogGrowth.addBytes(growthBytes, environment.clock().getMonotonicNanos());
        polledBacklogBytes = currentBacklogBytes;
        logRefusal();
        if (hasUploadPriority() || computeExcessBytes() > 0) {
            pressureListeners.forEach(Runnable::run);
        }
        loop.schedule(POLL_INTERVAL, this::pollFileSystem);
    }

    private void logRefusal() {
        if (pressure >= 1 && !refusalLogged) {
            refusalLogged = true;
            LOG.warn(
                    "Writes are refused until space is freed: volumeFull={}, backlogBytes={}, localBytes={}, capacityBytes={}",
                    volumeFull,
                    backlogBytes.get(),
                    storage.getLogBytes(),
                    capacityBytes);
        } else if (pressure < THROTTLE_PRESSURE && refusalLogged) {
            refusalLogged = false;
            LOG.info(
                    "Writes are no longer throttled: backlogBytes={}, capacityBytes={}",
                    backlogBytes.get(),
                    capacityBytes);
        }
    }
}
