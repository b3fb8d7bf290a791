package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;

import io.tierlog.cli.cluster.PortRange;
import io.tierlog.objectstore.s3.S3Clients;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * A SeaweedFS service on loopback: one master, four volume servers that keep two copies of each object, one filer and two
 * S3 gateways.
 */
final class SeaweedStore implements Closeable {
    private static final String HOST = "127.0.0.1";
    private static final int VOLUME_SERVER_COUNT = 4;
    private static final int GATEWAY_COUNT = 2;

    private final Path directory;
    private final PortRange ports = PortRange.reserveRange();
    private final Map<String, ServiceProcess> processes = new LinkedHashMap<>();
    private final List<URI> endpoints = new ArrayList<>();
    private int nextPort = ports.getBasePort();

    SeaweedStore(Path directory) throws IOException {
        this.directory = directory;
    }

    /** Starts the processes, and returns when the bucket {@link TestCluster#BUCKET} accepts objects. */
    void startService() throws IOException, InterruptedException {
        String master = startProcess(
                "master",
                "master",
                "-ip=" + HOST,
                "-mdir=.",
                "-peers=none",
                "-telemetry=false",
                "-defaultReplication=001",
                "-volumeSizeLimitMB=256");
        for (int index = 0; index < VOLUME_SERVER_COUNT; index++) {
            startProcess(
                    "volume-" + index,
                    "volume",
                    "-ip=" + HOST,
                    "-dir=.",
                    "-master=" + master,
                    "-max=32",
                    "-minFreeSpace=256MiB");
        }
        String filer = startProcess("filer", "filer", "-ip=" + HOST, "-master=" + master, "-localSocket=filer.sock");
        Path identities = Files.writeString(directory.resolve("identities.json"), """
                {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
                """.formatted(
                        TestCluster.ACCESS_KEY_ID, TestCluster.SECRET_ACCESS_KEY));
        for (int index = 0; index < GATEWAY_COUNT; index++) {
            endpoints.add(URI.create("http://" + HOST + ":" + nextPort));
            startProcess(
                    "s3-" + index,
                    "s3",
                    "-filer=" + filer,
                    "-config=" + identities.toAbsolutePath(),
                    "-port.iceberg=0",
                    "-localSocket=s3.sock");
        }
        for (URI endpoint : endpoints) {
            try (S3Client client = S3Clients.createClient(TestCluster.createS3Config(endpoint))) {
                waitUntil("endpoint=" + endpoint + " stores objects", () -> {
                    if (client.listBuckets().buckets().isEmpty()) {
                        client.createBucket(request -> request.bucket(TestCluster.BUCKET));
                    }
                    client.putObject(
                            request -> request.bucket(TestCluster.BUCKET).key("probe"),
                            software.amazon.awssdk.core.sync.RequestBody.fromString("probe"));
                    return true;
                });
            }
        }
    }

    List<URI> getEndpoints() {
        return List.copyOf(endpoints);
    }

    /** Kills the volume server that stores the most bytes, and returns that number. */
    long killLargestVolumeServer() throws IOException {
        String name = processes.keySet().stream()
                .filter(candidate -> candidate.startsWith("volume-"))
                .max(Comparator.comparingLong(this::measureVolumeBytes))
                .orElseThrow();
        processes.remove(name).close();
        return measureVolumeBytes(name);
    }

    @Override
    public void close() throws IOException {
        for (ServiceProcess process : processes.values()) {
            process.close();
        }
        ports.close();
    }

    private long measureVolumeBytes(String name) {
        return Stream.of(directory.resolve(name).toFile().listFiles())
                .filter(file -> file.getName().endsWith(".dat"))
                .mapToLong(File::length)
                .sum();
    }

    /** Starts one process in its own directory, and returns its address in the form {@code host:port.grpcPort}. */
    private String startProcess(String name, String subcommand, String... options) throws IOException {
        Path workingDirectory = Files.createDirectories(directory.resolve(name));
        int port = nextPort++;
        int grpcPort = nextPort++;
        List<String> command = new ArrayList<>(List.of(
                Programs.findProgram("weed"),
                "-logtostderr=true",
                subcommand,
                "-ip.bind=" + HOST,
                "-port=" + port,
                "-port.grpc=" + grpcPort));
        command.addAll(List.of(options));
        processes.put(
                name,
                new ServiceProcess(
                        new ProcessBuilder(command).directory(workingDirectory.toFile()),
                        workingDirectory.resolve("node.log")));
        return "%s:%d.%d".formatted(HOST, port, grpcPort);
    }
}
