package io.tierlog.controller;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.StoreAccess;
import io.tierlog.common.format.Release;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Worker;
import io.tierlog.controller.bucket.BucketJobs;
import io.tierlog.controller.consensus.ConsensusLog;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.CommittedLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.decision.DecisionInputs;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.metadata.decision.LogReports;
import io.tierlog.metadata.decision.PartitionIndex;
import io.tierlog.metadata.decision.PartitionRates;
import io.tierlog.metadata.decision.ProgressTable;
import io.tierlog.metadata.rpc.BrokerStart;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ProposalPriority;
import io.tierlog.metadata.rpc.RequestTraits;
import io.tierlog.metadata.wire.AppliedPosition;
import io.tierlog.metadata.wire.BrokerCondition;
import io.tierlog.metadata.wire.BrokerMessage;
import io.tierlog.metadata.wire.ControllerMessage;
import io.tierlog.metadata.wire.LogEntry;
import io.tierlog.metadata.wire.ReaderRegistration;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leadership: it serves the brokers' sessions and runs the periodic decisions and the bucket jobs. It is discarded,
 * with its sessions, when the leadership ends or the outcome of an entry is unknown; the brokers then treat their open
 * requests as unknown too. Owned by the controller's loop.
 */
final class ActiveController implements BucketJobs.Host {
    private static final Logger LOG = LoggerFactory.getLogger(ActiveController.class);

    /** Several times the number that a broker has in flight. */
    private static final int MAX_PENDING_REQUESTS_PER_SESSION = 8192;

    /** After a silence of this length, a broker may have reported its requests as timed out. */
    private static final long MAX_SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

    /** The controller that this leadership belongs to. */
    interface Owner {
        /** Returns the latest committed state. */
        ControllerState getState();

        /** Returns the cluster time of the last audited entry or change of ACLs, or of a later snapshot that replaced the state. */
        long getLastChangeTimeMs();

        /** Reports that the first entry has committed, so that sessions can be opened. */
        void onActivated();

        /** Ends this leadership; another one starts if the controller is still the leader. */
        void restartLeadership(String reason);

        /** Tries to make another controller the leader. It may be called repeatedly. */
        void transferLeadership(String reason);

        /** Ends this leadership, and starts no other in this process. */
        void haltController(String reason, ControllerMessage.@Nullable Claim claim);
    }

    private final NodeEnvironment environment;
    private final RunningClock runningClock;
    private final ClusterClock clusterClock;
    private final BucketJobs.Factory bucketJobsFactory;
    private final DeltaHistory history;
    private final ReplicaMover mover;
    private final Owner owner;
    private final long term;
    private final ControllerConfig config;
    private final ScopedLoop loop;
    private final FailureDetector detector;
    private final ReaderRegistry readers;
    private final PropagationBarrier propagation;
    private final RegistrationGuard registrationGuard;
    private final LogSurveys surveys;
    private final ProposalQueue proposals;
    private final ElectionRetries electionRetries;
    private final LogReports logReports = new LogReports();
    private final ProgressTable progress = new ProgressTable();
    private final SessionSynchronizer synchronizer;
    private final PeriodicDecisions periodicDecisions;
    private final RecentChanges recentChanges;
    private final ReleaseRegistrar releases;
    private @Nullable BucketJobs bucketJobs;

