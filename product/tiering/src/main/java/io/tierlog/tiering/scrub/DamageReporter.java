package io.tierlog.tiering.scrub;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.tiering.health.StoreHealth;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Records the damage that a node without replicas has found. It reports one offset of each object, which makes the replicas keep
 * their copies, and the leader check the whole object. Owned by one event loop.
 */
public final class DamageReporter {
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

    private final EventLoop loop;
    private final StoreHealth health;
    private final ControllerClient controller;
    private final Supplier<MetadataImage> imageSupplier;
    private final Set<String> reportedKeys = new HashSet<>();

    public DamageReporter(
            EventLoop loop, StoreHealth health, ControllerClient controller, Supplier<MetadataImage> imageSupplier) {
        this.loop = loop;
        this.health = health;
        this.controller = controller;
        this.imageSupplier = imageSupplier;
    }

    /** Reports the new damage now, and then periodically. */
    public void reportDamage() {
        loop.schedule(REPORT_INTERVAL, this::reportDamage);
        List<String> damagedKeys = health.getDamagedObjects();
        reportedKeys.retainAll(damagedKeys);
        damagedKeys.stream().filter(key -> !reportedKeys.contains(key)).forEach(this::reportKey);
    }

    private void reportKey(String key) {
        ObjectKeys.ParsedKey parsedKey = ObjectKeys.parseKey(key);
        Partition partition = parsedKey == null ? null : imageSupplier.get().getPartition(parsedKey.partitionId());
        if (parsedKey == null || partition == null) {
            return;
        }
        long offset =
                Math.max(parsedKey.upload().startOffset(), partition.remoteLog().getRetainedStartOffset());
        if (offset < partition.remoteLog().endOffset()) {
            reportedKeys.add(key);
            loop.handleCompletion(
                    controller.sendRequest(new ControllerRequest.ReportObjectCheck(
                            parsedKey.partitionId(), new OffsetRange(offset, offset + 1), true)),
                    _ -> {},
                    _ -> reportedKeys.remove(key));
        }
    }
}
