package io.tierlog.controller;

import io.tierlog.metadata.wire.ControllerMessage;
import io.tierlog.metadata.wire.ReaderRegistration;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sessions of the readers, and the list of the running ones. Serves one leadership, and is owned by the controller's loop. */
final class ReaderRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(ReaderRegistry.class);

    /** The silence after which the other readers take over a reader's partitions. */
    private static final long READER_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

    /** Readers keep the previous controller's list for this long, so that a failover moves no partition. */
    private static final long INITIAL_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private record ListedReader(BrokerSession session, ReaderRegistration registration) {}

    private final RunningClock runningClock;
    private final Set<BrokerSession> sessions = new LinkedHashSet<>();
    private final SortedMap<Integer, ListedReader> listedReaders = new TreeMap<>();
    private final Set<BrokerSession> informedSessions = new LinkedHashSet<>();
    private List<ReaderRegistration> publishedReaders = List.of();
    private long startRunningNanos;

    ReaderRegistry(RunningClock runningClock) {
        this.runningClock = runningClock;
    }

    /** Called when the leadership is announced. */
    void startInitialDelay() {
        startRunningNanos = runningClock.getRunningNanos();
    }

    void addSession(BrokerSession session) {
        sessions.add(session);
    }

    Collection<BrokerSession> getSessions() {
        return sessions;
    }

    /** Lists {@code reader}, unless a running reader at another address has its id. */
    void recordHeartbeat(BrokerSession session, ReaderRegistration reader) {
        if (!sessions.contains(session)) {
            session.close(false);
            return;
        }
        ListedReader previous = listedReaders.get(reader.readerId());
        if (previous == null) {
            LOG.info("Reader {} registered at {}", reader.readerId(), reader.clientAddress());
        } else if (!previous.session().equals(session)) {
            if (!previous.registration().clientAddress().equals(reader.clientAddress())) {
                session.sendMessage(new ControllerMessage.RegistrationRefused(
                        "the reader at %s has node.id=%d; give each reader its own"
                                .formatted(previous.registration().clientAddress(), reader.readerId())));
                return;
            }
            previous.session().close(false);
        }
        listedReaders.put(reader.readerId(), new ListedReader(session, reader));
    }

    /** Removes the readers that have failed, and sends the list to each session that lacks it. */
    void publishReaders(Collection<BrokerSession> brokerSessions) {
        long nowNanos = runningClock.getRunningNanos();
        for (ListedReader reader : List.copyOf(listedReaders.values())) {
            if (reader.session().isClosed()
                    || nowNanos - reader.session().getLastMessageRunningNanos() > READER_TIMEOUT_NANOS) {
                LOG.info(
                        "Reader {} has stopped or is silent",
                        reader.registration().readerId());
                reader.session().close(false);
                listedReaders.remove(reader.registration().readerId());
            }
        }
        sessions.removeIf(BrokerSession::isClosed);
        informedSessions.removeIf(BrokerSession::isClosed);
        List<ReaderRegistration> readers =
                listedReaders.values().stream().map(ListedReader::registration).toList();
        if (nowNanos - startRunningNanos < INITIAL_DELAY_NANOS || (readers.isEmpty() && publishedReaders.isEmpty())) {
            return;
        }
        if (!readers.equals(publishedReaders)) {
            publishedReaders = readers;
            informedSessions.clear();
        }
        for (BrokerSession session :
                Stream.concat(sessions.stream(), brokerSessions.stream()).toList()) {
            if (session.isSubscribed() && informedSessions.add(session)) {
                session.sendMessage(new ControllerMessage.ReaderList(readers));
            }
        }
    }
}
