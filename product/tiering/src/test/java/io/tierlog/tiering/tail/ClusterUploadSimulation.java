package io.tierlog.tiering.tail;

import io.tierlog.objectstore.UploadPacer;
import io.tierlog.tiering.schedule.FairAdmission;
import io.tierlog.tiering.schedule.SegmentPacer;
import io.tierlog.tiering.schedule.UploadScheduler.TailLimit;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Brokers that share one {@link VirtualLink}, each with producers, admission, a tail stream and segment uploads, in virtual time. */
final class ClusterUploadSimulation {
    private static final int PART_BYTES = 8 << 20;
    private static final int MAX_RUNNING_PART_COUNT = 12;
    private static final int RESERVATION_BYTES = 32 << 10;
    private static final int SOCKET_BUFFER_BYTES = 1 << 20;
    private static final int SMALL_RECORD_BYTES = 200;

    /** One connection of a producer with five requests in flight, each of up to four batches of 256 KiB. */
    final class Producer {
        private static final int MAX_IN_FLIGHT_COUNT = 5;
        private static final int BATCHES_PER_REQUEST = 4;
        private static final double LINGER_MS = 10;
        private static final long BUFFER_BYTES = 16 << 20;
        private static final double MAX_ADMISSION_WAIT_MS = 3_750;

        private record Request(int sizeBytes, long createdNanos, long sentNanos) {}

        final LongArrayList latenciesNanos = new LongArrayList();
        double bytesPerSecond;
        int maxRequestBytes = 1 << 20;
        long offeredBytes;
        long acknowledgedBytes;
        long maxRequestNanos;
        int throttleCount;

        private final Broker broker;
        private final boolean isSmall;
        private final ArrayDeque<Request> socket = new ArrayDeque<>();
        private long bufferedBytes;
        private long bufferStartNanos;
        private long throttleEndNanos;
        private int inFlightCount;
        private boolean awaitsAdmission;

        private Producer(Broker broker, double bytesPerSecond, boolean isSmall) {
            this.broker = broker;
            this.bytesPerSecond = bytesPerSecond;
            this.isSmall = isSmall;
            offerRecords();
        }

        private void offerRecords() {
            double intervalMs = isSmall ? 1000 * SMALL_RECORD_BYTES / bytesPerSecond : LINGER_MS;
            link.scheduleTask(intervalMs * broker.tail.random.nextDouble(0.5, 1.5), () -> {
                long sizeBytes = (long) (bytesPerSecond * intervalMs / 1000);
                offeredBytes += sizeBytes;
                bufferStartNanos = bufferedBytes == 0 ? link.nowNanos : bufferStartNanos;
                bufferedBytes = Math.min(BUFFER_BYTES, bufferedBytes + sizeBytes);
                sendRequests();
                offerRecords();
            });
        }

        private void sendRequests() {
            while (bufferedBytes > 0 && inFlightCount < MAX_IN_FLIGHT_COUNT && link.nowNanos >= throttleEndNanos) {
                int sizeBytes = (int) Math.min(bufferedBytes, maxRequestBytes);
                socket.add(new Request(sizeBytes, bufferStartNanos, link.nowNanos));
                bufferedBytes -= sizeBytes;
                inFlightCount++;
            }
            while (!awaitsAdmission && !socket.isEmpty()) {
                startRequest(socket.remove());
            }
        }

        private void startRequest(Request request) {
            TailLimit limit = broker.tail.scheduler.findTailLimit(() -> link.nowNanos);
            if (limit == null) {
                commitRequest(request, () -> finishRequest(request, 0));
                return;
            }
            FairAdmission.Ticket ticket = broker.admission.requestAdmission(this, request.sizeBytes(), limit);
            awaitsAdmission = true;
            link.scheduleTask(MAX_ADMISSION_WAIT_MS, ticket::forceAdmission);
            ticket.getAdmission()
                    .thenRun(() -> link.scheduleTask(0, () -> {
                        awaitsAdmission = false;
                        commitRequest(request, () -> {
                            ticket.finishRequest();
                            finishRequest(request, ticket.computeThrottleMs());
                        });
                        sendRequests();
                    }));
        }

