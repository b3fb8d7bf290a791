package io.tierlog.simulation.check;

import io.tierlog.metadata.AuditEvent;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.access.AuditAction;
import io.tierlog.metadata.placement.MoveReason;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks that the replica moves which the controller has started by itself, as the audit log lists them, had a cause. */
public final class MoveCheck {
    private static final Logger LOG = LoggerFactory.getLogger(MoveCheck.class);
    private static final Pattern NUMBER = Pattern.compile("\\d+");

    private final SimulatedCluster cluster;

    /** The cluster time of the last image before each fenced broker's fencing. */
    private final Map<Integer, Long> fencingTimesMs = new HashMap<>();

    private MetadataImage previousImage = MetadataImage.EMPTY;
    private int moveCount;

    public MoveCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    public int getMoveCount() {
        return moveCount;
    }

    /** Checks the step from the image of the previous call to {@code image}. */
    public void checkImage(MetadataImage image) {
        if (image.generation() != previousImage.generation()) {
            fencingTimesMs.clear();
            previousImage = image;
        }
        for (AuditEvent event : image.auditLog().events()) {
            if (event.sequence() >= previousImage.auditLog().nextSequence()) {
                checkAction(image, event.action());
            }
        }
        for (BrokerRegistration broker : image.brokers().values()) {
            if (broker.status() == BrokerRegistration.Status.FENCED) {
                fencingTimesMs.putIfAbsent(broker.brokerId(), previousImage.clusterTimeMs());
            } else {
                fencingTimesMs.remove(broker.brokerId());
            }
        }
        previousImage = image;
    }

    private void checkAction(MetadataImage image, AuditAction action) {
        boolean isReplacement = action.operation().equals(MoveReason.REPLACEMENT.getAuditOperation());
        if (!isReplacement && !action.operation().equals(MoveReason.BALANCE.getAuditOperation())) {
            return;
        }
        LOG.info("Automatic move: {}", action.formatText());
        moveCount++;
        List<Integer> oldIds = parseReplicas(action.oldValue());
        List<Integer> newIds = parseReplicas(action.newValue());
        Duration delay = cluster.getControllers().getMoveConfig().replaceDelay();
        boolean hasCause = isReplacement
                ? oldIds.stream()
                        .allMatch(brokerId -> newIds.contains(brokerId)
                                || (delay != null
                                        && image.clusterTimeMs() - fencingTimesMs.getOrDefault(brokerId, Long.MAX_VALUE)
                                                >= delay.toMillis()))
                : oldIds.stream().allMatch(brokerId -> isActive(image, brokerId));
        if (!hasCause
                || oldIds.size() != newIds.size()
                || !newIds.stream().allMatch(brokerId -> oldIds.contains(brokerId) || isActive(image, brokerId))) {
            throw new AssertionError("Automatic move: '%s' at clusterTimeMs=%d with fencingTimesMs=%s"
                    .formatted(action.formatText(), image.clusterTimeMs(), fencingTimesMs));
        }
    }

    /** The entry of a move can change a broker's status before and after it. */
    private boolean isActive(MetadataImage image, int brokerId) {
        return image.isBrokerActive(brokerId) || previousImage.isBrokerActive(brokerId);
    }

    private static List<Integer> parseReplicas(String value) {
        return NUMBER.matcher(value.substring(value.indexOf('[')))
                .results()
                .map(match -> Integer.parseInt(match.group()))
                .toList();
    }
}
