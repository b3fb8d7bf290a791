package io.tierlog.simulatedio;

import io.tierlog.common.format.Release;
import io.tierlog.common.io.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One machine: a disk, a wall clock and at most one running process. */
public final class SimulatedNode {
    private static final int PROCESSOR_COUNT = 2;

    /** The wall-clock time at which every simulation starts: 2025-01-01T00:00:00Z. */
    public static final long INITIAL_WALL_CLOCK_MILLIS = 1_735_689_600_000L;

    final Simulation simulation;
    final int index;
    final SplittableRandom random;
    private final String name;
    private final SimulatedDisk disk;
    private final List<Throwable> fatalErrors = new ArrayList<>();
    private Predicate<Throwable> isFatalErrorAllowed = _ -> false;
    private @Nullable Predicate<String> stalledWorkerNames;
    private Predicate<String> blockedLoopNames = _ -> false;
    private long receiveDelayNanos;
    private LatencyRange workerLatency = new LatencyRange(20_000, 1_000_000);

    private long wallClockOffsetMillis;
    private boolean hasPower = true;
    private Release release = Release.CURRENT;
    private @Nullable SimulatedProcess process;

    SimulatedNode(Simulation simulation, String name, int index, SplittableRandom random) {
        this.simulation = simulation;
        this.name = name;
        this.index = index;
        this.random = random;
        this.disk = new SimulatedDisk(random.split());
    }

    /** Starts a new process and returns its environment. The node must be stopped. */
    public NodeEnvironment start() {
        if (process != null) {
            throw new IllegalStateException("node=" + name + " is already running");
        }
        hasPower = true;
        SimulatedProcess started = new SimulatedProcess(this);
        process = started;
        simulation.getNetwork().handleStart(this);
        return started.environment;
    }

    /** Installs the release of the processes that start later. */
    public void setRelease(Release newRelease) {
        release = newRelease;
    }

    public Release getRelease() {
        return release;
    }

    /** Kills the process, if one runs. Its connections close, and unsynced writes stay in the page cache. */
    public void crash() {
        terminateProcess(false);
    }

    /** Cuts the power: each file's unsynced writes are lost, kept or torn at random, and connections may go silent. */
    public void losePower() {
        losePower(PowerLossMode.RANDOM);
    }

    public void losePower(PowerLossMode mode) {
        terminateProcess(random.nextInt(4) != 0);
        hasPower = false;
        disk.applyPowerLoss(mode);
    }

    /** Crashes the process during the {@code operationCount}-th modifying disk operation from now, counted from 1. */
    public void crashAtDiskOperation(int operationCount) {
        disk.scheduleCrash(operationCount, this::crash);
    }

    /** Cuts the power during the {@code operationCount}-th modifying disk operation from now, counted from 1. */
    public void losePowerAtDiskOperation(int operationCount, PowerLossMode mode) {
        disk.scheduleCrash(operationCount, () -> losePower(mode));
    }

    /** Freezes the process, if one runs, as SIGSTOP does. Its clocks continue. */
    public void pause() {
        if (process != null) {
            process.setPaused(true);
        }
    }

    public void resume() {
        if (process != null) {
            process.setPaused(false);
        }
    }

    /** Defers the tasks of all workers, as a hanging disk does, until {@link #resumeWorkers}. */
    public void stallWorkers() {
        stallWorkers(_ -> true);
    }

    /** Defers the tasks of the workers whose name matches, until {@link #resumeWorkers}. */
    public void stallWorkers(Predicate<String> workerNames) {
        resumeWorkers();
        stalledWorkerNames = workerNames;
    }

    public void resumeWorkers() {
        stalledWorkerNames = null;
        if (process != null) {
            process.requeueDeferredEvents();
        }
    }

    /** Defers the tasks of the event loops whose name matches, as a task that does not return would, and resumes the others. */
    public void setBlockedLoops(Predicate<String> loopNames) {
        blockedLoopNames = loopNames;
        if (process != null) {
            process.requeueDeferredEvents();
        }
    }

    /** Sets the duration of a worker task; the default is 20 microseconds to 1 ms. */
    public void setWorkerLatency(Duration minimum, Duration maximum) {
        workerLatency = new LatencyRange(minimum, maximum);
    }

    /** Adds {@code delay} to the latency of each frame that this node receives. */
    public void setReceiveDelay(Duration delay) {
        receiveDelayNanos = delay.toNanos();
    }

    long getReceiveDelayNanos() {
        return receiveDelayNanos;
    }

    /** Moves the wall clock by {@code shift}, which may be negative. */
    public void shiftWallClock(Duration shift) {
        wallClockOffsetMillis += shift.toMillis();
    }

    /** Moves the monotonic clock of the running process ahead. No real clock does that; it serves to plant a fault. */
    public void advanceMonotonicClock(Duration shift) {
        getProcess().monotonicOriginNanos += shift.toNanos();
    }

    /** Lets the fatal errors that match crash the node without failing the simulation. */
    public void allowFatalErrors(Predicate<Throwable> isAllowed) {
        isFatalErrorAllowed = isAllowed;
    }

    /** Returns the fatal errors of all processes so far. */
    public List<Throwable> getFatalErrors() {
        return Collections.unmodifiableList(fatalErrors);
    }

    /** Returns the environment of the running process. */
    public NodeEnvironment getEnvironment() {
        return getProcess().environment;
    }

    public String getName() {
        return name;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public boolean isRunning() {
        return process != null;
    }

    public boolean isPaused() {
        return process != null && process.isPaused();
    }

    public long getWallClockMillis() {
        return INITIAL_WALL_CLOCK_MILLIS + wallClockOffsetMillis + simulation.getNowNanos() / 1_000_000;
    }

    @Override
    public String toString() {
        return name;
    }

    SimulatedProcess getProcess() {
        if (process == null) {
            throw new IllegalStateException("node=" + name + " is not running");
        }
        return process;
    }

    boolean hasPower() {
        return hasPower;
    }

    int getProcessorCount() {
        return PROCESSOR_COUNT;
    }

    long drawWorkerLatencyNanos() {
        return workerLatency.drawNanos(random);
    }

    boolean isLoopBlocked(String loopName) {
        return blockedLoopNames.test(loopName);
    }

    boolean isWorkerStalled(String workerName) {
        return stalledWorkerNames != null && stalledWorkerNames.test(workerName);
    }

    void handleFatalError(Throwable error) {
        fatalErrors.add(error);
        crash();
        if (!isFatalErrorAllowed.test(error)) {
            simulation.reportFailure("Fatal error on node=" + name, error);
        }
    }

    private void terminateProcess(boolean isSilent) {
        SimulatedProcess terminated = process;
        if (terminated != null) {
            process = null;
            terminated.terminate();
            disk.handleProcessExit();
            simulation.getNetwork().handleTermination(terminated, isSilent);
        }
    }
}
