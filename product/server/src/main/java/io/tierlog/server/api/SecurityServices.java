package io.tierlog.server.api;

import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.runtime.security.NodeSecurity;
import io.tierlog.server.network.ListenerSecurity;
import io.tierlog.server.session.ClientQuotas;
import java.util.concurrent.atomic.LongAdder;

/**
 * What the shards of one broker share to authenticate and limit clients. Thread-safe.
 *
 * @param passwordWorker checks PLAIN passwords, which takes too long for a shard
 */
public record SecurityServices(
        ListenerSecurity listener, ClientQuotas quotas, Worker passwordWorker, LongAdder failedLogins) {
    /** Creates the services; called during start-up. */
    public static SecurityServices create(NodeEnvironment environment, NodeSecurity security) {
        return new SecurityServices(
                ListenerSecurity.createDefault(
                        security.tls(), AccessPolicy.createForNode(security.config(), security.secret())),
                new ClientQuotas(environment.clock(), environment.metrics()),
                environment.threads().createWorker("password", 2, Threads.Priority.LIVE),
                environment.metrics().createCounter("client_authentication_failures_total", "SASL logins that failed"));
    }
}
