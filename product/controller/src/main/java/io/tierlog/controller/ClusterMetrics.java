package io.tierlog.controller;

import io.tierlog.common.Metrics;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PartitionHealth;
import java.util.Locale;
import java.util.function.Supplier;

/** The cluster-wide gauges. Only the active controller counts, so that outdated metadata raises no alert. */
final class ClusterMetrics {
    private ClusterMetrics() {}

    static void registerMetrics(Metrics metrics, Controller controller) {
        Supplier<MetadataImage> activeImage = () -> controller.isActive() ? controller.getImage() : MetadataImage.EMPTY;
        for (PartitionHealth health : PartitionHealth.values()) {
            metrics.registerGauge(
                    "cluster_partitions{health=\"" + health.name().toLowerCase(Locale.ROOT) + "\"}",
                    "Partitions by health; 0 on a standby controller",
                    () -> (double) activeImage.get().topics().values().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .filter(partition -> PartitionHealth.classifyState(partition.state()) == health)
                            .count());
        }
        metrics.registerGauge(
                "cluster_demoted_brokers",
                "Brokers that are demoted because they are slower than their peers; 0 on a standby controller",
                () -> (double) activeImage.get().brokers().values().stream()
                        .filter(BrokerRegistration::isDemoted)
                        .count());
        for (BrokerRegistration.Status status : BrokerRegistration.Status.values()) {
            metrics.registerGauge(
                    "cluster_brokers{status=\"" + status.name().toLowerCase(Locale.ROOT) + "\"}",
                    "Registered brokers by status; 0 on a standby controller",
                    () -> (double) activeImage.get().brokers().values().stream()
                            .filter(broker -> broker.status() == status)
                            .count());
        }
    }
}