        private void commitRequest(Request request, Runnable onStored) {
            int batchCount = isSmall ? 1 : BATCHES_PER_REQUEST;
            link.scheduleTask(5, () -> {
                for (int index = 1; index <= batchCount; index++) {
                    Runnable onConfirmed = index == batchCount ? () -> link.scheduleTask(1, onStored) : () -> {};
                    broker.tail.commitBatch(request.sizeBytes() / batchCount, isSmall, onConfirmed);
                }
                broker.backlogBytes += request.sizeBytes();
            });
        }

        private void finishRequest(Request request, int throttleMs) {
            inFlightCount--;
            acknowledgedBytes += request.sizeBytes();
            latenciesNanos.add(link.nowNanos - request.createdNanos());
            maxRequestNanos = Math.max(maxRequestNanos, link.nowNanos - request.sentNanos());
            throttleCount += throttleMs > 0 ? 1 : 0;
            throttleEndNanos = Math.max(throttleEndNanos, link.nowNanos + throttleMs * 1_000_000L);
            sendRequests();
        }
    }

    final class Broker {
        final PipelineSimulation tail;
        final Producer smallProducer;
        final List<Producer> producers = new ArrayList<>();
        final FairAdmission admission = new FairAdmission(() -> link.nowNanos);

        /** The committed bytes whose segment upload has not started. */
        long backlogBytes;

        long segmentBytes;
        double diskBytes = Double.POSITIVE_INFINITY;
        int pacedPollCount;

        private final SegmentPacer pacer;
        private int runningPartCount;

        private Broker(long seed) {
            tail = new PipelineSimulation(seed, 50, link);
            tail.indexBytes = 1_500;
            pacer = tail.scheduler.getSegmentPacer();
            smallProducer = new Producer(this, 10 * SMALL_RECORD_BYTES, true);
            link.scheduleTask(tail.random.nextDouble(50), this::startParts);
        }

        Producer addProducer(double bytesPerSecond) {
            producers.add(new Producer(this, bytesPerSecond, false));
            return producers.getLast();
        }

        private void startParts() {
            tail.diskPressure = backlogBytes / diskBytes;
            pacedPollCount += tail.scheduler.isTailPaced() ? 1 : 0;
            while (backlogBytes >= PART_BYTES && runningPartCount < MAX_RUNNING_PART_COUNT) {
                SegmentPacer.Transfer transfer = pacer.startTransfer(PART_BYTES, link.nowNanos);
                if (transfer == null) {
                    break;
                }
                backlogBytes -= PART_BYTES;
                runningPartCount++;
                new Part(transfer).writeBody();
            }
            link.scheduleTask(50, this::startParts);
        }

        /** A body that is written into a socket's buffer at the pacer's rate, and sent from there. */
        private final class Part {
            private final SegmentPacer.Transfer transfer;
            private int unwrittenBytes = PART_BYTES;
            private int bufferedBytes;
            private boolean isWriting;
            private boolean isSending;

            Part(SegmentPacer.Transfer transfer) {
                this.transfer = transfer;
            }

            private void finishPart() {
                transfer.finishTransfer();
                runningPartCount--;
            }

            void writeBody() {
                if (isWriting || unwrittenBytes == 0 || bufferedBytes >= SOCKET_BUFFER_BYTES) {
                    return;
                }
                isWriting = true;
                long delayNanos = transfer.reserveBytes(RESERVATION_BYTES, link.nowNanos);
                if (delayNanos == UploadPacer.ABANDON) {
                    backlogBytes += PART_BYTES;
                    finishPart();
                    return;
                }
                int writtenBytes = delayNanos == 0 ? RESERVATION_BYTES : 0;
                link.scheduleTask(delayNanos / 1e6 + 1000 * writtenBytes / tail.connectionBytesPerSecond, () -> {
                    isWriting = false;
                    unwrittenBytes -= writtenBytes;
                    bufferedBytes += writtenBytes;
                    sendBuffer();
                    writeBody();
                });
            }

