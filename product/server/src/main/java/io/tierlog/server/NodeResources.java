package io.tierlog.server;

import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parts of a running node, which are closed in the reverse order of their addition. Thread-safe. */
final class NodeResources implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeResources.class);

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    synchronized void addResource(AutoCloseable resource) {
        resources.push(resource);
    }

    @Override
    public synchronized void close() {
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (Exception e) {
                LOG.warn("A step of the graceful stop failed", e);
            }
        }
    }
}