    ActiveController(
            NodeEnvironment environment,
            ControllerConfig config,
            ConsensusLog log,
            Worker worker,
            RunningClock runningClock,
            ClusterClock clusterClock,
            DeltaHistory history,
            ReplicaMover mover,
            BucketJobs.Factory bucketJobsFactory,
            EventLoop controllerLoop,
            Owner owner,
            long term) {
        this.environment = environment;
        this.runningClock = runningClock;
        this.clusterClock = clusterClock;
        this.bucketJobsFactory = bucketJobsFactory;
        this.history = history;
        this.mover = mover;
        this.owner = owner;
        this.term = term;
        this.config = config;
        this.loop = new ScopedLoop(controllerLoop);
        this.detector = new FailureDetector(config, runningClock, this::getImage);
        this.recentChanges = new RecentChanges(environment.clock(), owner.getLastChangeTimeMs());
        this.readers = new ReaderRegistry(runningClock);
        this.propagation = new PropagationBarrier(detector, runningClock, this::getImage);
        this.registrationGuard = new RegistrationGuard(config, detector, this::getImage, loop);
        this.surveys = new LogSurveys(detector, this::getImage, loop);
        PartitionRates rates = new PartitionRates();
        this.proposals = new ProposalQueue(
                log,
                owner::getState,
                config.maxProposalsPerEntry(),
                loop,
                term,
                new DecisionInputs(
                        environment.random(),
                        detector::hasRecentHeartbeat,
                        detector::cannotReach,
                        detector::getStoreAccess,
                        logReports,
                        progress,
                        rates,
                        new PartitionIndex(),
                        clusterClock::getMaxTimeMs,
                        this::computeMedianClockMs,
                        config.deletionDelay().toMillis()),
                owner::restartLeadership);
        this.releases = new ReleaseRegistrar(log, loop, proposals, readers, this::getImage);
        this.electionRetries = new ElectionRetries(logReports, loop, proposals, detector);
        this.synchronizer = new SessionSynchronizer(
                history, worker, config.snapshotChunkBytes(), environment.fatalErrorHandler(), loop);
        this.periodicDecisions = new PeriodicDecisions(
                config, runningClock, clusterClock, loop, proposals, detector, progress, rates, mover);
    }

    void start() {
        proposals.submitDecision(ProposalPriority.FAILOVER, this::decideFirstEntry, () -> {
            detector.startInitialTimeout();
            readers.startInitialDelay();
            propagation.start();
            mover.startLeadership(loop);
            periodicDecisions.start();
            electionRetries.scheduleRetry();
            releases.start();
            bucketJobs = bucketJobsFactory.createJobs(loop, this);
            bucketJobs.start();
            owner.onActivated();
        });
    }

    void stop() {
        loop.close();
        mover.stopLeadership();
        listSessions().forEach(session -> session.close(false));
    }

    /** Returns the announcement of this leadership, or null before its first entry has committed. */
    ControllerMessage.@Nullable Active getAnnouncement() {
        return bucketJobs == null
                ? null
                : new ControllerMessage.Active(
                        getImage().clusterId(),
                        getImage().generation(),
                        term,
                        getImage().featureLevel(),
                        bucketJobs.getFailure(),
                        mover.getStatus());
    }

    ControllerMessage.ClusterClocks readClocks() {
        return new ControllerMessage.ClusterClocks(computeMedianClockMs(), clusterClock.getMaxTimeMs());
    }

    /** This controller may share a machine with a broker, so its wall clock only breaks a tie. */
    private long computeMedianClockMs() {
        List<Long> clocksMs = new ArrayList<>(
                detector.estimateWallClocksMs(environment.clock().getMonotonicNanos()));
        if (clocksMs.size() % 2 == 0) {
            clocksMs.add(environment.clock().getWallClockMillis());
        }
        Collections.sort(clocksMs);
        return clocksMs.get(clocksMs.size() / 2);
    }

    boolean hasProposed(LogEntry entry) {
        return entry.leadershipId() == proposals.getLeadershipId();
    }

    void handleTick() {
        if (bucketJobs != null) {
            detector.removeObsoleteSessions(getImage());
            periodicDecisions.checkBrokers(getImage());
            readers.publishReaders(detector.getSessions());
            if (bucketJobs.getStoreAccess() == StoreAccess.FAILING) {
                detector.requestStoreProbes();
                if (detector.hasBrokerWith(StoreAccess.AVAILABLE)) {
                    owner.transferLeadership("it cannot write to the store, and a broker can");
                }
            }
            propagation.releaseReplies();
        }
    }

    void handleDelta(LogEntry entry, byte[] frame) {
        synchronizer.recordDelta(frame);
        for (BrokerSession session : listSessions()) {
            if (!session.supportsLevel(getImage().featureLevel())) {
                // The node was not registered when the level rose. It stops at the status of its next connection.
                session.close(false);
            } else if (session.isSubscribed()) {
                session.sendFrame(frame);
            }
        }
        propagation.handleDelta(entry);
        if (bucketJobs != null) {
            bucketJobs.handleRecords(entry.records(), frame.length);
        }
    }

