package io.tierlog.common;

import java.util.Locale;

/**
 * The stages of a Produce, each a label of the histogram {@value #METRIC_NAME}. Replication runs concurrently with the
 * wait for a PUT and the PUT, so the durations do not add up to that of the request.
 */
public enum ProduceStage {
    /** From the arrival of a batch until the leader has appended it. */
    APPEND,
    /** From the append until the in-sync replicas have synced the batch. */
    REPLICATION,
    /** From the eligibility of a tail object's first batch until its PUT starts; later batches of the object wait less. */
    PUT_WAIT,
    /** From the start of the PUT until the object counts as stored. */
    PUT,
    /** From the completion of the request until its response is sent. */
    PACING;

    public static final String METRIC_NAME = "produce_stage_seconds";

    /** Returns this stage's histogram in {@code metrics}, which all callers share. Keep it in a field. */
    public Histogram createHistogram(Metrics metrics) {
        return metrics.createHistogram(METRIC_NAME, formatLabel(), "Duration of each stage of a Produce request");
    }

    /** Returns the name of this stage's histogram with its label. */
    public String formatSeriesName() {
        return METRIC_NAME + "{" + formatLabel() + "}";
    }

    private String formatLabel() {
        return Metrics.formatLabel("stage", name().toLowerCase(Locale.ROOT));
    }
}
