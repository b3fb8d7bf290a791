package io.tierlog.controller;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.wire.BrokerMessage;
import io.tierlog.metadata.wire.ControllerMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Asks every active broker whether it has a log of a partition, before each request of a recovery. The metadata does not name removed
 * replicas, and an answer also proves that the process of an earlier report still runs. Serves one leadership, and is owned by the
 * controller's loop.
 */
final class LogSurveys {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** {@code answers} says, by start id, whether each process has a log. */
    private record Survey(int queryCount, Map<UUID, Boolean> answers, Consumer<Map<UUID, Boolean>> onComplete) {}

    private final FailureDetector detector;
    private final Supplier<MetadataImage> imageSupplier;
    private final ScopedLoop loop;
    private final Map<Long, Survey> surveys = new HashMap<>();
    private long nextSurveyId;

    LogSurveys(FailureDetector detector, Supplier<MetadataImage> imageSupplier, ScopedLoop loop) {
        this.detector = detector;
        this.imageSupplier = imageSupplier;
        this.loop = loop;
    }

    /** Passes the answers by start id to {@code onComplete}, once all have arrived or {@link #TIMEOUT} has passed. */
    void startSurvey(PartitionId partitionId, Consumer<Map<UUID, Boolean>> onComplete) {
        long surveyId = nextSurveyId++;
        List<BrokerSession> sessions = new ArrayList<>();
        for (BrokerRegistration broker : imageSupplier.get().brokers().values()) {
            BrokerSession session = detector.findSession(broker.brokerId());
            if (broker.status() == BrokerRegistration.Status.ACTIVE && session != null && session.isSubscribed()) {
                sessions.add(session);
            }
        }
        surveys.put(surveyId, new Survey(sessions.size(), new HashMap<>(), onComplete));
        sessions.forEach(session -> session.sendMessage(new ControllerMessage.QueryLog(surveyId, partitionId)));
        loop.schedule(TIMEOUT, () -> completeSurvey(surveyId));
    }

    void recordAnswer(BrokerSession session, BrokerMessage.LogQueryAnswer answer) {
        Survey survey = surveys.get(answer.surveyId());
        if (survey != null) {
            survey.answers().put(session.getHello().startId(), answer.hasLog());
            if (survey.answers().size() == survey.queryCount()) {
                completeSurvey(answer.surveyId());
            }
        }
    }

    private void completeSurvey(long surveyId) {
        Survey survey = surveys.remove(surveyId);
        if (survey != null) {
            survey.onComplete().accept(survey.answers());
        }
    }
}
