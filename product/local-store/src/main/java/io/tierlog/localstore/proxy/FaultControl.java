package io.tierlog.localstore.proxy;

import java.io.IOException;
import java.util.List;

/** The run-time control of a fault proxy, in this process or in another. */
public interface FaultControl {
    /** Replaces all rules; an empty list ends all faults. */
    void setRules(List<FaultRule> rules) throws IOException;

    default void setRules(FaultRule... rules) throws IOException {
        setRules(List.of(rules));
    }

    /** Forwards the requests kept by {@link Fault#HOLD}, in arrival order, and returns their HTTP status codes. */
    List<Integer> deliverHeldRequests() throws IOException;

    ProxyStatistics getStatistics() throws IOException;
}
