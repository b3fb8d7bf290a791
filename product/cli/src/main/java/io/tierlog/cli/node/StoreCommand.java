package io.tierlog.cli.node;

import io.tierlog.cli.support.BaseCommand;
import io.tierlog.common.Endpoint;
import io.tierlog.localstore.EmbeddedStore;
import io.tierlog.localstore.proxy.FaultProxy;
import io.tierlog.localstore.proxy.FaultProxyClient;
import io.tierlog.localstore.proxy.FaultRule;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "store",
        description = "Run the local S3 service or a fault proxy, for development and tests.",
        subcommands = {StoreCommand.Serve.class, StoreCommand.Proxy.class, StoreCommand.Faults.class})
@SuppressWarnings("NullAway.Init")
public final class StoreCommand {
    private static final Logger LOG = LoggerFactory.getLogger(StoreCommand.class);

    private StoreCommand() {}

    @Command(
            name = "serve",
            sortOptions = false,
            description = "Serve a directory as an S3 service on loopback, behind a fault proxy. Any credentials work.")
    static final class Serve implements Callable<Integer> {
        @Spec
        CommandSpec commandSpec;

        @Option(names = "--directory", required = true, paramLabel = "DIR", description = "Holds DIR/BUCKET/KEY.")
        Path directory;

        @Option(
                names = "--port",
                required = true,
                paramLabel = "PORT",
                description = "The proxy's port. The service itself uses PORT + 1.")
        int port;

        @Option(
                names = "--bucket",
                paramLabel = "NAME",
                description = "The bucket to create. Default: ${DEFAULT-VALUE}.")
        String bucket = "tierlog";

        @Mixin
        FaultOptions faultOptions;

        @Override
        public Integer call() throws Exception {
            List<FaultRule> rules = faultOptions.createRules(commandSpec);
            EmbeddedStore store = EmbeddedStore.start(directory, bucket, port + 1);
            FaultProxy proxy = FaultProxy.start(port, List.of(store.getEndpoint()));
            proxy.setRules(rules);
            LOG.info("Serving directory={} at endpoint={}", directory, proxy.getEndpoint());
            return ForegroundService.runUntilSignal(() -> {
                proxy.close();
                store.close();
            });
        }
    }

    @Command(name = "proxy", sortOptions = false, description = "Inject faults in front of an S3 service.")
    static final class Proxy implements Callable<Integer> {
        @Spec
        CommandSpec commandSpec;

        @Option(
                names = "--backend",
                required = true,
                paramLabel = "URL",
                description = "An http:// endpoint. Repeat it for several nodes of one service.")
        List<URI> backends;

        @Option(names = "--port", required = true, paramLabel = "PORT", description = "The port to listen on.")
        int port;

        @Option(
                names = "--host",
                paramLabel = "HOST",
                description =
                        "The address to listen on. Anyone who reaches it can change the faults. Default: ${DEFAULT-VALUE}.")
        String host = "127.0.0.1";

        @Mixin
        FaultOptions faultOptions;

        @Override
        public Integer call() throws Exception {
            List<FaultRule> rules = faultOptions.createRules(commandSpec);
            FaultProxy proxy = FaultProxy.start(new Endpoint(host, port), backends);
            proxy.setRules(rules);
            LOG.info("Forwarding endpoint={} to backends={}", proxy.getEndpoint(), backends);
            return ForegroundService.runUntilSignal(proxy);
        }
    }

    @Command(
            name = "faults",
            description = "Replace the faults of a running store or proxy. Without a fault option, end all faults.")
    static final class Faults extends BaseCommand {
        @Spec
        CommandSpec faultCommandSpec;

        @Option(
                names = "--endpoint",
                required = true,
                paramLabel = "URL",
                description = "The endpoint of the store or proxy.")
        URI endpoint;

        @Mixin
        FaultOptions faultOptions;

        @Override
        protected void runCommand() throws IOException {
            List<FaultRule> rules = faultOptions.createRules(faultCommandSpec);
            new FaultProxyClient(endpoint).setRules(rules);
            printResult(
                    Map.of("rules", rules),
                    "Active faults: " + rules.stream().map(FaultRule::fault).toList());
        }
    }
}
