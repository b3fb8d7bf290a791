package io.tierlog.coordinator.membership;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.metadata.MetadataImage;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the groups of one loaded partition share: time, metadata, the log and the memory limit. Owned by the shard. */
public final class GroupContext {
    private static final Logger LOG = LoggerFactory.getLogger(GroupContext.class);
    private static final int MAX_MEMBER_ID_PREFIX_LENGTH = 255;
    private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final GroupConfig config;
    private final Supplier<MetadataImage> imageSupplier;
    private final Consumer<GroupRecord> recordWriter;
    private final Set<Deadline> activeDeadlines = new LinkedHashSet<>();
    private long stateBytes;
    private long nextWarningNanos;

    public GroupContext(
            NodeEnvironment environment,
            EventLoop loop,
            GroupConfig config,
            Supplier<MetadataImage> imageSupplier,
            Consumer<GroupRecord> recordWriter) {
        this.environment = environment;
        this.loop = loop;
        this.config = config;
        this.imageSupplier = imageSupplier;
        this.recordWriter = recordWriter;
        this.nextWarningNanos = environment.clock().getMonotonicNanos();
    }

    public GroupConfig getConfig() {
        return config;
    }

    public MetadataImage getImage() {
        return imageSupplier.get();
    }

    public long getMonotonicNanos() {
        return environment.clock().getMonotonicNanos();
    }

    /** Queues {@code record}. No response leaves before it is committed. */
    public void writeRecord(GroupRecord record) {
        recordWriter.accept(record);
    }

    public String generateMemberId(String prefix) {
        return prefix.substring(0, Math.min(prefix.length(), MAX_MEMBER_ID_PREFIX_LENGTH)) + "-"
                + environment.generateId();
    }

    /** Returns an inactive deadline that runs {@code action} when it expires. */
    public Deadline createDeadline(Runnable action) {
        return new Deadline(loop, environment.clock(), activeDeadlines, action);
    }

    public void cancelDeadlines() {
        List.copyOf(activeDeadlines).forEach(Deadline::cancel);
    }

    public void addStateBytes(long deltaBytes) {
        stateBytes += deltaBytes;
    }

    /** Throws {@code error} if the state would grow beyond its limit by {@code deltaBytes}. */
    public void checkCapacity(String groupId, long deltaBytes, Errors error) {
        if (deltaBytes > 0 && stateBytes + deltaBytes > config.maxStateBytes()) {
            String message =
                    "The coordinator of groupId=%s is full: stateBytes=%d, maxStateBytes=%d; delete unused groups"
                            .formatted(groupId, stateBytes, config.maxStateBytes());
            // Most responses have no field for the message.
            if (getMonotonicNanos() - nextWarningNanos >= 0) {
                nextWarningNanos = getMonotonicNanos() + WARNING_INTERVAL.toNanos();
                LOG.warn(message);
            }
            throw new RequestException(error, message);
        }
    }

    /** Throws unless a group of {@code memberCount} members can take another one. */
    public void checkMemberCount(String groupId, int memberCount) {
        if (memberCount >= config.maxMemberCount()) {
            throw new RequestException(
                    Errors.GROUP_MAX_SIZE_REACHED,
                    "groupId=%s has reached maxMemberCount=%d".formatted(groupId, config.maxMemberCount()));
        }
    }

    /** Throws if a member's subscription or assignment, which {@code description} names, is too large. */
    public void checkMemberBytes(String description, long sizeBytes) {
        if (sizeBytes > config.maxMemberBytes()) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "The %s has sizeBytes=%d, above maxMemberBytes=%d"
                            .formatted(description, sizeBytes, config.maxMemberBytes()));
        }
    }

    public static void checkIdLength(String fieldName, @Nullable String value) {
        if (value != null && value.length() > GroupConfig.MAX_ID_LENGTH) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "%s has length=%d, above the limit of %d"
                            .formatted(fieldName, value.length(), GroupConfig.MAX_ID_LENGTH));
        }
    }
}
