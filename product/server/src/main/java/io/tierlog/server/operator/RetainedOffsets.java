package io.tierlog.server.operator;

import java.util.Map;

/** The answer to {@link OperatorRequest.FindRetainedOffsets}: the latest offset for a partition without a matching record. */
public record RetainedOffsets(Map<Integer, Long> offsetsByIndex) {}
