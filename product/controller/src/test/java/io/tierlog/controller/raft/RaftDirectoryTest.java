package io.tierlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.format.FeatureLevels;
import io.tierlog.controller.raft.RaftDirectory.Identity;
import io.tierlog.runtime.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftDirectoryTest {
    private static final int FINALIZED_LEVEL = FeatureLevels.SUPPORTED.maxLevel();
    private static final Identity MEMBER = new Identity("1-initial", List.of(), false);

    @TempDir
    private Path dataDirectory;

    @Test
    void keepsARemovalWhenTheLevelRises() throws IOException {
        RaftDirectory directory = openDirectory();
        directory.replaceIdentity(MEMBER);
        Identity removedMember = new Identity(MEMBER.peerId(), List.of(), true);
        directory.writeIdentity(removedMember);

        directory.recordFeatureLevel(FINALIZED_LEVEL);

        assertThat(directory.readIdentity()).isEqualTo(removedMember);
        assertThat(directory.readFeatureLevel()).hasValue(FINALIZED_LEVEL);
    }

    @Test
    void keepsTheLevelWhenALaterProcessReplacesTheIdentity() throws IOException {
        openDirectory().replaceIdentity(MEMBER);
        openDirectory().recordFeatureLevel(FINALIZED_LEVEL);

        openDirectory().replaceIdentity(new Identity("1-second", List.of(), false));

        assertThat(openDirectory().readFeatureLevel()).hasValue(FINALIZED_LEVEL);
    }

    private RaftDirectory openDirectory() {
        return new RaftDirectory(new FileSystemDisk(), dataDirectory);
    }
}