    /** Opens a session on {@code connection}; the session is closed at once if it cannot be served. */
    BrokerSession openSession(Connection connection, BrokerMessage.Hello hello) {
        BrokerSession session = new BrokerSession(connection, hello);
        session.recordMessage(runningClock.getRunningNanos());
        session.recordWallClock(hello.wallClockMs(), environment.clock().getMonotonicNanos());
        AppliedPosition applied = hello.highestApplied();
        if (bucketJobs == null
                || !session.supportsLevel(getImage().featureLevel())
                || (applied != null && !applied.clusterId().equals(getImage().clusterId()))
                || !detector.addSession(session)) {
            session.close(false);
        } else if (applied != null && lacksEntry(applied)) {
            // A replaced leader lacks its successor's entries too, but it cannot commit.
            confirmLeadership(() -> haltUnlessEntryArrived(session, applied));
        } else {

            synchronizer.synchronizeSession(session, owner.getState());
        }
        return session;
    }

    /** Like {@link #openSession}. A reader keeps no data, so an image that this log lacks only ends its session. */
    BrokerSession openReaderSession(Connection connection, BrokerMessage.Hello hello) {
        BrokerSession session = new BrokerSession(connection, hello);
        AppliedPosition applied = hello.highestApplied();
        if (bucketJobs == null
                || !session.supportsLevel(getImage().featureLevel())
                || (applied != null && (!applied.clusterId().equals(getImage().clusterId()) || lacksEntry(applied)))) {
            session.close(false);
        } else {
            readers.addSession(session);
            synchronizer.synchronizeSession(session, owner.getState());
        }
        return session;
    }

    void handleMessage(BrokerSession session, BrokerMessage message) {
        long runningNanos = runningClock.getRunningNanos();
        if (runningNanos - session.getLastMessageRunningNanos() > MAX_SILENCE_NANOS
                && detector.getSessions().contains(session)) {
            // A delayed request could undo the changes that other brokers have acknowledged meanwhile.
            session.close(false);
            return;
        }
        session.recordMessage(runningNanos);
        if (!session.isSubscribed()) {
            return;
        }
        switch (message) {
            case BrokerMessage.Heartbeat(long wallClockMs, boolean stopping, BrokerCondition condition) -> {
                session.recordWallClock(wallClockMs, environment.clock().getMonotonicNanos());
                session.recordHeartbeat(stopping, condition);
                periodicDecisions.checkBrokers(getImage());
            }
            case BrokerMessage.Register register ->
                registrationGuard.admitRegistration(
                        session,
                        register.start(),
                        () -> proposeInSession(
                                session,
                                ProposalPriority.FAILOVER,
                                entry -> decideRegistration(entry, session, register)));
            case BrokerMessage.Request(long requestId, ControllerRequest.ReportProgress report, long _) ->
                addProgress(session, requestId, report);
            case BrokerMessage.Request request -> handleRequest(session, request);
            case BrokerMessage.ImageConfirmed(long round) -> {
                session.recordConfirmation(round);
                propagation.releaseReplies();
            }
            case BrokerMessage.LogQueryAnswer answer -> surveys.recordAnswer(session, answer);
            case BrokerMessage.ReaderHeartbeat(ReaderRegistration reader) -> readers.recordHeartbeat(session, reader);
            case BrokerMessage.Hello _, BrokerMessage.ReaderHello _ -> session.close(false);
        }
    }

    void handleClosedConnection(BrokerSession session) {
        session.close(!runningClock.hasStalledRecently());
        handleTick();
    }

    @Override
    public MetadataImage getImage() {
        return owner.getState().image();
    }

    @Override
    public CommittedLog getCommittedLog(PartitionId partitionId) {
        return progress.getCommittedLog(getImage(), partitionId);
    }

    @Override
    public void proposeDecision(Consumer<EntryBuilder> decision, Runnable onCommit) {
        proposals.submitDecision(ProposalPriority.ADMINISTRATION, decision, onCommit);
    }

    @Override
    public void confirmLeadership(Runnable onConfirmed) {
        proposals.submitDecision(ProposalPriority.FAILOVER, _ -> {}, onConfirmed);
    }

