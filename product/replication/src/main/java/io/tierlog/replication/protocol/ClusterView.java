package io.tierlog.replication.protocol;

import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** This broker's identity and the image that one shard has applied. Owned by the shard's event loop. */
public final class ClusterView {
    private final int brokerId;
    private final StoredAssignments storedAssignments = new StoredAssignments();
    private @Nullable MetadataImage image;
    private long brokerEpoch;

    public ClusterView(int brokerId) {
        this.brokerId = brokerId;
    }

    public void updateImage(MetadataImage newImage, long ownBrokerEpoch) {
        image = newImage;
        brokerEpoch = ownBrokerEpoch;
    }

    public int getBrokerId() {
        return brokerId;
    }

    public long getBrokerEpoch() {
        return brokerEpoch;
    }

    /** Returns false until the broker has registered. */
    public boolean hasImage() {
        return image != null;
    }

    public MetadataImage getImage() {
        return Objects.requireNonNull(image);
    }

    public StoredAssignments getStoredAssignments() {
        return storedAssignments;
    }

    public UUID getClusterId() {
        return Objects.requireNonNull(image).clusterId();
    }

    public @Nullable BrokerRegistration findBroker(int id) {
        return Objects.requireNonNull(image).getBroker(id);
    }
}
