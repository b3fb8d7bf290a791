package io.tierlog.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierlog.common.system.SystemEnvironment;
import io.tierlog.server.CodecPreloader;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.slf4j.LoggerFactory;

/**
 * Loads the classes that {@code bin/create-class-archive} archives. It connects to nothing and writes no data, so that it
 * can run during a build or an installation. See journal/restart.md.
 */
public final class ClassArchiveTraining {
    private static final String CLASS_SUFFIX = ".class";

    private ClassArchiveTraining() {}

    public static void main(String[] arguments) throws IOException, ClassNotFoundException {
        LoggerFactory.getILoggerFactory();
        TierlogCommand.createCommandLine().getUsageMessage();
        CodecPreloader.preloadCodecs();
        new ObjectMapper().writeValueAsString(Map.of("values", List.of(1)));
        try (SystemEnvironment system = SystemEnvironment.create()) {
            system.getEnvironment().threads().createEventLoop("training");
            system.getEnvironment().allocator().buffer().release();
            system.getEnvironment().disk().allocateAlignedBuffer(1);
        }
        for (String jarPath : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            loadTierlogClasses(jarPath);
        }
    }

    private static void loadTierlogClasses(String jarPath) throws IOException, ClassNotFoundException {
        try (ZipFile jar = new ZipFile(jarPath)) {
            for (String name : jar.stream().map(ZipEntry::getName).toList()) {
                if (name.startsWith("io/tierlog/") && name.endsWith(CLASS_SUFFIX)) {
                    String className = name.substring(0, name.length() - CLASS_SUFFIX.length())
                            .replace('/', '.');
                    Class.forName(className, false, ClassLoader.getSystemClassLoader());
                }
            }
        }
    }
}
