package io.tierlog.server.network;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * One producer's connection to one broker, in virtual time. As in the Java client, a request is sent when the window has a
 * free slot and some batch is full or has lingered, and it takes the first batch of every partition.
 */
final class ProducerModel {
    /**
     * The settings of a producer.
     *
     * @param batchBytes the limit of a batch with several records
     * @param combinesPartitions false for librdkafka, which sends a request for each partition
     */
    record Client(int windowSize, int batchBytes, int lingerMs, boolean combinesPartitions) {
        static final Client JAVA = new Client(5, 16_384, 5, true);
        static final Client DEVICE = new Client(5, 0, 0, true);
        static final Client BATCHING_DEVICE = new Client(5, 1 << 20, 0, true);
        static final Client LIBRDKAFKA = new Client(1_000_000, 1_000_000, 5, false);
        static final Client IDEMPOTENT_LIBRDKAFKA = new Client(5, 1_000_000, 5, false);
    }

    /** Latencies of records, in buckets of 1 ms. */
    static final class Latencies {
        private final long[] counts = new long[2_000];

        void addLatency(long nanos) {
            counts[(int) Math.min(nanos / 1_000_000, counts.length - 1)]++;
        }

        long getCount() {
            return Arrays.stream(counts).sum();
        }

        /** Returns the upper bound of the bucket of {@code quantile}. */
        int getQuantileMs(double quantile) {
            long remainingCount = (long) (getCount() * quantile);
            int index = 0;
            while (index < counts.length - 1 && (remainingCount -= counts[index]) >= 0) {
                index++;
            }
            return index + 1;
        }
    }

    /** The results of any number of connections. */
    static final class Results {
        final Latencies consumer = new Latencies();
        final Latencies acknowledgement = new Latencies();
        long delayCount;
        long lastAcknowledgementNanos;
    }

    private record Event(long timeNanos, long sequence, Runnable action) {}

    private static final class Batch {
        final List<Long> creationNanos = new ArrayList<>();
        int sizeBytes = BATCH_HEADER_BYTES;
    }

    private static final class Request implements PacedRequest {
        final List<Long> creationNanos = new ArrayList<>();
        long startNanos;
        long completionNanos = -1;

        @Override
        public boolean isComplete() {
            return completionNanos >= 0;
        }

        @Override
        public boolean allowsPacing() {
            return true;
        }

        @Override
        public long getStartNanos() {
            return startNanos;
        }
    }

    private static final int BATCH_HEADER_BYTES = 61;
    private static final long STEP_NANOS = 5_000_000_000L;

    /** A message's time in the network and until its receiver's thread runs: the median and the p99. */
    private static final double TRANSIT_MEDIAN_MS = 0.7;

    private static final double TRANSIT_P99_MS = 5;

    private final Client client;
    private final StoreModel store;
    private final ResponsePacer pacer;
    private final Results results;
    private final Random arrivalRandom;
    private final Random brokerRandom;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
    private final List<ArrayDeque<Batch>> partitions = new ArrayList<>();
    private final ArrayDeque<Request> brokerRequests = new ArrayDeque<>();
    private Runnable acknowledgementListener = () -> {};
    private double stepFactor = 1;
    private long measurementStartNanos;
    private long nowNanos;
    private long eventCount;
    private long lingerTimerNanos;
    private long pacingTimerNanos;
    private long requestArrivalNanos;
    private long responseArrivalNanos;
    private int inFlightCount;
    private int nextPartitionIndex;

    /** With a null {@code pacer}, each response is sent when its request completes. */
    ProducerModel(Client client, StoreModel store, ResponsePacer pacer, Results results, long seed) {
        this.client = client;
        this.store = store;
        this.pacer = pacer;
        this.results = results;
        this.arrivalRandom = new Random(seed);
        this.brokerRandom = new Random(~seed);
    }

    /** Produces to each partition with Poisson arrivals for {@code durationNanos}, and runs for at most twice that time. */
    void runOpenLoop(double[] recordsPerSecond, long durationNanos) {
        for (double rate : recordsPerSecond) {
            scheduleArrival(addPartition(), rate, durationNanos);
        }
        runEvents(2 * durationNanos);
    }

    /** Multiplies the rates of {@link #runOpenLoop} by {@code factor} in every second period of {@link #STEP_NANOS}. */
    void setStepFactor(double factor) {
        stepFactor = factor;
    }

    /** Adds {@code recordCount} records to each partition at {@code timeNanos}, and counts no consumer latency before {@code measuredNanos}. */
    void addBacklog(long timeNanos, int recordCount, long measuredNanos) {
        measurementStartNanos = measuredNanos;
        schedule(
                timeNanos,
                () -> partitions.forEach(
                        partition -> IntStream.range(0, recordCount).forEach(_ -> appendRecord(partition))));
    }

    /** Runs threads that each send a record, wait for its acknowledgement and then work for about {@code workMs}. */
    void runClosedLoop(int threadCount, int workMs, long durationNanos) {
        ArrayDeque<Batch> partition = addPartition();
        acknowledgementListener = () -> schedule(
                nowNanos + (long) (arrivalRandom.nextExponential() * workMs * 1e6), () -> appendRecord(partition));
        for (int thread = 0; thread < threadCount; thread++) {
            acknowledgementListener.run();
        }
        runEvents(durationNanos);
    }

    private ArrayDeque<Batch> addPartition() {
        partitions.add(new ArrayDeque<>());
        return partitions.getLast();
    }

