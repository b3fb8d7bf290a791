package io.tierlog.controller;

import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Worker;
import io.tierlog.controller.bucket.BucketMetrics;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectstore.ObjectStore;
import java.util.function.Supplier;

/**
 * The parts of a controller that outlive its leaderships. All of them belong to the controller's loop.
 *
 * @param worker encodes snapshots
 */
record ControllerContext(
        NodeEnvironment environment,
        ControllerConfig config,
        ConsensusLog log,
        ObjectStore store,
        Worker worker,
        RunningClock runningClock,
        ClusterClock clusterClock,
        DeltaHistory history,
        BucketMetrics bucketMetrics,
        Supplier<ControllerState> stateSupplier) {
    ControllerState getState() {
        return stateSupplier.get();
    }

    MetadataImage getImage() {
        return getState().image();
    }
}
