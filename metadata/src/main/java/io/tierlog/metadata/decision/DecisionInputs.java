package io.tierlog.metadata.decision;

import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * What decisions need besides the image.
 *
 * @param hasRecentHeartbeat tests a broker id; false for a broker that is disconnected, or that this controller leader
 *     has not heard from. It affects availability, never whether a leader holds the committed records
 */
public record DecisionInputs(RandomGenerator random, IntPredicate hasRecentHeartbeat, LogReports logReports) {}
