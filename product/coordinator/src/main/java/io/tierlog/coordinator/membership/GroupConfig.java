package io.tierlog.coordinator.membership;

import io.tierlog.common.RequestException;
import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;

/**
 * The timeouts and limits of groups.
 *
 * @param initialRebalanceDelay how long the first rebalance of a classic group waits for a further member
 * @param heartbeatInterval for KIP-848 members; classic members choose their own
 * @param sessionTimeout for KIP-848 members; classic members choose one within the minimum and the maximum
 * @param assignmentInterval the minimum time between two runs of a group's assignor
 * @param offsetRetention how long a group with offsets outlives its last member and its last commit
 * @param emptyGroupRetention the same for a group without offsets
 * @param maxMemberBytes limits each of a member's subscription and assignment
 * @param maxStateBytes limits the estimated heap of the groups of one partition of the offsets topic
 */
public record GroupConfig(
        Duration initialRebalanceDelay,
        Duration heartbeatInterval,
        Duration sessionTimeout,
        Duration minSessionTimeout,
        Duration maxSessionTimeout,
        Duration assignmentInterval,
        Duration offsetRetention,
        Duration emptyGroupRetention,
        int maxMemberCount,
        int maxMemberBytes,
        int maxOffsetMetadataLength,
        long maxStateBytes) {

    /** Limits group ids, member ids, instance ids, rack ids and protocol types. */
    public static final int MAX_ID_LENGTH = 1024;

    public static GroupConfig createDefault(Duration offsetRetention) {
        return new GroupConfig(
                Duration.ofMillis(500),
                Duration.ofSeconds(1),
                Duration.ofSeconds(45),
                Duration.ofSeconds(1),
                Duration.ofMinutes(30),
                Duration.ofMillis(100),
                offsetRetention,
                Duration.ofMinutes(10),
                5_000,
                1 << 20,
                4096,
                96L << 20);
    }

    /** Throws unless a group of {@code memberCount} members can take another one. */
    public void checkMemberCount(String groupId, int memberCount) {
        if (memberCount >= maxMemberCount) {
            throw new RequestException(
                    Errors.GROUP_MAX_SIZE_REACHED,
                    "groupId=%s has reached maxMemberCount=%d".formatted(groupId, maxMemberCount));
        }
    }

    /** Throws if a member's subscription or assignment, which {@code description} names, is too large. */
    public void checkMemberBytes(String description, long sizeBytes) {
        if (sizeBytes > maxMemberBytes) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "The %s has sizeBytes=%d, above maxMemberBytes=%d"
                            .formatted(description, sizeBytes, maxMemberBytes));
        }
    }
}
