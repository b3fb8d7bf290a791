package io.tierlog.server.group;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.OffsetsTopic;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.server.api.Failures;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.cluster.FindCoordinatorHandler;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the coordinator of a group, and creates the offsets topic on first use. Owned by the shard. */
public final class CoordinatorLocator implements FindCoordinatorHandler.GroupLocator {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorLocator.class);

    private final ShardMetadata metadata;
    private CompletableFuture<Boolean> creation = CompletableFuture.completedFuture(false);
    private boolean refusalLogged;

    public CoordinatorLocator(ShardMetadata metadata) {
        this.metadata = metadata;
    }

    @Override
    public CompletableFuture<BrokerRegistration> findCoordinator(String groupId) {
        MetadataImage image = metadata.getImage();
        if (image.getTopic(Topic.OFFSETS_TOPIC_NAME) != null) {
            return CompletableFuture.completedFuture(OffsetsTopic.findCoordinator(image, groupId));
        }
        if (creation.isDone()) {
            creation = metadata.callController(OffsetsTopic.createRequest(image))
                    .handle((_, failure) -> {
                        if (failure != null) {
                            reportFailure(Failures.convertToRefusal(failure));
                        }
                        return failure == null;
                    });
        }
        return creation.thenApply(_ -> OffsetsTopic.findCoordinator(metadata.getImage(), groupId));
    }

    private void reportFailure(RequestException refusal) {
        if (refusal.getError() != Errors.TOPIC_ALREADY_EXISTS && !refusalLogged) {
            refusalLogged = true;
            LOG.warn(
                    "Consumer groups are unavailable until topic {} is created: {}",
                    Topic.OFFSETS_TOPIC_NAME,
                    refusal.getMessage());
        }
    }
}
