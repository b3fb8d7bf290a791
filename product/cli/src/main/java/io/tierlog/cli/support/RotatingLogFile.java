package io.tierlog.cli.support;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Context;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.RollingPolicyBase;
import ch.qos.logback.core.rolling.RolloverFailure;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.util.FileSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Rotates a log file into {@code FILE.1} to {@code FILE.4}. It copies and truncates the file instead of renaming it, because
 * the process's stderr, which gets the JVM's fatal errors, may be open on the same file.
 */
public final class RotatingLogFile extends RollingPolicyBase {
    /** The system property that names the file. */
    public static final String FILE_PROPERTY = "tierlog.log.file";

    public static final long MAX_FILE_BYTES = 10 << 20;

    private static final int ARCHIVE_COUNT = 4;

    private final Path file;

    private RotatingLogFile(Path file) {
        this.file = file;
    }

    /** Returns an appender that needs an encoder and has not been started. */
    public static RollingFileAppender<ILoggingEvent> createAppender(Context context, Path file, long maxFileBytes) {
        RollingFileAppender<ILoggingEvent> appender = new RollingFileAppender<>();
        appender.setContext(context);
        appender.setFile(file.toString());
        appender.setRollingPolicy(new RotatingLogFile(file));
        SizeBasedTriggeringPolicy<ILoggingEvent> trigger = new SizeBasedTriggeringPolicy<>();
        trigger.setMaxFileSize(new FileSize(maxFileBytes));
        // By default the size is checked once a minute.
        trigger.setCheckIncrement(ch.qos.logback.core.util.Duration.buildByMilliseconds(0));
        trigger.start();
        appender.setTriggeringPolicy(trigger);
        return appender;
    }

    @Override
    public String getActiveFileName() {
        return file.toString();
    }

    @Override
    public void rollover() {
        try {
            for (int index = ARCHIVE_COUNT - 1; index >= 1; index--) {
                if (Files.exists(getArchive(index))) {
                    Files.move(getArchive(index), getArchive(index + 1), StandardCopyOption.REPLACE_EXISTING);
                }
            }
            Files.copy(file, getArchive(1));
            Files.write(file, new byte[0]);
        } catch (IOException e) {
            throw new RolloverFailure("Cannot rotate file=" + file, e);
        }
    }

    private Path getArchive(int index) {
        return Path.of(file + "." + index);
    }
}
