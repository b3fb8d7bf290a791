package io.tierlog.simulation;

import ch.qos.logback.classic.Level;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.fault.FaultKind;
import io.tierlog.simulation.fault.Incident;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code scripts/simulate}. */
@Command(
        name = "simulate",
        mixinStandardHelpOptions = true,
        description = "Runs whole clusters under random faults, each on one thread from one seed.")
public final class SimulatorCommand implements Callable<Integer> {
    @Option(names = "--seed", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed;

    @Option(
            names = "--count",
            description = "The number of seeds. A single seed is replayed with its log (default: ${DEFAULT-VALUE}).")
    private long seedCount = 1;

    @Option(names = "--max-failures", description = "Stop after this many failed seeds (default: ${DEFAULT-VALUE}).")
    private int maxFailureCount = 10;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "KIND",
            description = "Make these kinds half of each seed's faults: ${COMPLETION-CANDIDATES}.")
    private Set<FaultKind> requiredKinds = Set.of();

    @Option(
            names = "--incidents",
            split = ",",
            paramLabel = "INCIDENT",
            description = "Draw each seed's incident from these: ${COMPLETION-CANDIDATES}.")
    private List<Incident> incidents = Incident.getDefaultIncidents();

    @Option(names = "--trace", description = "Also log what consumers receive.")
    private boolean tracesClients;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulatorCommand()).execute(arguments));
    }

    @Override
    public Integer call() {
        if (seedCount == 1) {
            replaySeed();
            return 0;
        }
        SortedMap<Long, AssertionError> failures =
                SeedBatch.runSeeds(firstSeed, seedCount, maxFailureCount, getSelection());
        System.out.println(
                failures.isEmpty()
                        ? "All %d seeds from %d on passed.".formatted(seedCount, firstSeed)
                        : "Failed seeds: " + failures.keySet());
        return failures.isEmpty() ? 0 : 1;
    }

    private FaultSelection getSelection() {
        return new FaultSelection(requiredKinds, incidents);
    }

    private void replaySeed() {
        ((ch.qos.logback.classic.Logger) LoggerFactory.getLogger("io.tierlog"))
                .setLevel(tracesClients ? Level.TRACE : Level.DEBUG);
        SeedRun run = new SeedRun(firstSeed, getSelection());
        Simulation simulation = run.getSimulation();
        simulation.addEventHook(() -> MDC.put("timeMs", Long.toString(simulation.getNowNanos() / 1_000_000)));
        run.executeRun();
        System.out.printf("Seed %d passed after %d events.%n", firstSeed, simulation.getEventCount());
    }
}
