package io.tierlog.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import io.tierlog.cli.support.RotatingLogFile;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Logs to stderr: Tierlog at the level in TIERLOG_LOG_LEVEL (default INFO), libraries at WARN. The system property
 * {@value RotatingLogFile#FILE_PROPERTY} selects a file instead, and {@code logback.configurationFile} replaces this configuration.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
    static final String LEVEL_VARIABLE = "TIERLOG_LOG_LEVEL";

    /** Control characters are replaced, so that a client's text cannot forge a log line. */
    private static final String PATTERN =
            "%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %-5level [%thread] %logger{0}: %replace(%msg){'\\p{Cntrl}', ' '}%n";

    @Override
    public ExecutionStatus configure(LoggerContext loggerContext) {
        if (System.getProperty("logback.configurationFile") != null) {
            return ExecutionStatus.INVOKE_NEXT_IF_ANY;
        }
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(loggerContext);
        encoder.setPattern(PATTERN);
        encoder.start();
        String file = System.getProperty(RotatingLogFile.FILE_PROPERTY);
        OutputStreamAppender<ILoggingEvent> appender = file == null
                ? createStderrAppender(loggerContext)
                : RotatingLogFile.createAppender(loggerContext, Path.of(file), RotatingLogFile.MAX_FILE_BYTES);
        appender.setEncoder(encoder);
        appender.start();
        if (!appender.isStarted()) {
            System.err.printf("tierlog: cannot write %s=%s; logging to stderr%n", RotatingLogFile.FILE_PROPERTY, file);
            appender = createStderrAppender(loggerContext);
            appender.setEncoder(encoder);
            appender.start();
        }
        loggerContext.getLogger("ROOT").addAppender(appender);
        loggerContext.getLogger("ROOT").setLevel(Level.WARN);
        loggerContext.getLogger("io.tierlog").setLevel(Level.toLevel(System.getenv(LEVEL_VARIABLE), Level.INFO));
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    private static ConsoleAppender<ILoggingEvent> createStderrAppender(LoggerContext loggerContext) {
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(loggerContext);
        appender.setTarget("System.err");
        return appender;
    }

    static void disableLogger(String name) {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).getLogger(name).setLevel(Level.OFF);
    }
}