            private void sendBuffer() {
                if (isSending || bufferedBytes == 0) {
                    return;
                }
                isSending = true;
                int sizeBytes = Math.min(bufferedBytes, link.fragmentBytes);
                link.sendBytes(sizeBytes, () -> {
                    isSending = false;
                    bufferedBytes -= sizeBytes;
                    segmentBytes += sizeBytes;
                    if (unwrittenBytes + bufferedBytes == 0) {
                        finishPart();
                    }
                    sendBuffer();
                    writeBody();
                });
            }
        }
    }

    final VirtualLink link = new VirtualLink();
    final List<Broker> brokers = new ArrayList<>();
    private Duration measuredDuration = Duration.ZERO;

    /** Each broker has one small producer, and four that offer {@code bytesPerSecond} together. */
    ClusterUploadSimulation(long seed, int brokerCount, double bytesPerSecond) {
        link.fragmentBytes = 64 << 10;
        for (int index = 0; index < brokerCount; index++) {
            Broker broker = new Broker(seed * brokerCount + index);
            brokers.add(broker);
            for (int count = 0; count < 4; count++) {
                broker.addProducer(bytesPerSecond / 4);
            }
        }
    }

    void configureStore(Consumer<PipelineSimulation> configuration) {
        brokers.forEach(broker -> configuration.accept(broker.tail));
    }

    /** Runs for {@code settleDuration}, resets every counter, and runs for {@code duration}. */
    void measureAfter(Duration settleDuration, Duration duration) {
        link.runFor(settleDuration);
        for (Broker broker : brokers) {
            broker.tail.resetMeasurements();
            broker.segmentBytes = 0;
            broker.pacedPollCount = 0;
            broker.smallProducer.latenciesNanos.clear();
            broker.smallProducer.throttleCount = 0;
            for (Producer producer : broker.producers) {
                producer.offeredBytes = 0;
                producer.acknowledgedBytes = 0;
                producer.maxRequestNanos = 0;
                producer.throttleCount = 0;
                producer.latenciesNanos.clear();
            }
        }
        link.runFor(duration);
        measuredDuration = duration;
    }

    long sumBrokers(ToLongFunction<Broker> counter) {
        return brokers.stream().mapToLong(counter).sum();
    }

    long sumProducers(ToLongFunction<Producer> counter) {
        return sumBrokers(broker -> broker.producers.stream().mapToLong(counter).sum());
    }

    /** Returns {@code sizeBytes} relative to what the large producers offered. */
    double computeOfferedShare(long sizeBytes) {
        return (double) sizeBytes / sumProducers(producer -> producer.offeredBytes);
    }

    double computeAcknowledgedShare() {
        return computeOfferedShare(sumProducers(producer -> producer.acknowledgedBytes));
    }

    double computeSegmentShare() {
        return computeOfferedShare(sumBrokers(broker -> broker.segmentBytes));
    }

    double computeRedundantShare() {
        return computeOfferedShare(sumBrokers(broker -> broker.tail.redundantBytes));
    }

    /** Returns the part of the time in which the tail was paced. */
    double computePacedShare() {
        return sumBrokers(broker -> broker.pacedPollCount) * 50.0 / brokers.size() / measuredDuration.toMillis();
    }

    double computeSmallLatencyMs(double quantile) {
        LongArrayList latenciesNanos = new LongArrayList();
        brokers.forEach(broker -> latenciesNanos.addAll(broker.smallProducer.latenciesNanos));
        latenciesNanos.unstableSort(null);
        return latenciesNanos.getLong((int) (quantile * (latenciesNanos.size() - 1))) / 1e6;
    }
}
