package io.tierlog.runtime.system;

import io.tierlog.runtime.security.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.LoggerFactory;

/** The exclusive use of a data directory. The operating system releases it when the process ends. */
public final class DirectoryLock implements Closeable {
    public static final String FILE_NAME = "node.lock";

    private final FileChannel channel;

    private DirectoryLock(FileChannel channel) {
        this.channel = channel;
    }

    /** Creates {@code directory} if needed, makes it private and locks it, or throws if another node has locked it. */
    public static DirectoryLock acquire(Path directory) throws IOException {
        new FileSystemDisk().createDirectoriesDurably(directory);
        restrictAccess(directory);
        FileChannel channel =
                FileChannel.open(directory.resolve(FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (channel.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
            return new DirectoryLock(channel);
        } catch (OverlappingFileLockException e) {
            channel.close();
            throw new IOException("Another node is using data.directory=" + directory, e);
        }
    }

    /** The directory holds users' records or their credentials. A mount point may belong to another user. */
    private static void restrictAccess(Path directory) {
        try {
            PrivateFiles.restrictDirectory(directory);
        } catch (IOException e) {
            LoggerFactory.getLogger(DirectoryLock.class)
                    .warn("Cannot make data.directory={} private to its owner: {}", directory, e.toString());
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
