package io.tierlog.cli.support;

import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.TypedInput;
import io.tierlog.runtime.security.ClientSettings;
import io.tierlog.server.operator.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.SaslConfigs;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that connects to a running cluster. */
public abstract class ClientCommand extends BaseCommand {
    private static final String DEFAULT_BOOTSTRAP_SERVERS = "127.0.0.1:9092";
    private static final int REQUEST_TIMEOUT_MS = 10_000;
    private static final int API_TIMEOUT_MS = 20_000;

    @Option(
            names = "--bootstrap-server",
            order = 90,
            paramLabel = "HOST:PORT[,...]",
            description = "Brokers to connect to first. Default: bootstrap.servers of --command-config, or "
                    + DEFAULT_BOOTSTRAP_SERVERS + ".")
    @Nullable
    String bootstrapServers;

    @Option(
            names = "--command-config",
            order = 91,
            paramLabel = "FILE",
            description = "A properties file of Kafka client settings, such as security settings and timeouts.")
    @Nullable
    Path commandConfigFile;

    @Option(
            names = "--node-config",
            order = 92,
            paramLabel = "FILE",
            description = "A node's properties file: log in as the built-in super user, with the node's secret.")
    @Nullable
    Path nodeConfigFile;

    /** Returns a modifiable map of the settings that every Kafka client of this command shares. */
    protected final Map<String, Object> createClientProperties() throws IOException {

        Map<String, Object> properties = new HashMap<>();
        if (nodeConfigFile != null) {
            properties.putAll(ClientSettings.createForNode(
                    NodeConfig.load(nodeConfigFile, System.getenv()).security()));
        }
        if (commandConfigFile != null) {
            Map<String, String> settings = TypedInput.readProperties("The --command-config file", commandConfigFile);
            settings.forEach(ClientCommand::checkLetterCase);
            properties.putAll(settings);
        }
        String addresses = bootstrapServers != null
                ? bootstrapServers
                : properties
                        .getOrDefault(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, DEFAULT_BOOTSTRAP_SERVERS)
                        .toString();
        for (String address : addresses.split(",", -1)) {
            checkUsage(
                    address.strip().matches(".+:\\d{1,5}"),
                    "%s must be a comma-separated list of HOST:PORT, but is '%s'"
                            .formatted(
                                    bootstrapServers != null
                                            ? "--bootstrap-server"
                                            : CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG,
                                    addresses));
        }
        properties.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, addresses);
        properties.putIfAbsent(CommonClientConfigs.CLIENT_ID_CONFIG, "tierlog-cli");
        if (properties.putIfAbsent(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, REQUEST_TIMEOUT_MS) == null) {
            properties.putIfAbsent(CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG, API_TIMEOUT_MS);
        }
        return properties;
    }

    /** Kafka's clients ignore a key in another letter case, and fail on such a mechanism without naming it. */
    private static void checkLetterCase(String key, String value) {
        String lowercaseKey = key.toLowerCase(Locale.ROOT);
        if (!key.equals(lowercaseKey)
                && Stream.of(
                                AdminClientConfig.configNames(),
                                ConsumerConfig.configNames(),
                                ProducerConfig.configNames())
                        .anyMatch(names -> names.contains(lowercaseKey))) {
            throw new CommandException(
                    "The --command-config file has the key %s; write it as %s".formatted(key, lowercaseKey));
        }
        String uppercaseValue = value.toUpperCase(Locale.ROOT);
        if (key.equals(SaslConfigs.SASL_MECHANISM) && !value.equals(uppercaseValue)) {
            throw new CommandException("The --command-config file has %s=%s; write the mechanism as %s"
                    .formatted(key, value, uppercaseValue));
        }
    }

    protected final OperatorClient createOperatorClient() throws IOException {
        Map<String, Object> properties = createClientProperties();
        return new OperatorClient(
                String.valueOf(properties.get(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG)), properties);
    }

    /** Fails at once if no broker answers; the stock client alone would retry until its timeout and not say why. */
    protected final Admin createAdmin() throws IOException {

        Map<String, Object> properties = createClientProperties();
        // The stock client starts with a random server, and would spend its timeout on one that hangs.
        properties.put(
                CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG,
                createOperatorClient().findResponsiveServer());
        return Admin.create(properties);
    }
}
