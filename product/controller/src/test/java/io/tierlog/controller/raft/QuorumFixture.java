package io.tierlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Endpoint;
import io.tierlog.controller.raft.MemberReport.Role;
import io.tierlog.runtime.system.FileSystemDisk;
import io.tierlog.runtime.system.SystemEnvironment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Three Ratis members in this JVM. The tests run concurrently, because they mostly wait for timeouts. */
@Execution(ExecutionMode.CONCURRENT)
abstract class QuorumFixture {
    /** Each port is used once, and lies below the ranges that the system tests reserve. */
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(2000, 8000));

    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final Duration ELECTION_TIMEOUT = Duration.ofMillis(150);

    @TempDir
    Path directory;

    final SortedMap<Integer, Endpoint> addresses = new TreeMap<>();
    final List<RaftTestNode> nodes = new ArrayList<>();
    final List<String> acknowledgedEntries = new ArrayList<>();
    final SystemEnvironment clientSystem = SystemEnvironment.create();
    QuorumClient client;

    @BeforeEach
    void createNodes() {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            addresses.put(nodeId, findFreeAddress());
        }
        addresses.keySet().forEach(nodeId -> nodes.add(createNode(nodeId, addresses)));
        client = new QuorumClient(
                clientSystem.getEnvironment(),
                addresses.values().stream().map(QuorumFixture::toRpcAddress).toList());
    }

    @AfterEach
    void stopNodes() throws IOException {
        nodes.forEach(RaftTestNode::releaseCalls);
        nodes.forEach(node -> node.applyDelay = Duration.ZERO);
        nodes.forEach(node -> node.applyPermission.complete(null));
        for (RaftTestNode node : nodes) {
            node.stop();
        }
        clientSystem.close();
        nodes.forEach(node -> assertThat(node.fatalErrors).isEmpty());
    }

    RaftTestNode createNode(int nodeId, SortedMap<Integer, Endpoint> raftAddresses) {
        return createNode(nodeId, raftAddresses, ELECTION_TIMEOUT);
    }

    RaftTestNode createNode(int nodeId, SortedMap<Integer, Endpoint> raftAddresses, Duration electionTimeout) {
        return new RaftTestNode(new RaftConfig(
                nodeId,
                directory.resolve("node-" + nodeId),
                raftAddresses.get(nodeId),
                raftAddresses,
                electionTimeout,
                64,
                1024));
    }

    void startQuorum() throws Exception {
        for (RaftTestNode node : nodes) {
            node.format();
        }
        startNodes();
        waitUntilAllNodesVote();
    }

    /** Starts the first node as the only member of a restored quorum. */
    RaftTestNode startRestoredNode() throws Exception {
        RaftTestNode node = formatRestoredNode();
        node.start();
        appendEntries(3);
        return node;
    }

    RaftTestNode formatRestoredNode() throws IOException {
        RaftTestNode node = nodes.getFirst();
        RatisConsensusLog.formatSoleMember(
                new FileSystemDisk(), node.config, "restored".getBytes(StandardCharsets.UTF_8));
        acknowledgedEntries.add("restored");
        return node;
    }

    /** Appends an entry at each check, as the cluster clock does, so that the leader is never idle. */
    void waitUnderLoad(BooleanSupplier condition) throws InterruptedException {
        waitUntil(() -> {
            nodes.stream()
                    .filter(RaftTestNode::isLeader)
                    .map(RaftTestNode::getLog)
                    .forEach(
                            log -> log.appendEntry(acknowledgedEntries.getLast().getBytes(StandardCharsets.UTF_8))
                                    .exceptionally(_ -> false)
                                    .join());
            return condition.getAsBoolean();
        });
    }

    void startNodes() throws IOException {
        for (RaftTestNode node : nodes) {
            node.start();
        }
    }

    void appendEntries(int count) throws InterruptedException {
        for (int index = 0; index < count; index++) {
            String entry = "entry-" + acknowledgedEntries.size();
            waitUntil(() -> nodes.stream()
                    .filter(RaftTestNode::isLeader)
                    .anyMatch(leader -> leader.getLog()
                            .appendEntry(entry.getBytes(StandardCharsets.UTF_8))
                            .exceptionally(_ -> false)
                            .join()));
            acknowledgedEntries.add(entry);
        }
    }

    RaftTestNode waitForLeader() throws InterruptedException {
        List<RaftTestNode> leaders = new ArrayList<>();
        waitUntil(() ->
                leaders.addAll(nodes.stream().filter(RaftTestNode::isLeader).toList()));
        return leaders.getFirst();
    }

    RaftTestNode findFollower() throws InterruptedException {
        RaftTestNode leader = waitForLeader();
        return nodes.stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    }

    void assertNoLeaderIsElected() throws InterruptedException {
        Thread.sleep(ELECTION_TIMEOUT.multipliedBy(10));
        assertThat(nodes).noneMatch(RaftTestNode::isLeader);
    }

    void waitUntilAllNodesVote() throws InterruptedException {
        waitUntil(this::doAllNodesVote);
    }

    boolean doAllNodesVote() {
        List<MemberReport> reports =
                nodes.stream().map(node -> node.getLog().createReport()).toList();
        return nodes.stream().anyMatch(RaftTestNode::isLeader)
                && reports.stream()
                        .allMatch(report -> (report.role() == Role.LEADER || report.role() == Role.FOLLOWER)
                                && report.previousMembers().isEmpty()
                                && reports.stream().allMatch(other -> report.hasVoter(other.peerId())));
    }

    /** An append that was repeated after an unknown outcome may appear twice. */
    void waitUntilAllNodesAgree() throws InterruptedException {
        waitUntil(() -> nodes.stream()
                .allMatch(node -> node.entries.stream().distinct().toList().equals(acknowledgedEntries)));
    }

    void waitUntil(BooleanSupplier condition) throws InterruptedException {
        waitUntil(TIMEOUT, condition);
    }

    void waitUntil(Duration timeout, BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AssertionError("Timed out with "
                        + nodes.stream()
                                .map(node -> node.getLog() == null
                                        ? "stopped"
                                        : node.entries.size() + " entries, "
                                                + node.getLog().createReport())
                                .toList());
            }
            Thread.sleep(10);
        }
    }

    interface QuorumCall {
        void run() throws IOException;
    }

    static boolean succeeds(QuorumCall call) {
        try {
            call.run();
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    static List<Path> listFiles(RaftTestNode node, String namePrefix) throws IOException {
        try (Stream<Path> paths = Files.walk(node.config.dataDirectory())) {
            return paths.filter(path -> path.getFileName().toString().startsWith(namePrefix))
                    .toList();
        }
    }

    static Endpoint toRpcAddress(Endpoint raftAddress) {
        return new Endpoint(raftAddress.host(), raftAddress.port() - 1);
    }

    static Endpoint findFreeAddress() {
        while (true) {
            try (ServerSocket socket =
                    new ServerSocket(NEXT_PORT.getAndIncrement(), 1, InetAddress.getLoopbackAddress())) {
                return new Endpoint("127.0.0.1", socket.getLocalPort());
            } catch (IOException e) {
                // The port is in use; the next one is tried.
            }
        }
    }
}
