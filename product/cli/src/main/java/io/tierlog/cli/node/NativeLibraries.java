package io.tierlog.cli.node;

import com.github.luben.zstd.util.Native;
import io.netty.channel.epoll.Epoll;
import io.tierlog.common.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/**
 * Loads the native libraries before a node starts. Each one is unpacked into the temporary directory on first use, which
 * fails if that is missing, read-only or mounted noexec; a node would then halt at its first upload or compressed batch.
 * The lz4 library needs no preparation, because it falls back to Java code.
 */
public final class NativeLibraries {
    /** The system properties that select where zstd-jni, snappy-java and Netty unpack their libraries. */
    private static final List<String> DIRECTORY_PROPERTIES =
            List.of("ZstdTempFolder", "org.xerial.snappy.tempdir", "io.netty.native.workdir");

    private NativeLibraries() {}

    /** Loads the libraries from the temporary directory, or else from {@code dataDirectory}, and leaves no file in the latter. */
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
            var _ = Epoll.isAvailable();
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
