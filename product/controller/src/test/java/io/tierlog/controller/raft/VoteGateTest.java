package io.tierlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Endpoint;
import io.tierlog.metadata.MetadataPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoteGateTest {
    private static final MetadataPosition OLD_ENTRY = new MetadataPosition(3, 50);
    private static final MetadataPosition NEW_ENTRY = new MetadataPosition(4, 20);

    private final VoteGate gate = new VoteGate();

    @Test
    void needsBothOthersOfThreeAndThreeOthersOfFive() {
        assertThat(areSufficient(List.of(1), List.of())).isTrue();
        assertThat(areSufficient(List.of(1, 2), List.of())).isFalse();
        assertThat(areSufficient(List.of(1, 2, 3), List.of(2))).isFalse();
        assertThat(areSufficient(List.of(1, 2, 3), List.of(2, 9))).isFalse();
        assertThat(areSufficient(List.of(1, 2, 3), List.of(2, 3))).isTrue();
        assertThat(areSufficient(List.of(1, 2, 3, 4, 5), List.of(2, 3))).isFalse();
        assertThat(areSufficient(List.of(1, 2, 3, 4, 5), List.of(2, 3, 5))).isTrue();
    }

    @Test
    void countsVotersOfTheNewestLogInsteadOfItsOwn() {
        MemberReport ownReport = createReport(1, 3, OLD_ENTRY, List.of(1));
        assertThat(VoteGate.areReportsSufficient(ownReport, List.of(createReport(2, 4, NEW_ENTRY, List.of(1, 2, 3)))))
                .isFalse();
        assertThat(VoteGate.areReportsSufficient(ownReport, List.of(createReport(2, 4, NEW_ENTRY, List.of(2)))))
                .isFalse();
    }

    @Test
    void allowsVotesOnlyAboveReportedTermAndFromReportedLogOn() {
        assertThat(gate.allowsVote(100, NEW_ENTRY)).isFalse();
        gate.applyReports(List.of(createReport(2, 6, OLD_ENTRY, List.of()), createReport(3, 4, NEW_ENTRY, List.of())));
        assertThat(gate.allowsVote(6, NEW_ENTRY)).isFalse();
        assertThat(gate.allowsVote(7, OLD_ENTRY)).isFalse();
        assertThat(gate.allowsVote(7, NEW_ENTRY)).isTrue();
    }

    @Test
    void laterSamplesOnlyLowerTheLogBound() {
        gate.applyReports(List.of(createReport(2, 4, NEW_ENTRY, List.of())));
        gate.applyReports(List.of(createReport(2, 9, new MetadataPosition(9, 99), List.of())));
        assertThat(gate.allowsVote(5, NEW_ENTRY)).isTrue();
        gate.applyReports(List.of(createReport(2, 9, OLD_ENTRY, List.of())));
        assertThat(gate.allowsVote(5, OLD_ENTRY)).isTrue();
    }

    private static boolean areSufficient(List<Integer> voterIds, List<Integer> reportingIds) {
        return VoteGate.areReportsSufficient(
                createReport(1, 3, OLD_ENTRY, voterIds),
                reportingIds.stream()
                        .map(nodeId -> createReport(nodeId, 3, OLD_ENTRY, voterIds))
                        .toList());
    }

    private static MemberReport createReport(
            int nodeId, long term, MetadataPosition lastEntry, List<Integer> voterIds) {
        List<QuorumMember> members = voterIds.stream()
                .map(id -> new QuorumMember(id + "-test", new Endpoint("localhost", id)))
                .toList();
        return new MemberReport(
                nodeId, nodeId + "-test", "", MemberReport.Role.GATED, term, lastEntry, 0, members, List.of());
    }
}
