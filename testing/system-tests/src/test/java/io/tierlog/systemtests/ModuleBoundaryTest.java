package io.tierlog.systemtests;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.conditions.ArchConditions.accessTargetWhere;
import static com.tngtech.archunit.lang.conditions.ArchConditions.dependOnClassesThat;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchCondition;
import io.tierlog.controller.ControllerProcess;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ModuleBoundaryTest {
    /** The product's modules; each may use only those before it. */
    private static final List<String> MODULES = List.of(
            "common",
            "runtime",
            "objectstore",
            "metadata",
            "objectformat",
            "storage",
            "replication",
            "tiering",
            "coordinator",
            "controller",
            "broker",
            "link",
            "server",
            "localstore",
            "cli");

    private static final String[] PROTOCOL_LOGIC = {
        "io.tierlog.metadata..",
        "io.tierlog.objectformat..",
        "io.tierlog.storage..",
        "io.tierlog.replication..",
        "io.tierlog.tiering..",
        "io.tierlog.coordinator..",
        "io.tierlog.broker..",
        "io.tierlog.controller",
        "io.tierlog.controller.bucket.."
    };

    private static final ArchCondition<JavaClass> NONDETERMINISTIC_ACCESS = dependOnClassesThat(resideInAnyPackage(
                            "io.tierlog.runtime.system..",
                            "io.tierlog.objectstore.s3..",
                            "software.amazon..",
                            "org.apache.ratis..",
                            "io.netty.channel..",
                            "java.nio.channels..")
                    .or(belongToAnyOf(
                            Files.class,
                            Executors.class,
                            ForkJoinPool.class,
                            Thread.class,
                            Random.class,
                            SecureRandom.class,
                            SplittableRandom.class,
                            ThreadLocalRandom.class)))
            .or(accessTargetWhere(matchAccess(System.class, "nanoTime|currentTimeMillis")
                    .or(matchAccess(Instant.class, "now"))
                    .or(matchAccess(UUID.class, "randomUUID"))
                    .or(matchAccess(Math.class, "random"))
                    .or(matchAccess(
                            CompletableFuture.class, "get|join|orTimeout|completeOnTimeout|delayedExecutor|.*Async"))));

    private static final int MAX_CLASS_CYCLE_SIZE = 4;

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.tierlog");

    @Test
    void modulesUseOnlyEarlierModules() {
        for (int index = 0; index < MODULES.size() - 1; index++) {
            String[] laterPackages = MODULES.subList(index + 1, MODULES.size()).stream()
                    .map(module -> "io.tierlog." + module + "..")
                    .toArray(String[]::new);
            noClasses()
                    .that()
                    .resideInAPackage("io.tierlog." + MODULES.get(index) + "..")
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(laterPackages)
                    .check(CLASSES);
        }
    }

    @Test
    void packagesOfEachModuleHaveNoCycle() {
        assertThat(MODULES)
                .allSatisfy(module -> slices().matching("io.tierlog.(**)")
                        .should()
                        .beFreeOfCycles()
                        .check(CLASSES.that(resideInAnyPackage("io.tierlog." + module + ".."))));
    }

    @Test
    void brokerAndReplicationHaveNoLargeClassCycle() {
        assertThat(findClassCycles(CLASSES.that(resideInAnyPackage("io.tierlog.broker..", "io.tierlog.replication.."))))
                .as("for example, a stream and its subscriptions refer to each other")
                .isNotEmpty()
                .allSatisfy(cycle -> assertThat(cycle).hasSizeLessThanOrEqualTo(MAX_CLASS_CYCLE_SIZE));
    }

    @Test
    void controllerUsesNoBrokerModule() {
        noClasses()
                .that()
                .resideInAPackage("io.tierlog.controller..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "io.tierlog.storage..",
                        "io.tierlog.replication..",
                        "io.tierlog.tiering..",
                        "io.tierlog.coordinator..")
                .check(CLASSES);
    }

    @Test
    void protocolLogicUsesNoRealInputOrOutput() {
        noClasses()
                .that()
                .resideInAnyPackage(PROTOCOL_LOGIC)
                .and()
                .doNotBelongToAnyOf(ControllerProcess.class)
                .should(NONDETERMINISTIC_ACCESS)
                .check(CLASSES);
    }

    @Test
    void detectsEveryKindOfNondeterministicAccess() {
        assertThat(Violations.class.getDeclaredClasses())
                .isNotEmpty()
                .allSatisfy(type -> assertThat(noClasses()
                                .should(NONDETERMINISTIC_ACCESS)
                                .evaluate(new ClassFileImporter().importClasses(type))
                                .hasViolation())
                        .as(type.getSimpleName())
                        .isTrue());
    }

    /** Returns the sets of several source files of which each depends, directly or not, on all the others. */
    private static Set<Set<String>> findClassCycles(JavaClasses classes) {
        Map<String, Set<String>> dependencies = new HashMap<>();
        for (JavaClass type : classes) {
            type.getDirectDependenciesFromSelf()
                    .forEach(dependency -> dependencies
                            .computeIfAbsent(getTopLevelName(type), _ -> new HashSet<>())
                            .add(getTopLevelName(dependency.getTargetClass().getBaseComponentType())));
        }
        // Warshall's algorithm makes the relation transitive.
        dependencies.forEach((intermediate, indirectTargets) -> dependencies.values().stream()
                .filter(targets -> targets.contains(intermediate))
                .forEach(targets -> targets.addAll(List.copyOf(indirectTargets))));
        return dependencies.entrySet().stream()
                .map(entry -> entry.getValue().stream()
                        .filter(target ->
                                dependencies.getOrDefault(target, Set.of()).contains(entry.getKey()))
                        .collect(Collectors.toSet()))
                .filter(cycle -> cycle.size() > 1)
                .collect(Collectors.toSet());
    }

    private static String getTopLevelName(JavaClass type) {
        return type.getName().replaceFirst("\\$.*", "");
    }

    private static DescribedPredicate<JavaAccess<?>> matchAccess(Class<?> owner, String namePattern) {
        return DescribedPredicate.describe(
                owner.getSimpleName() + "." + namePattern,
                access -> access.getTargetOwner().isEquivalentTo(owner)
                        && access.getName().matches(namePattern));
    }

    /** Each class makes one forbidden access. None of them runs. */
    @SuppressWarnings({"UnusedNestedClass", "UnusedVariable"}) // Only their bytecode is inspected.
    private interface Violations {
        final class CurrentThread {
            final Object value = Thread.currentThread();
        }

        final class WallClock {
            final Object value = Instant.now();
        }

        final class ClockReference {
            final LongSupplier value = System::nanoTime;
        }

        final class LocalRandom {
            final int value = ThreadLocalRandom.current().nextInt();
        }

        final class UnseededRandom {
            final Object value = new SplittableRandom();
        }

        final class BlockingJoin {
            final Object value = new CompletableFuture<>().join();
        }

        final class RealTimeout {
            final Object value = new CompletableFuture<>().orTimeout(1, TimeUnit.SECONDS);
        }

        final class CommonPool {
            final Object value = CompletableFuture.supplyAsync(Object::new);
        }
    }
}
