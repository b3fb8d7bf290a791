package io.tierlog.server.bucket;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.AuditLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.access.AccessControl;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.decision.DecisionInputs;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.metadata.decision.LogReports;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The users, ACLs and quotas of a reader without controllers. They are an image of its own, without topics, so the controller's
 * decisions and the snapshot format apply. Audit events go to the node's log. Blocking; one thread at a time may decide.
 */
final class LocalAccessControl {
    private static final Logger LOG = LoggerFactory.getLogger(LocalAccessControl.class);
    private static final BlobFormat FORMAT = new BlobFormat("Access control", 0x544C5241, 1);
    private static final String FILE_NAME = "access-control";

    private final NodeEnvironment environment;
    private final Path path;
    private final DecisionInputs inputs;
    private volatile MetadataImage image;

    /** A damaged file is a failure, because the reader cannot get its content from anywhere else. */
    LocalAccessControl(NodeEnvironment environment, Path dataDirectory) throws IOException {
        this.environment = environment;
        this.path = dataDirectory.resolve(FILE_NAME);
        this.inputs = new DecisionInputs(environment.random(), _ -> false, new LogReports());
        this.image = environment.disk().exists(path)
                ? MetadataCodec.decodeSnapshot(
                        FORMAT.decode(environment.disk().readFile(path), path).payload())
                : MetadataImage.EMPTY.withChanges(copy -> {
                    copy.clusterId = environment.generateId();
                    copy.featureLevel = FeatureLevels.SUPPORTED.minLevel();
                });
    }

    AccessControl getAccessControl() {
        return image.accessControl();
    }

    /** Returns when the change is on the disk. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    <R> R decideRequest(ControllerRequest<R> request) throws IOException {
        EntryBuilder entry = new EntryBuilder(image, inputs);
        R result = entry.decideRequest(request);
        MetadataImage changed = entry.getImage().withChanges(copy -> copy.auditLog = AuditLog.EMPTY);
        if (changed.accessControl() != image.accessControl()) {
            environment.disk().replaceFile(path, FORMAT.encode(MetadataCodec.encodeSnapshot(changed)));
        }
        image = changed;
        entry.getImage()
                .auditLog()
                .events()
                .forEach(event -> LOG.info("Audit: {}", event.action().formatText()));
        return result;
    }
}
