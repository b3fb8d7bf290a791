package io.tierlog.tiering.schedule;

import io.tierlog.tiering.schedule.UploadScheduler.TailLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes that wait for the bucket while the store takes less than is offered. A client within an equal share of the window is
 * admitted at once. The others wait, and get equal byte rates (self-clocked fair queueing). It does no I/O. Thread-safe.
 */
public final class FairAdmission {
    /** Below the default {@code delivery.timeout.ms} of Kafka's clients. */
    private static final long MAX_THROTTLE_NANOS = Duration.ofSeconds(100).toNanos();

    /** Pauses are longer than the time of the excess bytes, so that the queue shrinks. */
    private static final double PAUSE_FACTOR = 1.1;

    /** Behind a longer queue, the later requests of a client would time out in its socket. */
    private static final double MAX_QUEUE_SECONDS = 2;

    /** Long pauses of fewer clients would leave the store idle. */
    private static final int MIN_PAUSED_QUEUE_LENGTH = 6;

    /** The mean number of further requests in flight of a client that has one waiting. */
    private static final int IN_FLIGHT_COUNT = 2;

    /** One request, from its arrival until {@link #finishRequest}. */
    public final class Ticket {
        private final Client client;
        private final int sizeBytes;
        private final long sequence;
        private final CompletableFuture<Boolean> admission = new CompletableFuture<>();
        private double virtualFinishBytes;

        private Ticket(Client client, int sizeBytes, long sequence) {
            this.client = client;
            this.sizeBytes = sizeBytes;
            this.sequence = sequence;
        }

        /** Returns a future that completes, on any thread, when the request may be appended. */
        public CompletableFuture<?> getAdmission() {
            return admission;
        }

        /** Admits the request if it still waits, because its client would otherwise give it up and send it again. */
        public void forceAdmission() {
            synchronized (FairAdmission.this) {
                if (waitingTickets.contains(this)) {
                    admitTicket(this);
                }
            }
            admission.complete(true);
        }

        /** Reports, once, that the admitted request waits no longer. */
        public void finishRequest() {
            List<Ticket> admitted = new ArrayList<>();
            synchronized (FairAdmission.this) {
                client.admittedBytes -= sizeBytes;
                admittedBytes -= sizeBytes;
                pauseClient(client);
                Ticket next = client.waitingTicket;
                if (next == null && client.admittedBytes == 0) {
                    pauses.add(new Pause(client, client.throttleEndNanos));
                    removeIdleClients();
                } else if (next != null && fitsShare(next)) {
                    admitted.add(admitTicket(next));
                }
                while (!waitingTickets.isEmpty() && hasCapacity()) {
                    virtualBytes = Math.max(virtualBytes, waitingTickets.first().virtualFinishBytes);
                    largeRequestBytes = waitingTickets.first().sizeBytes;
                    admitted.add(admitTicket(waitingTickets.first()));
                }
            }
            admitted.forEach(ticket -> ticket.admission.complete(true));
        }

        /** Returns for how long the client should send nothing. It is 0 unless one of its requests has had to wait. */
        public int computeThrottleMs() {
            synchronized (FairAdmission.this) {
                long waitingNanos =
                        client.waitingTicket == null ? 0 : computeShareNanos(client.waitingTicket.sizeBytes);
                return (int) (Math.max(waitingNanos, client.throttleEndNanos - clock.getAsLong()) / 1_000_000);
            }
        }
    }

    private static final class Client {
        final Object key;
        long throttleEndNanos;
        long admittedBytes;
        long excessBytes;

        @Nullable
        Ticket waitingTicket;

        Client(Object key) {
            this.key = key;
        }
    }

    /** A client without requests counts until its throttle time ends. */
    private record Pause(Client client, long endNanos) {}

    private final PriorityQueue<Pause> pauses = new PriorityQueue<>(Comparator.comparingLong(Pause::endNanos));
    private final LongSupplier clock;
    private final Map<Object, Client> clients = new HashMap<>();
    private final TreeSet<Ticket> waitingTickets =
            new TreeSet<>(Comparator.<Ticket>comparingDouble(ticket -> ticket.virtualFinishBytes)
                    .thenComparingLong(ticket -> ticket.sequence));
    private TailLimit limit = new TailLimit(1, 0, 0, 0);
    private long admittedBytes;

