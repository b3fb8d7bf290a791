package io.tierlog.cli.node;

import com.github.luben.zstd.util.Native;
import io.netty.channel.epoll.Epoll;
import io.tierlog.common.config.ConfigException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/**
 * Loads the native libraries before a node starts. Each one is unpacked into the temporary directory on first use, which
 * fails if that is missing, read-only or mounted noexec; a node would then halt at its first upload or compressed batch.
 * The lz4 library has no directory setting, and uses Java code if it cannot be loaded.
 */
public final class NativeLibraries {
    /** The system properties that select where zstd-jni, snappy-java and Netty unpack their libraries. */
    private static final List<String> DIRECTORY_PROPERTIES =
            List.of("ZstdTempFolder", "org.xerial.snappy.tempdir", "io.netty.native.workdir");

    private static final Path MEMORY_MAPPINGS = Path.of("/proc/self/maps");
    private static final Pattern UNPACKED_FILE =
            Pattern.compile("/.*(snappy-[^/]+-libsnappyjava|liblz4-java-\\d+)\\.so$");

    private NativeLibraries() {}

    /** Loads the libraries from the temporary directory, or else from {@code dataDirectory}, and deletes the unpacked files. */
    public static void loadLibraries(Path dataDirectory) throws IOException {
        Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));
        Path unpackDirectory = dataDirectory.resolve("native-libraries");
        boolean usesDataDirectory = !allowsExecution(temporaryDirectory);
        try {
            if (usesDataDirectory) {
                Files.createDirectories(unpackDirectory);
                DIRECTORY_PROPERTIES.forEach(
                        name -> System.getProperties().putIfAbsent(name, unpackDirectory.toString()));
            }
            Native.load();
            var _ = MemoryRecords.withRecords(Compression.snappy().build(), new SimpleRecord(new byte[1]));
            var _ = MemoryRecords.withRecords(Compression.lz4().build(), new SimpleRecord(new byte[1]));
            var _ = Epoll.isAvailable();
            deleteUnpackedFiles();
        } catch (KafkaException | Error e) {
            // snappy-java reports a failed load with its own subclass of Error.
            throw new ConfigException(
                    "Cannot load the compression libraries: java.io.tmpdir=%s or data.directory=%s must be writable and not mounted noexec. Name another directory with TIERLOG_JAVA_OPTIONS=-Djava.io.tmpdir=DIRECTORY (%s)"
                            .formatted(temporaryDirectory, dataDirectory, e),
                    e);
        } finally {
            Utils.delete(unpackDirectory.toFile());
        }
    }

    /** snappy-java and lz4-java delete their files only when the JVM exits normally, so each killed node would leave them. Linux only. */
    private static void deleteUnpackedFiles() throws IOException {
        if (!Files.exists(MEMORY_MAPPINGS)) {
            return;
        }
        for (String mapping : new String(Files.readAllBytes(MEMORY_MAPPINGS), StandardCharsets.UTF_8)
                .lines()
                .toList()) {
            Matcher file = UNPACKED_FILE.matcher(mapping);
            if (file.find()) {
                Files.deleteIfExists(Path.of(file.group()));
                Files.deleteIfExists(Path.of(file.group() + ".lck"));
            }
        }
    }

    private static boolean allowsExecution(Path directory) {
        try {
            Path probe = Files.createTempFile(
                    directory,
                    "tierlog",
                    null,
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            boolean executable = Files.isExecutable(probe);
            Files.delete(probe);
            return executable;
        } catch (IOException _) {
            return false;
        }
    }
}
