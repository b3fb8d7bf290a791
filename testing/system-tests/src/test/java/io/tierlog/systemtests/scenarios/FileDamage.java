package io.tierlog.systemtests.scenarios;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Damages segment files and stored objects. */
final class FileDamage {
    private FileDamage() {}

    /** Inverts the byte in the middle of the file. */
    static void invertByte(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] = (byte) ~content[content.length / 2];
        Files.write(file, content);
    }

    /** Keeps the first quarter of the file. */
    static void truncateFile(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(content, content.length / 4));
    }
}