    /** A request counts until its last batch is stored, so the window grows by the size of one that was above its share. */
    private int largeRequestBytes;

    private double virtualBytes;
    private long waitingBytes;
    private long resumeNanos;
    private long nextSequence;

    /** {@code clock} returns nanoseconds that are not negative. */
    public FairAdmission(LongSupplier clock) {
        this.clock = clock;
    }

    /** Registers a request under {@code currentLimit}. The client's previous one has been admitted. */
    public synchronized Ticket requestAdmission(Object clientKey, int sizeBytes, TailLimit currentLimit) {
        removeIdleClients();
        limit = currentLimit;
        Ticket ticket = new Ticket(clients.computeIfAbsent(clientKey, Client::new), sizeBytes, nextSequence++);
        if (fitsShare(ticket)) {
            admitTicket(ticket).admission.complete(true);
        } else if (waitingTickets.isEmpty() && hasCapacity()) {
            largeRequestBytes = sizeBytes;
            admitTicket(ticket).admission.complete(true);
        } else {
            ticket.virtualFinishBytes = virtualBytes + sizeBytes;
            ticket.client.waitingTicket = ticket;
            waitingTickets.add(ticket);
            if (waitingTickets.size() >= MIN_PAUSED_QUEUE_LENGTH
                    && waitingBytes + admittedBytes - largeRequestBytes
                            > limit.windowBytes() + MAX_QUEUE_SECONDS * limit.bytesPerSecond()) {
                ticket.client.excessBytes += sizeBytes;
            }
            waitingBytes += sizeBytes;
        }
        return ticket;
    }

    /** Clients that have met a long queue resume one after the other, each when the store has time for as many bytes again. */
    private void pauseClient(Client client) {
        if (client.excessBytes > 0) {
            long nowNanos = clock.getAsLong();
            double nanosPerByte = 1e9 / limit.bytesPerSecond();
            resumeNanos = Math.max(
                            resumeNanos,
                            nowNanos + (long) ((admittedBytes + IN_FLIGHT_COUNT * waitingBytes) * nanosPerByte))
                    + (long) (PAUSE_FACTOR * client.excessBytes * nanosPerByte);
            resumeNanos = Math.min(resumeNanos, nowNanos + computeMaxThrottleNanos());
            client.throttleEndNanos = resumeNanos;
            client.excessBytes = 0;
        }
    }

    /** A client cannot be told that the limit has ended, so its pause is short unless the limit has lasted long. */
    private long computeMaxThrottleNanos() {
        return Math.min(MAX_THROTTLE_NANOS, (clock.getAsLong() - limit.startNanos()) / 4);
    }

    private void removeIdleClients() {
        long nowNanos = clock.getAsLong();
        while (!pauses.isEmpty() && pauses.peek().endNanos() <= nowNanos) {
            Client client = pauses.remove().client();
            if (client.admittedBytes == 0 && client.waitingTicket == null && client.throttleEndNanos <= nowNanos) {
                clients.remove(client.key, client);
            }
        }
    }

    /** Returns how long {@code sizeBytes} take if the waiting clients share the rate. */
    private long computeShareNanos(double sizeBytes) {
        return (long) Math.min(
                (double) computeMaxThrottleNanos(), 1e9 * sizeBytes * waitingTickets.size() / limit.bytesPerSecond());
    }

    private boolean fitsShare(Ticket ticket) {
        return ticket.client.admittedBytes + ticket.sizeBytes <= limit.windowBytes() / clients.size();
    }

    private boolean hasCapacity() {
        return admittedBytes <= limit.windowBytes() + largeRequestBytes;
    }

    private Ticket admitTicket(Ticket ticket) {
        waitingBytes -= waitingTickets.remove(ticket) ? ticket.sizeBytes : 0;
        ticket.client.waitingTicket = null;
        ticket.client.admittedBytes += ticket.sizeBytes;
        admittedBytes += ticket.sizeBytes;
        return ticket;
    }
}
