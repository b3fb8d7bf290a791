package io.tierlog.common.format;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * Separates damage of a local file from other failures. Damage authorizes discarding the file, so every failure that is
 * not recognized, such as a missing permission or an exhausted descriptor limit, refuses the start or is retried.
 */
public final class DamageClassifier {
    /** The texts of EIO, EBADMSG and EUCLEAN. The JDK exposes no error numbers. */
    private static final List<String> MEDIUM_ERRORS =
            List.of("Input/output error", "Bad message", "Structure needs cleaning");

    private DamageClassifier() {}

    /** Returns whether {@code error} reports a wrong checksum, a short or missing file, or a read error of the medium. */
    public static boolean indicatesDamage(IOException error) {
        if (error instanceof CorruptDataException
                || error instanceof NoSuchFileException
                || error instanceof EOFException) {
            return true;
        }
        String reason = error instanceof FileSystemException failure ? failure.getReason() : error.getMessage();
        return reason != null && MEDIUM_ERRORS.stream().anyMatch(reason::startsWith);
    }
}
