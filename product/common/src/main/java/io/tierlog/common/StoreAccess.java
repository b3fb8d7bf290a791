package io.tierlog.common;

/** What a node's {@link StoreProbe} shows. */
public enum StoreAccess {
    /** The node does not probe, or its recent probes have different outcomes. */
    UNKNOWN,
    AVAILABLE,
    FAILING
}
