package io.tierlog.cli.client;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.common.config.TypedInput;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.runtime.security.ClientSettings;
import io.tierlog.runtime.security.PrivateFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialAlteration;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Manages SCRAM credentials through Kafka's API. Unlike kafka-configs, it takes no password on the command line. */
@Command(
        name = "user",
        description = "Create, list and delete users.",
        subcommands = {UserCommand.SetUser.class, UserCommand.ListUsers.class, UserCommand.DeleteUser.class})
@SuppressWarnings("NullAway.Init")
public final class UserCommand {
    private UserCommand() {}

    @Command(
            name = "set",
            description = "Create a user or replace its password, for SCRAM-SHA-256, SCRAM-SHA-512 and PLAIN.")
    static final class SetUser extends ClientCommand {
        private static final int ITERATION_COUNT = 4096;
        private static final int PASSWORD_ENTROPY_BYTES = 20;

        @Option(
                names = "--user",
                required = true,
                paramLabel = "NAME",
                description = "The user's name; its principal is User:NAME.")
        String userName;

        @Option(
                names = "--password-file",
                paramLabel = "FILE",
                description = "Its first line is the password. Default: a random password.")
        @Nullable
        Path passwordFile;

        @Option(
                names = "--output",
                paramLabel = "FILE",
                description = "Write the user's client settings, with the password, to this new private file.")
        @Nullable
        Path outputFile;

        @Option(
                names = "--ca-file",
                paramLabel = "FILE",
                description = "The PEM certificate that the client in --output trusts.")
        @Nullable
        Path authorityFile;

        @Override
        protected void runCommand() throws Exception {
            checkUsage(
                    passwordFile != null || outputFile != null,
                    "Give the password with --password-file, or receive a random one with --output");
            checkUsage(
                    outputFile == null || !Files.exists(outputFile),
                    "--output=" + outputFile + " exists already; remove it or choose another name");
            String password = passwordFile == null
                    ? generatePassword()
                    : TypedInput.readText("The password file", passwordFile)
                            .lines()
                            .findFirst()
                            .orElse("");
            checkUsage(!password.isEmpty(), "The first line of --password-file is empty");
            try (Admin admin = createAdmin()) {
                // The file comes first, so that a generated password is stored before it takes effect.
                if (outputFile != null) {
                    PrivateFiles.createFile(outputFile, formatClientSettings(password));
                }
                admin.alterUserScramCredentials(AccessPolicy.MECHANISMS.stream()
                                .<UserScramCredentialAlteration>map(mechanism -> new UserScramCredentialUpsertion(
                                        userName, new ScramCredentialInfo(mechanism, ITERATION_COUNT), password))
                                .toList())
                        .all()
                        .get();
            } catch (ExecutionException e) {
                // After a timeout the password may still take effect.
                if (outputFile != null && !(e.getCause() instanceof RetriableException)) {
                    Files.deleteIfExists(outputFile);
                }
                throw e;
            }
            printResult(
                    Map.of("user", userName),
                    "Set the password of User:" + userName
                            + (outputFile == null ? "" : "; its client settings are in " + outputFile));
        }

        private String formatClientSettings(String password) throws IOException {
            boolean encrypted = String.valueOf(createClientProperties().get("security.protocol"))
                    .toUpperCase(Locale.ROOT)
                    .endsWith("SSL");
            Properties settings = new Properties();
            settings.put("security.protocol", encrypted ? "SASL_SSL" : "SASL_PLAINTEXT");
            settings.putAll(ClientSettings.createForUser(userName, password));
            if (authorityFile != null) {
                settings.putAll(ClientSettings.createForAuthority(authorityFile));
            }
            // Kafka's tools read ISO 8859-1. Only the stream variant escapes the characters outside ASCII.
            ByteArrayOutputStream text = new ByteArrayOutputStream();
            settings.store(text, null);
            return text.toString(StandardCharsets.US_ASCII).replace("\\=", "=");
        }

        private static String generatePassword() {
            byte[] entropy = new byte[PASSWORD_ENTROPY_BYTES];
            new SecureRandom().nextBytes(entropy);
            return HexFormat.of().formatHex(entropy);
        }
    }

    @Command(name = "list", description = "List the users that have a password.")
    static final class ListUsers extends ClientCommand {
        @Override
        protected void runCommand() throws Exception {
            try (Admin admin = createAdmin()) {
                Set<String> userNames = new TreeSet<>(
                        admin.describeUserScramCredentials().users().get());
                printResult(Map.of("users", userNames), String.join(System.lineSeparator(), userNames));
            }
        }
    }

    @Command(
            name = "delete",
            description = "Delete a user's passwords, which also ends its connections. Its ACLs and quotas stay.")
    static final class DeleteUser extends ClientCommand {
        @Option(names = "--user", required = true, paramLabel = "NAME", description = "The user's name.")
        String userName;

        @Override
        protected void runCommand() throws Exception {
            try (Admin admin = createAdmin()) {
                List<ScramMechanism> mechanisms = admin
                        .describeUserScramCredentials(List.of(userName))
                        .description(userName)
                        .get()
                        .credentialInfos()
                        .stream()
                        .map(ScramCredentialInfo::mechanism)
                        .toList();
                admin.alterUserScramCredentials(mechanisms.stream()
                                .<UserScramCredentialAlteration>map(
                                        mechanism -> new UserScramCredentialDeletion(userName, mechanism))
                                .toList())
                        .all()
                        .get();
            }
            printResult(Map.of("deleted", userName), "Deleted User:" + userName);
        }
    }
}
