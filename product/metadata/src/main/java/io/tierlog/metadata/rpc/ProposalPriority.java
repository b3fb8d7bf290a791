package io.tierlog.metadata.rpc;

/** The order in which the active controller decides waiting proposals. */
public enum ProposalPriority {
    /** Changes of brokers, leaders and ISRs. */
    FAILOVER,
    ADMINISTRATION,
    /** Uploads, retention and deletion. */
    TIERING
}
