package io.tierlog.metadata.wire;

import io.tierlog.metadata.DemotionCause;

/**
 * What a broker's probes measured in the last second. They do not queue behind its shards, so they describe the machine.
 *
 * @param syncMs the median duration of a synced write of one block
 * @param roundTripMs the median, over the other brokers, of the shortest recent round trip
 * @param pausedMs the sum of the pauses of the process
 * @param sentMegabytesPerSecond its recent responses to clients, a load that the controller cannot derive from the offsets
 */
public record BrokerDelays(int syncMs, int roundTripMs, int pausedMs, int sentMegabytesPerSecond) {
    /** The report of an idle broker, which does not probe. */
    public static final BrokerDelays NONE = new BrokerDelays(0, 0, 0, 0);

    public int getDelayMs(DemotionCause cause) {
        return switch (cause) {
            case SLOW_DISK -> syncMs;
            case SLOW_NETWORK -> roundTripMs;
            case PAUSES -> pausedMs;
        };
    }
}