    @Override
    public void haltController(String reason) {
        owner.haltController(reason, null);
    }

    @Override
    public void haltForClaim(int generation) {
        MetadataImage image = getImage();
        owner.haltController(
                "a restore has claimed generation=%d in the bucket, and this quorum has generation=%d. Erase its data directory to join the restored quorum. If that was the fence of 'standby promote', another site has taken over"
                        .formatted(generation, image.generation()),
                new ControllerMessage.Claim(image.clusterId(), generation));
    }

    @Override
    public long getLeadershipId() {
        return owner.getState().leaderships().getLast().leadershipId();
    }

    @Override
    public boolean containsEntry(long index, long leadershipId) {
        MetadataImage image = getImage();
        return owner.getState()
                .containsEntry(new AppliedPosition(
                        image.clusterId(), image.generation(), new MetadataPosition(term, index), leadershipId));
    }

    @Override
    public @Nullable List<byte[]> listDeltaFrames(long index) {
        Collection<byte[]> frames = history.findFramesAfter(index);
        return frames == null ? null : List.copyOf(frames);
    }

    @Override
    public long getHistoryCapacityBytes() {
        return config.deltaHistoryBytes();
    }

    /** It precedes every session, so no broker acknowledges a write under the default of an older release or snapshot. */
    private void decideFirstEntry(EntryBuilder entry) {
        formatCluster(entry);
        // Data of an older release takes the lowest level. The handshake admits only peers that support it.
        entry.getUpgradeDecisions().raiseLevel(environment.release().levels().minLevel());
        entry.setRemoteAckDefault(
                config.remoteAckDefault(), config.listenAddress().host());
    }

    /** The wall clock gives a new cluster's time its origin, for display. Ages are differences, so a wrong one is harmless. */
    private void formatCluster(EntryBuilder entry) {
        if (!entry.getImage().isFormatted()) {
            long originMs = Math.max(0, environment.clock().getWallClockMillis());
            entry.formatCluster(environment.generateId(), originMs);
            entry.getUpgradeDecisions()
                    .raiseLevel(environment.release().levels().maxLevel());
            clusterClock.resetTime(originMs);
        }
    }

    private List<BrokerSession> listSessions() {
        return Stream.concat(detector.getSessions().stream(), readers.getSessions().stream())
                .toList();
    }

    /** A report takes no entry of its own: the next tick records what is required of all brokers' reports. */
    private void addProgress(BrokerSession session, long requestId, ControllerRequest.ReportProgress report) {
        try {
            progress.addReport(getImage(), report);
            confirmReport(session, requestId);
        } catch (RequestException e) {
            session.sendMessage(
                    new ControllerMessage.Rejection(requestId, e.getError().code(), String.valueOf(e.getMessage())));
        }
    }

    private static void confirmReport(BrokerSession session, long requestId) {
        session.sendResult(requestId, new ControllerRequest.Done());
    }

    /** A replaced leader can pass an entry of this one to a broker before this one has applied it. That broker connects again. */
    private void haltUnlessEntryArrived(BrokerSession session, AppliedPosition applied) {
        if (!lacksEntry(applied)) {
            session.close(false);
            return;
        }
        haltController(
                "broker %d has applied generation=%d, term=%d, index=%d, which the metadata log (generation=%d, index=%d) lacks. The controllers have lost committed metadata: start them from their current disks, or run 'tierlog restore'"
                        .formatted(
                                session.getHello().brokerId(),
                                applied.generation(),
                                applied.position().term(),
                                applied.position().index(),
                                getImage().generation(),
                                getImage().position().index()));
    }

    private boolean lacksEntry(AppliedPosition applied) {
        int generation = getImage().generation();
        return applied.generation() > generation
                || (applied.generation() == generation && !owner.getState().containsEntry(applied));
    }

