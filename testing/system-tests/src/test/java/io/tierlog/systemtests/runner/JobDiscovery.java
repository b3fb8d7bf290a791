package io.tierlog.systemtests.runner;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.platform.engine.TestTag;
import org.junit.platform.engine.discovery.ClassNameFilter;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** Finds the system tests, and groups the selected ones into jobs. */
final class JobDiscovery {
    /** The seconds of each long job. A missing or outdated entry changes only the order. */
    private static final Path DURATIONS_FILE = Path.of("durations.properties");

    private static final int DEFAULT_EXPECTED_SECONDS = 60;

    /** A test method, which may be parameterized. */
    record TestMethod(String className, String methodName, String uniqueId, Set<TestTag> tags) {
        boolean hasTag(String tag) {
            return tags.contains(TestTag.create(tag));
        }

        /** {@code pattern} is {@code CLASS} or {@code CLASS#METHOD}, each a glob. */
        boolean matchesPattern(String pattern) {
            return FileSystems.getDefault()
                    .getPathMatcher("glob:" + (pattern.contains("#") ? pattern : pattern + "#*"))
                    .matches(Path.of(className + "#" + methodName));
        }
    }

    private JobDiscovery() {}

    static List<TestMethod> findTestMethods() {
        TestPlan plan = LauncherFactory.create()
                .discover(LauncherDiscoveryRequestBuilder.request()
                        .selectors(DiscoverySelectors.selectPackage("io.tierlog.systemtests"))
                        // The generators of stored data sets are JUnit classes too.
                        .filters(ClassNameFilter.includeClassNamePatterns(".*Test"))
                        .build());
        List<TestMethod> methods = new ArrayList<>();
        for (TestIdentifier engine : plan.getRoots()) {
            for (TestIdentifier testClass : plan.getChildren(engine)) {
                String className = ((ClassSource) testClass.getSource().orElseThrow())
                        .getJavaClass()
                        .getSimpleName();
                for (TestIdentifier test : plan.getDescendants(testClass)) {
                    // A test of another engine, such as an ArchUnit field, has no MethodSource.
                    String methodName = test.getSource().orElse(null) instanceof MethodSource source
                            ? source.getMethodName()
                            : test.getDisplayName();
                    if (plan.getChildren(test).isEmpty()) {
                        methods.add(new TestMethod(className, methodName, test.getUniqueId(), test.getTags()));
                    }
                }
            }
        }
        return methods;
    }

    /** Returns the jobs of those {@code methods} that {@code filter} accepts, the longest first. */
    static List<TestJob> createJobs(List<TestMethod> methods, Predicate<TestMethod> filter) throws IOException {
        Properties durations = new Properties();
        try (var reader = Files.newBufferedReader(DURATIONS_FILE)) {
            durations.load(reader);
        }
        Map<String, List<TestMethod>> methodsByJobName = new LinkedHashMap<>();
        for (TestMethod method : methods.stream().filter(filter).toList()) {
            String name = method.hasTag(TestTags.EXCLUSIVE_CPUS)
                    ? method.className() + "#" + method.methodName()
                    : method.className();
            methodsByJobName.computeIfAbsent(name, _ -> new ArrayList<>()).add(method);
        }
        return methodsByJobName.entrySet().stream()
                .map(entry -> new TestJob(
                        entry.getKey(),
                        entry.getValue().stream().map(TestMethod::uniqueId).toList(),
                        entry.getValue().getFirst().hasTag(TestTags.EXCLUSIVE_CPUS),
                        Integer.parseInt(
                                durations.getProperty(entry.getKey(), Integer.toString(DEFAULT_EXPECTED_SECONDS)))))
                .sorted(Comparator.comparingInt(TestJob::expectedSeconds)
                        .reversed()
                        .thenComparing(TestJob::name))
                .toList();
    }
}
