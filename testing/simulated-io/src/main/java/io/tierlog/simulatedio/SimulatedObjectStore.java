package io.tierlog.simulatedio;

import io.tierlog.objectstore.ObjectStore;
import io.tierlog.simulatedio.StoreCall.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The object store service that all nodes share: its bucket, its timing and its faults. */
public final class SimulatedObjectStore {
    private record ScriptedFault(Operation operation, StoreFault fault) {}

    final Simulation simulation;
    final RandomGenerator random;
    LatencyRange latency = new LatencyRange(1_000_000, 10_000_000);
    LatencyRange lateApplyDelay = new LatencyRange(0, 20_000_000_000L);
    long callTimeoutNanos = 10_000_000_000L;
    Predicate<String> undeletableKeys = _ -> false;
    private final SimulatedBucket bucket = new SimulatedBucket();
    private final Map<StoreFault, Double> faultProbabilities = new EnumMap<>(StoreFault.class);
    private final List<ScriptedFault> scriptedFaults = new ArrayList<>();
    private final List<Consumer<StoreCall>> callListeners = new ArrayList<>();
    private final List<Runnable> heldCalls = new ArrayList<>();
    private final long[] callCounts = new long[Operation.values().length];
    private final Link uploadLink = new Link();
    private final Link downloadLink = new Link();
    private Function<StoreCall, StoreFault> faultInjector = _ -> StoreFault.NONE;
    private Predicate<StoreCall> holdCondition = _ -> false;
    private boolean hasOutage;

    SimulatedObjectStore(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
    }

    /** Returns a client for the running process of {@code node}. After a crash its calls may take effect, but never complete. */
    public ObjectStore createClient(SimulatedNode node) {
        return new SimulatedStoreClient(this, new SimulatedThread(node.getProcess(), "object-store"));
    }

    /** Returns a client that belongs to no node. */
    public ObjectStore createClient() {
        return new SimulatedStoreClient(this, null);
    }

    public SimulatedBucket getBucket() {
        return bucket;
    }

    /** Sets the delay of a request, and of a response; the default is 1 to 10 ms. */
    public void setLatency(Duration minimum, Duration maximum) {
        latency = new LatencyRange(minimum, maximum);
    }

    /** Sets the time after which a hanging call fails; the default is 10 s. */
    public void setCallTimeout(Duration timeout) {
        callTimeoutNanos = timeout.toNanos();
    }

    /** Sets how long after its timeout a call with {@link StoreFault#APPLY_LATE} takes effect; the default is 0 to 20 s. */
    public void setLateApplyDelay(Duration minimum, Duration maximum) {
        lateApplyDelay = new LatencyRange(minimum, maximum);
    }

    /** Limits the uploads of all clients together; {@link Long#MAX_VALUE} removes the limit. */
    public void setUploadBytesPerSecond(long bytesPerSecond) {
        uploadLink.bytesPerSecond = bytesPerSecond;
    }

    /** Limits the ranged reads of all clients together; {@link Long#MAX_VALUE} removes the limit. */
    public void setDownloadBytesPerSecond(long bytesPerSecond) {
        downloadLink.bytesPerSecond = bytesPerSecond;
    }

    /** Makes every new call fail with {@link StoreFault#UNAVAILABLE}. */
    public void setOutage(boolean hasOutage) {
        this.hasOutage = hasOutage;
    }

    public void setFaultProbability(StoreFault fault, double probability) {
        faultProbabilities.put(fault, probability);
    }

    /** Applies {@code fault} to the next call of {@code operation}. Repeated calls queue up. */
    public void failNextCall(Operation operation, StoreFault fault) {
        scriptedFaults.add(new ScriptedFault(operation, fault));
    }

    /** Chooses the fault of each call, for example by node or key. */
    public void setFaultInjector(Function<StoreCall, StoreFault> faultInjector) {
        this.faultInjector = faultInjector;
    }

    /** Makes a deletion report the keys that match as not deleted. */
    public void setUndeletableKeys(Predicate<String> undeletableKeys) {
        this.undeletableKeys = undeletableKeys;
    }

    /** Holds the new calls that match, before they take effect and without a timeout, until {@link #releaseCalls}. */
    public void holdCalls(Predicate<StoreCall> holdCondition) {
        this.holdCondition = holdCondition;
    }

    public void releaseCalls() {
        holdCondition = _ -> false;
        heldCalls.forEach(Runnable::run);
        heldCalls.clear();
    }

    public int getHeldCallCount() {
        return heldCalls.size();
    }

    /** Removes every fault and bandwidth limit, and releases the held calls. */
    public void clearFaults() {
        hasOutage = false;
        faultProbabilities.clear();
        scriptedFaults.clear();
        faultInjector = _ -> StoreFault.NONE;
        undeletableKeys = _ -> false;
        setUploadBytesPerSecond(Long.MAX_VALUE);
        setDownloadBytesPerSecond(Long.MAX_VALUE);
        releaseCalls();
    }

    /** Registers a listener that sees each call when it is made. */
    public void addCallListener(Consumer<StoreCall> listener) {
        callListeners.add(listener);
    }

    /** Returns the number of calls of {@code operation} so far, failed ones included. */
    public long getCallCount(Operation operation) {
        return callCounts[operation.ordinal()];
    }

    void admitCall(StoreCall call, Runnable continuation) {
        callCounts[call.operation().ordinal()]++;
        callListeners.forEach(listener -> listener.accept(call));
        if (holdCondition.test(call)) {
            heldCalls.add(continuation);
        } else {
            continuation.run();
        }
    }

    StoreFault drawFault(StoreCall call) {
        if (hasOutage) {
            return StoreFault.UNAVAILABLE;
        }
        for (int index = 0; index < scriptedFaults.size(); index++) {
            if (scriptedFaults.get(index).operation == call.operation()) {
                return scriptedFaults.remove(index).fault;
            }
        }
        StoreFault injected = faultInjector.apply(call);
        if (injected != StoreFault.NONE) {
            return injected;
        }
        double sample = random.nextDouble();
        for (Map.Entry<StoreFault, Double> entry : faultProbabilities.entrySet()) {
            sample -= entry.getValue();
            if (sample < 0) {
                return entry.getKey();
            }
        }
        return StoreFault.NONE;
    }

    /** Reserves bandwidth for {@code call} and returns the time at which its transfer ends. */
    long reserveTransfer(StoreCall call) {
        Link link = call.operation() == Operation.GET ? downloadLink : uploadLink;
        if (call.sizeBytes() == 0 || link.bytesPerSecond == Long.MAX_VALUE) {
            return simulation.getNowNanos();
        }
        link.busyUntilNanos = Math.max(link.busyUntilNanos, simulation.getNowNanos())
                + call.sizeBytes() * 1_000_000_000L / link.bytesPerSecond;
        return link.busyUntilNanos;
    }

    private static final class Link {
        long bytesPerSecond = Long.MAX_VALUE;
        long busyUntilNanos;
    }
}
