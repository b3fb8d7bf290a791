package io.tierlog.systemtests.runner;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Runs each job once, in the given order. Jobs that need exclusive CPUs come first, on the highest CPUs. The other jobs share
 * the remaining CPUs, and all of them once the exclusive jobs have ended. CPUs that are added to the affinity mask are shared too.
 */
final class JobScheduler {
    /** The ten JVMs and the clients of a history test starve on four CPUs; see journal/ci-layout.md. */
    private static final int CPUS_PER_EXCLUSIVE_JOB = 8;

    /** On a machine that has them beside one exclusive job. */
    private static final int MIN_SHARED_CPU_COUNT = 4;

    /** With this many shared CPUs for each job, a job starts regardless of the load. */
    private static final double MAX_CPUS_PER_SHARED_JOB = 4;

    private static final double MIN_CPUS_PER_SHARED_JOB = 1.5;

    /** Between these bounds, one job starts in each interval in which this share of the shared CPUs' time was idle. */
    private static final double MIN_IDLE_SHARE = 0.25;

    /** Fewer jobs save less time than the class data archive takes to create. */
    private static final int MIN_JOB_COUNT_FOR_ARCHIVE = 30;

    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final JobLauncher launcher;
    private final Deque<TestJob> exclusiveJobs = new ArrayDeque<>();
    private final Deque<TestJob> sharedJobs = new ArrayDeque<>();
    private final Set<Integer> knownCpus = new HashSet<>(Cpus.listAllowedCpus());
    private final TreeSet<Integer> sharedCpus = new TreeSet<>(knownCpus);
    private final Deque<List<Integer>> freeCpuSets = new ArrayDeque<>();

    /** The exclusive CPUs of each running job, which are none for a job on the shared CPUs. */
    private final Map<JobLauncher.RunningJob, List<Integer>> runningJobs = new HashMap<>();

    JobScheduler(List<TestJob> jobs, JobLauncher launcher) throws IOException {
        this.launcher = launcher;
        jobs.forEach(job -> (job.needsExclusiveCpus() ? exclusiveJobs : sharedJobs).add(job));
        int reservableCount = sharedJobs.isEmpty() ? sharedCpus.size() : sharedCpus.size() - MIN_SHARED_CPU_COUNT;
        for (int index = 0; index < Math.max(1, reservableCount / CPUS_PER_EXCLUSIVE_JOB); index++) {
            List<Integer> cpuSet =
                    sharedCpus.reversed().stream().limit(CPUS_PER_EXCLUSIVE_JOB).toList();
            cpuSet.forEach(sharedCpus::remove);
            freeCpuSets.add(cpuSet);
        }
    }

    List<TestJob.Result> runJobs() throws IOException, InterruptedException {
        if (sharedJobs.size() >= MIN_JOB_COUNT_FOR_ARCHIVE) {
            // The first exclusive jobs do not wait for the archive, unless they would leave it no CPU.
            if (!sharedCpus.isEmpty()) {
                startExclusiveJobs();
            }
            launcher.createClassArchive(sharedCpus.isEmpty() ? knownCpus : sharedCpus);
        }
        List<TestJob.Result> results = new ArrayList<>();
        while (!exclusiveJobs.isEmpty() || !sharedJobs.isEmpty() || !runningJobs.isEmpty()) {
            Cpus.listAllowedCpus().stream().filter(knownCpus::add).forEach(sharedCpus::add);
            startExclusiveJobs();
            double idleShare = measureIdleShare();
            for (JobLauncher.RunningJob job : List.copyOf(runningJobs.keySet())) {
                if (job.hasEnded()) {
                    freeCpuSets.add(runningJobs.remove(job));
                    freeCpuSets.removeIf(List::isEmpty);
                    results.add(job.collectResult());
                }
            }
            startSharedJob(idleShare);
        }
        return results;
    }

    private void startExclusiveJobs() throws IOException {
        while (!freeCpuSets.isEmpty()) {
            List<Integer> cpuSet = freeCpuSets.remove();
            if (exclusiveJobs.isEmpty()) {
                sharedCpus.addAll(cpuSet);
            } else {
                runningJobs.put(launcher.startJob(exclusiveJobs.remove(), cpuSet), cpuSet);
            }
        }
    }

    private void startSharedJob(double idleShare) throws IOException {
        long runningCount = runningJobs.values().stream().filter(List::isEmpty).count();
        double cpusPerJob = sharedCpus.size() / (runningCount + 1.0);
        boolean hasCapacity = (runningCount == 0 && !sharedCpus.isEmpty())
                || cpusPerJob >= MAX_CPUS_PER_SHARED_JOB
                || (cpusPerJob >= MIN_CPUS_PER_SHARED_JOB && idleShare >= MIN_IDLE_SHARE);
        if (hasCapacity && !sharedJobs.isEmpty()) {
            runningJobs.put(launcher.startJob(sharedJobs.remove(), sharedCpus), List.of());
        }
    }

    /** Waits for {@link #INTERVAL}, and returns the share of that time in which the shared CPUs were idle. */
    private double measureIdleShare() throws IOException, InterruptedException {
        double[] startSeconds = Cpus.readIdleSeconds();
        Thread.sleep(INTERVAL);
        double[] endSeconds = Cpus.readIdleSeconds();
        return sharedCpus.stream()
                        .mapToDouble(cpu -> endSeconds[cpu] - startSeconds[cpu])
                        .average()
                        .orElse(0)
                / INTERVAL.toSeconds();
    }
}
