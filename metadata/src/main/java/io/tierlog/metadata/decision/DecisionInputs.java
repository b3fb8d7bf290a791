package io.tierlog.metadata.decision;

import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * What decisions need besides the image.
 *
 * @param hasRecentHeartbeat tests a broker id; a voluntary change of leadership goes only to such a broker
 */
public record DecisionInputs(RandomGenerator random, IntPredicate hasRecentHeartbeat, LogReports logReports) {}
