package io.tierlog.systemtests.clients;

import io.tierlog.systemtests.harness.Programs;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;

/** The class paths of {@code external-jars.xml}, which hold none of Tierlog's own classes or dependencies. */
enum KafkaRelease {
    /** The client of Kafka 3. */
    KAFKA_3("kafka-3"),
    /** The client, the tools and Connect of Kafka 4. */
    KAFKA_4("kafka-4");

    private final String profile;

    KafkaRelease(String profile) {
        this.profile = profile;
    }

    ProcessBuilder createJavaProcess(String mainClass) {
        Path jarDirectory = Programs.TOOLS_DIRECTORY.resolve("maven").resolve(profile);
        if (!Files.isDirectory(jarDirectory)) {
            throw new AssertionError(jarDirectory + " does not exist; run scripts/install-tools");
        }
        return new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                jarDirectory.resolve("*") + File.pathSeparator + "target/test-classes",
                mainClass);
    }
}
