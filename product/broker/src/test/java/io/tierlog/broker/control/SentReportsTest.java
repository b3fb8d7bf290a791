package io.tierlog.broker.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.ReportLog;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class SentReportsTest {
    private static final PartitionId PARTITION_ID = new PartitionId(new UUID(1, 1), 0);

    private final List<CompletableFuture<Object>> requests = new ArrayList<>();
    private final SentReports reports = new SentReports((_, result) -> requests.add(result));

    @Test
    void sendsAnUnchangedReportOnce() {
        sendReport(5);
        CompletableFuture<Object> repetition = sendReport(5);
        assertThat(repetition).isNotDone();

        requests.getFirst().complete(new ControllerRequest.Done());

        assertThat(repetition).isCompleted();
        assertThat(sendReport(5)).isCompleted();
        assertThat(requests).hasSize(1);
    }

    @Test
    void sendsEachChange() {
        sendReport(5);
        sendReport(3);
        sendReport(5);

        assertThat(requests).hasSize(3);
    }

    @Test
    void sendsAReportAgainThatTheControllerMayLack() {
        sendReport(5).completeExceptionally(new TimeoutException());
        sendReport(5);
        reports.removeReport(PARTITION_ID);
        sendReport(5);
        reports.removeAllReports();
        sendReport(5);

        assertThat(requests).hasSize(4);
    }

    private CompletableFuture<Object> sendReport(long endOffset) {
        CompletableFuture<Object> result = new CompletableFuture<>();
        reports.sendReport(
                new ReportLog(
                        PARTITION_ID, 1, 1, 1, new LogPosition(0, endOffset), List.of(), endOffset, endOffset, false),
                result);
        return result;
    }
}
