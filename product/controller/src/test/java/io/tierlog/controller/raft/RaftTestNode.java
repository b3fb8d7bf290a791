package io.tierlog.controller.raft;

import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.controller.consensus.ConsensusLog;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.runtime.system.FileSystemDisk;
import io.tierlog.runtime.system.SystemEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.DataBlockingQueue;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** One real Ratis member in this JVM, whose state is the list of its entries. */
final class RaftTestNode implements ConsensusLog.StateMachine {
    final RaftConfig config;
    final List<String> entries = new CopyOnWriteArrayList<>();
    final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    volatile String lineage = "";
    volatile int featureLevel = FeatureLevels.SUPPORTED.minLevel();

    /** Delays every Raft call and report of this node, since each of them reads the lineage. */
    volatile Duration callDelay = Duration.ZERO;

    /** Selects, by the name of a {@link RatisTransport} method, the calls that wait for {@link #releaseCalls}. */
    volatile Predicate<String> holdCondition = _ -> false;

    volatile boolean hasHeldCall;
    volatile int clientCount;
    volatile Duration applyDelay = Duration.ZERO;
    final AtomicInteger capturedSnapshotCount = new AtomicInteger();

    /** The encoding of a snapshot waits for this. */
    volatile CompletableFuture<Void> snapshotPermission = CompletableFuture.completedFuture(null);

    /** The application of an entry waits for this. */
    volatile CompletableFuture<Void> applyPermission = CompletableFuture.completedFuture(null);

    /** Runs before each of this node's Raft calls, incoming or outgoing, and before it changes or syncs a directory. */
    volatile Runnable stepListener = () -> {};

    private volatile long leaderTerm = ConsensusLog.NOT_LEADER;
    private volatile Duration logWriteDelay;
    private SystemEnvironment system;
    private RatisConsensusLog log;

    RaftTestNode(RaftConfig config) {
        this.config = config;
    }

    void format() throws IOException {
        RatisConsensusLog.formatMember(new FileSystemDisk(), config);
    }

    void start() throws IOException {
        entries.clear();
        system = SystemEnvironment.create(fatalErrors::add);
        NodeEnvironment environment = system.getEnvironment();
        Disk observedDisk = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (proxy, method, arguments) -> {
                    if (method.isDefault()) {
                        return InvocationHandler.invokeDefault(proxy, method, arguments);
                    }
                    if (Set.of("rename", "delete", "syncDirectory", "createDirectories")
                            .contains(method.getName())) {
                        stepListener.run();
                    }
                    try {
                        return method.invoke(environment.disk(), arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        log = new RatisConsensusLog(
                new NodeEnvironment(
                        environment.clock(),
                        environment.random(),
                        environment.threads(),
                        observedDisk,
                        environment.network(),
                        environment.allocator(),
                        environment.metrics(),
                        environment.fatalErrorHandler(),
                        environment.release()),
                config);
        log.setClientCounter(() -> clientCount);
        log.start(this);
    }

    /** Delays each write of the idle, running log. Ratis bypasses {@link Disk}, so this replaces the queue of its writer thread. */
    void setLogWriteDelay(Duration delay) throws ReflectiveOperationException {
        boolean isReplaced = logWriteDelay != null;
        logWriteDelay = delay;
        if (isReplaced) {
            return;
        }
        RaftServer.Division division =
                (RaftServer.Division) readField(readField(readField(log, "supervisor"), "member"), "division");
        Object writer = readField(division.getRaftLog(), "fileLogWorker");
        findField(writer, "queue")
                .set(writer, new DataBlockingQueue<Object>("slow", SizeInBytes.valueOf(1 << 20), 1000, _ -> 1) {
                    @Override
                    public Object poll(TimeDuration timeout) throws InterruptedException {
                        Object task = super.poll(timeout);
                        Thread.sleep(task == null ? Duration.ZERO : logWriteDelay);
                        return task;
                    }
                });
    }

    void releaseCalls() {
        holdCondition = _ -> false;
    }

    void stop() throws IOException {
        if (log != null) {
            log.close();
            system.close();
            log = null;
            leaderTerm = ConsensusLog.NOT_LEADER;
        }
    }

    RatisConsensusLog getLog() {
        return log;
    }

    boolean isLeader() {
        return leaderTerm != ConsensusLog.NOT_LEADER;
    }

    void eraseDisk() throws IOException {
        FileUtils.deleteFully(config.dataDirectory());
    }

    void copyDiskTo(Path target) throws IOException {
        copyTree(config.dataDirectory(), target);
    }

    /** Repeats the copy until no other thread of this node has added, renamed or resized a file during it. */
    void copyRunningDiskTo(Path target) {
        for (int attempt = 1; ; attempt++) {
            try {
                FileUtils.deleteFully(target);
                Files.createDirectories(config.dataDirectory());
                copyDiskTo(target);
                if (listFileSizes(target).equals(listFileSizes(config.dataDirectory()))) {
                    return;
                }
            } catch (IOException | UncheckedIOException e) {
                if (attempt > 1000) {
                    throw new AssertionError("Cannot copy " + config.dataDirectory(), e);
                }
            }
        }
    }

    void restoreDiskFrom(Path source) throws IOException {
        eraseDisk();
        copyTree(source, config.dataDirectory());
    }

    @Override
    public boolean applyEntry(MetadataPosition position, byte[] entry) {
        applyPermission.join();
        LockSupport.parkNanos(applyDelay.toNanos());
        return entries.add(new String(entry, StandardCharsets.UTF_8));
    }

    @Override
    public Supplier<byte[]> captureSnapshot() {
        byte[] snapshot = String.join("\n", entries).getBytes(StandardCharsets.UTF_8);
        capturedSnapshotCount.incrementAndGet();
        return () -> {
            snapshotPermission.join();
            return snapshot;
        };
    }

    @Override
    public void restoreSnapshot(byte[] snapshot) {
        entries.clear();
        if (snapshot != null) {
            entries.addAll(new String(snapshot, StandardCharsets.UTF_8).lines().toList());
        }
    }

    @Override
    public int getFeatureLevel() {
        return featureLevel;
    }

    @Override
    public String getLineage() {
        LockSupport.parkNanos(callDelay.toNanos());
        List<String> transportMethods = StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> frame.getClassName().equals(RatisTransport.class.getName()))
                        .map(StackWalker.StackFrame::getMethodName)
                        .toList());
        if (!transportMethods.isEmpty()) {
            stepListener.run();
        }
        while (transportMethods.stream().anyMatch(holdCondition)
                && !Thread.currentThread().isInterrupted()) {
            hasHeldCall = true;
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
        return lineage;
    }

    @Override
    public void onLeadershipChanged(long term) {
        leaderTerm = term;
    }

    private static Object readField(Object owner, String name) throws ReflectiveOperationException {
        return findField(owner, name).get(owner);
    }

    private static Field findField(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static Map<Path, Long> listFileSizes(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile)
                    .collect(Collectors.toMap(
                            root::relativize, path -> path.toFile().length()));
        }
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