    private void runEvents(long endNanos) {
        while (!events.isEmpty() && events.peek().timeNanos() < endNanos) {
            Event event = events.poll();
            nowNanos = event.timeNanos();
            event.action().run();
        }
    }

    private void schedule(long timeNanos, Runnable action) {
        events.add(new Event(timeNanos, eventCount++, action));
    }

    private void scheduleArrival(ArrayDeque<Batch> partition, double rate, long endNanos) {
        double currentRate = nowNanos / STEP_NANOS % 2 == 0 ? rate : rate * stepFactor;
        double arrivalNanos = nowNanos + arrivalRandom.nextExponential() * 1e9 / currentRate;
        if (arrivalNanos < endNanos) {
            schedule((long) arrivalNanos, () -> {
                appendRecord(partition);
                scheduleArrival(partition, rate, endNanos);
            });
        }
    }

    private void appendRecord(ArrayDeque<Batch> partition) {
        int sizeBytes = arrivalRandom.nextInt(820, 1_220);
        boolean startsBatch = partition.isEmpty() || partition.getLast().sizeBytes + sizeBytes > client.batchBytes();
        if (startsBatch) {
            partition.addLast(new Batch());
        }
        partition.getLast().sizeBytes += sizeBytes;
        partition.getLast().creationNanos.add(nowNanos);
        if (startsBatch) {
            sendRequests();
        }
    }

    private long getReadyNanos(ArrayDeque<Batch> partition) {
        return switch (partition.size()) {
            case 0 -> Long.MAX_VALUE;
            case 1 -> partition.getFirst().creationNanos.getFirst() + client.lingerMs() * 1_000_000L;
            default -> nowNanos;
        };
    }

    private void sendRequests() {
        while (inFlightCount < client.windowSize()) {
            long readyNanos = Long.MAX_VALUE;
            for (ArrayDeque<Batch> partition : partitions) {
                readyNanos = Math.min(readyNanos, getReadyNanos(partition));
            }
            if (readyNanos > nowNanos) {
                if (readyNanos != Long.MAX_VALUE && readyNanos != lingerTimerNanos) {
                    lingerTimerNanos = readyNanos;
                    schedule(readyNanos, this::sendRequests);
                }
                return;
            }
            sendRequest();
        }
    }

    private void sendRequest() {
        Request request = new Request();
        Batch largest = null;
        for (int step = 0; step < partitions.size() && (largest == null || client.combinesPartitions()); step++) {
            ArrayDeque<Batch> partition = partitions.get(nextPartitionIndex++ % partitions.size());
            if (client.combinesPartitions() ? !partition.isEmpty() : getReadyNanos(partition) <= nowNanos) {
                Batch batch = partition.removeFirst();
                request.creationNanos.addAll(batch.creationNanos);
                if (largest == null || batch.sizeBytes > largest.sizeBytes) {
                    largest = batch;
                }
            }
        }
        inFlightCount++;
        BatchSummary summary =
                new BatchSummary(request.creationNanos.size(), largest.sizeBytes, largest.creationNanos.size());
        requestArrivalNanos = Math.max(requestArrivalNanos, drawArrivalNanos());
        schedule(requestArrivalNanos, () -> startRequest(request, summary));
    }

    private long drawArrivalNanos() {
        return nowNanos + StoreModel.drawNanos(TRANSIT_MEDIAN_MS, TRANSIT_P99_MS, brokerRandom);
    }

    private void startRequest(Request request, BatchSummary summary) {
        request.startNanos = nowNanos;
        brokerRequests.addLast(request);
        if (pacer != null) {
            pacer.recordRequest(summary, brokerRequests.size(), nowNanos);
        }
        long commitNanos = nowNanos + StoreModel.drawNanos(2.5, 7, brokerRandom);
        long deliveryNanos = commitNanos + StoreModel.drawNanos(2.5, 6, brokerRandom);
        request.creationNanos.stream()
                .filter(creationNanos -> creationNanos >= measurementStartNanos)
                .forEach(creationNanos -> results.consumer.addLatency(deliveryNanos - creationNanos));
        schedule(store.getConfirmationNanos(commitNanos), () -> {
            request.completionNanos = nowNanos;
            if (pacer != null) {
                pacer.recordCompletion(nowNanos - request.startNanos);
            }
            schedule(nowNanos, this::sendResponses);
        });
        sendResponses();
    }

    private void sendResponses() {
        while (!brokerRequests.isEmpty() && brokerRequests.getFirst().isComplete()) {
            long delayNanos = pacer == null ? 0 : pacer.admitResponse(brokerRequests, nowNanos);
            if (delayNanos > 0) {
                if (pacingTimerNanos != nowNanos + delayNanos) {
                    pacingTimerNanos = nowNanos + delayNanos;
                    schedule(pacingTimerNanos, this::sendResponses);
                }
                results.delayCount++;
                return;
            }
            Request request = brokerRequests.removeFirst();
            responseArrivalNanos = Math.max(responseArrivalNanos, drawArrivalNanos());
            schedule(responseArrivalNanos, () -> receiveResponse(request));
        }
    }

    private void receiveResponse(Request request) {
        inFlightCount--;
        results.lastAcknowledgementNanos = nowNanos;
        for (long creationNanos : request.creationNanos) {
            results.acknowledgement.addLatency(nowNanos - creationNanos);
            acknowledgementListener.run();
        }
        sendRequests();
    }
}
