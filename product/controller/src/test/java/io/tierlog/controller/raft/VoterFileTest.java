package io.tierlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Disk;
import io.tierlog.runtime.system.FileSystemDisk;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import io.tierlog.simulatedio.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoterFileTest {
    @TempDir
    Path directory;

    @Test
    void detectsEveryFlippedBitOutsideTheTerm() throws IOException {
        byte[] content = encodeEntry(3, 300, "1-initial", "2-initial", "3-initial");
        VoterFile file = storeCopy(content);
        // Byte 1 is the term, which Ratis does not use.
        for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
            if (bitIndex / Byte.SIZE != 1) {
                byte[] damaged = content.clone();
                damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << bitIndex % Byte.SIZE);
                writeFile(damaged);
                assertThat(catchThrowable(file::verifyFile))
                        .as("bitIndex=%d", bitIndex)
                        .isInstanceOf(CorruptDataException.class);
            }
        }
    }

    @Test
    void acceptsEachEntryThatACrashCanLeaveBesideTheCopy() throws IOException {
        VoterFile file = storeCopy(encodeEntry(0, 1, "1-a", "2-a"));
        for (byte[] successor : List.of(
                encodeEntry(0, 5, "1-a", "2-a"),
                encodeEntry(2, 5, "2-a", "1-a"),
                encodeEntry(3, 9, "2-a", "1-a"),
                encodeEntry(3, 12, "1-a", "2-a", "3-a"),
                encodeEntry(3, 9, "1-a", "2-a"))) {
            writeFile(successor);
            assertThatCode(file::verifyFile).doesNotThrowAnyException();
        }
    }

    @Test
    void acceptsOrRefusesMutatedFiles() {
        byte[] content = encodeEntry(3, 300, "1-initial", "2-initial", "3-initial");
        FuzzRunner.runDecoders(Map.of("voter file", random -> {
            Disk disk = new Simulation(1).createNode("controller").getDisk().getFileAccess();
            disk.createDirectories(directory);
            VoterFile file = new VoterFile(disk, directory);
            disk.replaceFile(directory.resolve("raft-meta.conf"), content);
            file.updateCopy();
            disk.replaceFile(directory.resolve("raft-meta.conf"), Mutations.mutateBytes(content, random));
            file.verifyFile();
        }));
    }

    private VoterFile storeCopy(byte[] content) throws IOException {
        writeFile(content);
        VoterFile file = new VoterFile(new FileSystemDisk(), directory);
        file.updateCopy();
        return file;
    }

    private void writeFile(byte[] content) throws IOException {
        Files.write(directory.resolve("raft-meta.conf"), content);
    }

    private static byte[] encodeEntry(long term, long index, String... peerIds) {
        var configuration = RaftConfigurationProto.newBuilder();
        for (String peerId : peerIds) {
            configuration.addPeers(RaftPeerProto.newBuilder().setId(ByteString.copyFromUtf8(peerId)));
        }
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(configuration)
                .build()
                .toByteArray();
    }
}
