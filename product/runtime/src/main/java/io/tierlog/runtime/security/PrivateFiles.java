package io.tierlog.runtime.security;

import io.tierlog.common.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;

/** Reads and writes the files that hold secrets. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /**
     * Reads the file that {@code settingName} names, unless other users can access it. A file of root may be readable by
     * its group, which is how service managers and container platforms provide secrets.
     */
    public static byte[] readFile(String settingName, Path file) {
        try {
            PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
            String permissions = PosixFilePermissions.toString(attributes.permissions());
            if (!permissions.matches(attributes.owner().getName().equals("root") ? "...[r-]-----" : "...------")) {
                throw new ConfigException("%s=%s has permissions=%s, so other users can access it; run chmod 600 on it"
                        .formatted(settingName, file, permissions));
            }
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw new ConfigException("Cannot read %s=%s: %s".formatted(settingName, file, e), e);
        }
    }

    /** Creates a file that only its owner can access; fails if it exists. */
    public static void createFile(Path file, String text) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, text, StandardOpenOption.SYNC);
    }

    public static void restrictDirectory(Path directory) throws IOException {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
}
