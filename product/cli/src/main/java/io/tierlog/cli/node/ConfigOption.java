package io.tierlog.cli.node;

import io.tierlog.common.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --config} option of the commands that act as one node. */
public final class ConfigOption {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The node's properties file. TIERLOG_* environment variables override it, or replace it.")
    @Nullable
    Path configFile;

    public boolean hasFile() {
        return configFile != null;
    }

    public NodeConfig loadConfig() throws IOException {
        return NodeConfig.load(configFile, System.getenv());
    }
}