    private void handleRequest(BrokerSession session, BrokerMessage.Request request) {
        RequestTraits traits = request.request().getTraits();
        PartitionId partitionId = traits.surveyedPartition();
        if (traits.refreshesReleases()) {
            releases.queryReleases(registration -> prepareRequest(session, request, registration));
        } else if (partitionId == null) {
            prepareRequest(session, request, _ -> {});
        } else {
            surveys.startSurvey(
                    partitionId,
                    answers -> prepareRequest(
                            session, request, entry -> logReports.applySurvey(entry.getImage(), partitionId, answers)));
        }
    }

    private void prepareRequest(
            BrokerSession session, BrokerMessage.Request request, Consumer<EntryBuilder> beforeDecision) {
        CompletableFuture<Void> preparation = Objects.requireNonNull(bucketJobs)
                .prepareRequest(request.request().getTraits());
        if (preparation == null) {
            proposeRequest(session, request, beforeDecision);
        } else {
            loop.handleCompletion(
                    preparation,
                    _ -> proposeRequest(session, request, beforeDecision),
                    error -> session.sendMessage(new ControllerMessage.Rejection(
                            request.requestId(),
                            Errors.KAFKA_STORAGE_ERROR.code(),
                            "The active controller cannot use the store: " + error.getMessage())));
        }
    }

    private void proposeRequest(
            BrokerSession session, BrokerMessage.Request request, Consumer<EntryBuilder> beforeDecision) {
        proposeInSession(session, request.request().getTraits().priority(), entry -> {
            beforeDecision.accept(entry);
            Runnable reply = decideRequest(entry, session, request);
            return () -> propagation.submitReply(session, request, reply);
        });
    }

    private void proposeInSession(BrokerSession session, ProposalPriority priority, ProposalQueue.Proposal proposal) {
        if (session.adjustPendingRequestCount(1) > MAX_PENDING_REQUESTS_PER_SESSION) {
            LOG.warn(
                    "Closing the session of broker {}: it has more than {} unanswered requests",
                    session.getHello().brokerId(),
                    MAX_PENDING_REQUESTS_PER_SESSION);
            session.close(false);
            return;
        }
        proposals.submitProposal(priority, entry -> {
            session.adjustPendingRequestCount(-1);
            return session.isClosed() ? () -> {} : proposal.decide(entry);
        });
    }

    private Runnable decideRegistration(EntryBuilder entry, BrokerSession session, BrokerMessage.Register register) {
        BrokerStart start = register.start();
        BrokerRegistration previous = entry.getImage().getBroker(start.brokerId());
        if ((previous == null ? -1 : previous.brokerEpoch()) != register.previousBrokerEpoch()) {
            return () -> {};
        }
        try {
            Release release = session.getHello().release();
            entry.getUpgradeDecisions().requireSupportedLevel(release);
            if (register.assignments() != null) {
                entry.adoptAssignments(register.assignments());
            }
            long brokerEpoch = entry.registerBroker(start);
            entry.getUpgradeDecisions().registerBrokerRelease(start.brokerId(), release);
            return () -> {
                LOG.info(
                        "Broker {} registered with brokerEpoch={}, directoryId={}",
                        start.brokerId(),
                        brokerEpoch,
                        start.directoryId());
                periodicDecisions.recordBrokerChange();
            };
        } catch (RequestException e) {
            return () -> session.sendMessage(new ControllerMessage.RegistrationRefused(String.valueOf(e.getMessage())));
        }
    }

    private Runnable decideRequest(EntryBuilder entry, BrokerSession session, BrokerMessage.Request request) {
        try {
            if (entry.getImage().featureLevel() < environment.release().levels().maxLevel()) {
                // The encoder refuses a request that uses a feature of a higher level.
                MetadataCodec.encodeValue(request.request(), entry.getImage().featureLevel());
            }
            Object result = recentChanges.decideRequest(
                    entry.getImage(), request, () -> entry.decideRequest(request.request()));
            mover.recordRequest(request.request());
            if (request.request() instanceof ControllerRequest.ResignLeadership) {
                // Otherwise the partition would return to its preferred replica with the next tick.
                periodicDecisions.recordBrokerChange();
            }
            return () -> session.sendResult(request.requestId(), result);
        } catch (RequestException e) {
            return () -> session.sendMessage(new ControllerMessage.Rejection(
                    request.requestId(), e.getError().code(), String.valueOf(e.getMessage())));
        }
    }
}
