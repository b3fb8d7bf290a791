package io.tierlog.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.file.Files;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ModuleBoundaryTest {
    /** The product's modules; each may use only those before it. */
    private static final List<String> MODULES = List.of(
            "common",
            "objectstore",
            "metadata",
            "objectformat",
            "storage",
            "replication",
            "tiering",
            "coordinator",
            "controller",
            "broker",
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
        "io.tierlog.controller.bucket.."
    };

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
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "io.tierlog.common.system..",
                        "io.tierlog.objectstore.s3..",
                        "software.amazon..",
                        "org.apache.ratis..",
                        "io.netty.channel..",
                        "java.nio.channels..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Files.class, Executors.class, Random.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(UUID.class, "randomUUID")
                .check(CLASSES);
    }
}
