package io.tierlog.systemtests.harness;

import io.tierlog.cli.cluster.ClusterDirectory;
import io.tierlog.cli.cluster.ClusterLayout;
import io.tierlog.cli.cluster.ClusterStarter;
import io.tierlog.cli.cluster.ClusterStopper;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.cluster.PortRange;
import io.tierlog.cli.cluster.Processes;
import io.tierlog.cli.node.JvmOptions;
import io.tierlog.common.Metrics;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultControl;
import io.tierlog.localstore.proxy.FaultProxy;
import io.tierlog.localstore.proxy.FaultProxyClient;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStore.ObjectPage;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import io.tierlog.objectstore.s3.S3Clients;
import io.tierlog.objectstore.s3.S3Config;
import io.tierlog.objectstore.s3.S3ObjectStore;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.opentest4j.TestAbortedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * A cluster of real processes on its own ports, started by the production launcher, with a fault proxy in front of its
 * store. No process outlives the test JVM. A failed test keeps the node logs.
 *
 * <pre>
 * &#64;RegisterExtension final TestCluster cluster = new TestCluster(); // static: one cluster for the whole class
 * TestClients clients = cluster.setBrokerCount(4).start();
 * cluster.killNodes(clients.findLeader(partition));
 * </pre>
 *
 * <p>Methods that take nodes act on every node if none is given. They may be called from any thread.
 */
public final class TestCluster implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
    public static final String BUCKET = ClusterLayout.LOCAL_BUCKET;
    public static final String ACCESS_KEY_ID = "tierlog-test";
    public static final String SECRET_ACCESS_KEY = "tierlog-test-secret";

    /** The system property that names the parent of the clusters' directories, instead of {@code target/clusters}. */
    public static final String PARENT_DIRECTORY_PROPERTY = "test.cluster.parent.directory";

    /** Small, quickly starting JVMs, so that many clusters fit on one machine. */
    public static final Map<String, String> NODE_ENVIRONMENT = Map.of(
            JvmOptions.BROKER_MEMORY_VARIABLE,
            "1024",
            JvmOptions.EXTRA_OPTIONS_VARIABLE,
            "-Xms64m -XX:ActiveProcessorCount=4 -XX:TieredStopAtLevel=1 "
                    + String.join(" ", Programs.CLASS_ARCHIVE_OPTIONS),
            "AWS_ACCESS_KEY_ID",
            ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY",
            SECRET_ACCESS_KEY,
            "AWS_REGION",
            S3Config.DEFAULT_ENDPOINT_REGION,
            "AWS_EC2_METADATA_DISABLED",
            "true");

    private static final Logger LOG = LoggerFactory.getLogger(TestCluster.class);

    private final Map<String, String> settings = new HashMap<>();
    private final Map<String, String> environment = new HashMap<>(System.getenv());
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final List<String> commandOptions = new ArrayList<>();
    private int brokerCount = 3;
    private int controllerCount = 3;
    private int readerCount;
    private List<URI> storeBackends = List.of();
    private boolean sharedByClass;
    private boolean failed;
    private ClusterDirectory directory;
    private PortRange ports;
    private TestClients clients;

    public TestCluster() {
        environment.putAll(NODE_ENVIRONMENT);
    }

    public static S3Config createS3Config(URI endpoint) {
        return S3Config.createForEndpoint(endpoint, BUCKET, ACCESS_KEY_ID, SECRET_ACCESS_KEY);
    }

    public TestCluster setBrokerCount(int count) {
        brokerCount = count;
        return this;
    }

    public TestCluster setReaderCount(int count) {
        readerCount = count;
        return this;
    }

    public TestCluster setControllerCount(int count) {
        controllerCount = count;
        return this;
    }

    /** Adds a setting to every node.properties, like {@code --set}. Call it before {@link #start}. */
    public TestCluster setNodeSetting(String key, String value) {
        settings.put(key, value);
        return this;
    }

    /** Sets {@code default.remote.ack.enable=false}, for a test that needs records which the bucket lacks, or writes without the store. */
    public TestCluster useLocalAcknowledgements() {
        return setRemoteAckDefault(false);
    }

    public TestCluster setRemoteAckDefault(boolean remoteAck) {
        return setNodeSetting("default.remote.ack.enable", Boolean.toString(remoteAck));
    }

    /** Sets an environment variable, such as those of {@link JvmOptions}, for the nodes that start later. */
    public TestCluster setEnvironmentVariable(String name, String value) {
        environment.put(name, value);
        return this;
    }

    /** Appends {@code option} to each later {@link #runCommand}. */
    public void addCommandOption(String option) {
        commandOptions.add(option);
    }

    /** Uses the nodes of a running S3 service that has {@link #BUCKET} and accepts {@link #ACCESS_KEY_ID}. */
    public TestCluster useStore(List<URI> backends) {
        storeBackends = backends;
        return this;
    }

    /** Starts MinIO and uses it. The test must be tagged {@code external}. */
    public TestCluster useMinio() throws IOException, InterruptedException {
        return useStore(List.of(addResource(new MinioServer(directory.getPath().resolve("minio")))
                .getEndpoint()));
    }

    /** Creates the cluster, and returns its clients when it serves requests. */
    public TestClients start() throws IOException, InterruptedException {
        URI endpoint = storeBackends.isEmpty()
                ? null
                : addResource(FaultProxy.start(0, storeBackends)).getEndpoint();
        directory.configureCluster(
                new ClusterLayout(
                        brokerCount, controllerCount, getBasePort(), endpoint, BUCKET, List.of(), readerCount),
                settings);
        startNodes();
        return getClients();
    }

    public synchronized TestClients getClients() throws IOException {
        if (clients == null) {
            clients = addResource(new TestClients(getBootstrapServers(), directory.createClientProperties()));
        }
        return clients;
    }

    /** Returns new clients that know only the readers. They are closed after the test. */
    public TestClients createReaderClients() throws IOException {
        return addResource(new TestClients(getLayout().getReaderServers(), directory.createClientProperties()));
    }

    public ClusterDirectory getDirectory() {
        return directory;
    }

    public ClusterLayout getLayout() throws IOException {
        return directory.readLayout();
    }

    /** Returns the reserved base port, for a test that runs {@code cluster start} on {@link #getDirectory} itself. */
    public int getBasePort() {
        return ports.getBasePort();
    }

    public String getBootstrapServers() throws IOException {
        return getLayout().getBootstrapServers();
    }

    public NodeName[] listNodes(NodeName.Kind kind) throws IOException {
        return getLayout().listNodes(kind).toArray(NodeName[]::new);
    }

    /** Starts the stopped ones among {@code nodes}, and waits until all of {@code nodes} serve requests. */
    public void startNodes(NodeName... nodes) throws IOException, InterruptedException {
        launchNodes(nodes).waitUntilReady(selectNodes(nodes), Conditions.TIMEOUT);
    }

    /** Starts the stopped ones among {@code nodes}, without waiting for them. */
    public synchronized ClusterStarter launchNodes(NodeName... nodes) throws IOException, InterruptedException {
        ClusterStarter starter = new ClusterStarter(directory, environment, LOG::info);
        starter.launchNodes(selectNodes(nodes));
        return starter;
    }

    /** Sends SIGTERM and waits for the exits. It does not flush; {@link #flushAndStop} does. */
    public synchronized void stopNodes(NodeName... nodes) throws IOException, InterruptedException {
        createStopper().stopNodes(selectNodes(nodes));
    }

    /** Does what a full {@code cluster stop} does, and fails if the flush does. */
    public void flushAndStop() throws IOException, InterruptedException {
        if (!createStopper().flushCluster(Conditions.TIMEOUT)) {
            throw new AssertionError("The flush of the full stop failed; the test's output has the reason");
        }
        stopNodes();
    }

    /** Sends SIGKILL to all of {@code nodes} at once, and waits for the exits. */
    public synchronized void killNodes(NodeName... nodes) throws IOException, InterruptedException {
        createStopper().killNodes(selectNodes(nodes));
    }

    public void pauseNodes(NodeName... nodes) throws IOException, InterruptedException {
        signalNodes("STOP", nodes);
    }

    public void resumeNodes(NodeName... nodes) throws IOException, InterruptedException {
        signalNodes("CONT", nodes);
    }

    /** Kills those of {@code nodes} that run, and deletes their data directories. The bucket is not affected. */
    public void eraseNodes(NodeName... nodes) throws IOException, InterruptedException {
        killNodes(nodes);
        for (NodeName node : selectNodes(nodes)) {
            Utils.delete(directory.getNode(node).getDataDirectory().toFile());
        }
    }

    /** Copies the data directory of a stopped or paused node to its sibling {@code name}, and returns that. */
    public Path copyDisk(NodeName node, String name) throws IOException {
        Path dataDirectory = getDirectory().getNode(node).getDataDirectory();
        Path copy = dataDirectory.resolveSibling(name);
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(dataDirectory.relativize(path)));
            }
        }
        return copy;
    }

    /** Replaces the data directory of a stopped node by {@code newDirectory}, which it moves. */
    public void replaceDisk(NodeName node, Path newDirectory) throws IOException {
        Utils.delete(getDirectory().getNode(node).getDataDirectory().toFile());
        Files.move(newDirectory, getDirectory().getNode(node).getDataDirectory());
    }

    /** Makes the store refuse tail objects, so that only the disks have the records that follow. It replaces the fault rules. */
    public void refuseTailObjects() throws IOException {
        getStoreFaults().setRules(FaultRule.injectFault(Fault.SERVER_ERROR).withUriPattern("/tail/"));
    }

    /** Runs a {@code tierlog} command that takes {@code --bootstrap-server}, which this method appends. */
    public CommandResult runCommand(String... arguments) throws IOException, InterruptedException {
        return runCommandWithInput("", arguments);
    }

    public CommandResult runCommandWithInput(String stdin, String... arguments)
            throws IOException, InterruptedException {
        ProcessBuilder builder = Programs.createTierlogProcess(arguments);
        builder.command().add("--bootstrap-server=" + getBootstrapServers());
        builder.command().addAll(commandOptions);
        return Programs.runProgram(builder, stdin);
    }

    /** Returns the control of the fault proxy between the nodes and the store. */
    public FaultControl getStoreFaults() throws IOException {
        return new FaultProxyClient(getLayout().getStoreEndpoint());
    }

    /** Returns the endpoint of the store itself, which injected faults do not affect. */
    public URI getDirectStoreEndpoint() throws IOException {
        return storeBackends.isEmpty()
                ? URI.create("http://127.0.0.1:"
                        + getLayout().listPorts(NodeName.STORE).getLast())
                : storeBackends.getFirst();
    }

    /** Returns the file of an object in the embedded store. */
    public Path getObjectFile(String key) {
        return directory.getObjectStoreDirectory().resolve(BUCKET).resolve(key);
    }

    public List<ObjectSummary> listObjects(String prefix) throws IOException {
        List<ObjectSummary> objects = new ArrayList<>();
        try (ObjectStore store = new S3ObjectStore(createS3Config(getDirectStoreEndpoint()), new Metrics())) {
            String token = null;
            do {
                ObjectPage page = store.listObjects(prefix, token).join();
                objects.addAll(page.objects());
                token = page.continuationToken();
            } while (token != null);
        }
        return objects;
    }

    /** Returns the key of each incomplete multipart upload in the bucket. */
    public List<String> listIncompleteUploads() throws IOException {
        try (S3Client client = S3Clients.createClient(createS3Config(getDirectStoreEndpoint()))) {
            return client.listMultipartUploadsPaginator(request -> request.bucket(BUCKET)).uploads().stream()
                    .map(upload -> upload.key())
                    .toList();
        }
    }

    /** Closes {@code resource} after the test, when the nodes have been killed. */
    public synchronized <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        sharedByClass = true;
        prepareDirectory(context.getRequiredTestClass().getSimpleName());
    }

    @Override
    public void beforeEach(ExtensionContext context) throws IOException {
        if (!sharedByClass) {
            prepareDirectory(context.getRequiredTestClass().getSimpleName() + "-"
                    + context.getRequiredTestMethod().getName());
        }
    }

    @Override
    public void afterEach(ExtensionContext context) throws Exception {
        failed |= context.getExecutionException()
                .filter(error -> !(error instanceof TestAbortedException))
                .isPresent();
        if (!sharedByClass) {
            releaseResources();
        }
    }

    @Override
    public void afterAll(ExtensionContext context) throws Exception {
        failed |= context.getExecutionException().isPresent();
        releaseResources();
    }

    private void prepareDirectory(String testName) throws IOException {
        Path parent =
                Files.createDirectories(Path.of(System.getProperty(PARENT_DIRECTORY_PROPERTY, "target/clusters")));
        directory = new ClusterDirectory(Files.createTempDirectory(parent, testName + "-"));
        ports = addResource(PortRange.reserveRange());
        addResource(ClusterStopper.killClusterAfterExit(directory));
    }

    private void releaseResources() throws Exception {
        // A test that timed out leaves its thread interrupted.
        Thread.interrupted();
        if (ClusterDirectory.containsCluster(directory.getPath())) {
            killNodes();
        }
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
        if (!failed) {
            Utils.delete(directory.getPath().toFile());
            return;
        }
        LOG.warn("The node logs of the failed test are in {}", directory.getPath());
        if (System.getenv("TIERLOG_TEST_KEEP_DATA") == null) {
            Utils.delete(directory.getObjectStoreDirectory().toFile());
            for (File nodeDirectory : directory.getPath().toFile().listFiles(File::isDirectory)) {
                Utils.delete(nodeDirectory.toPath().resolve("data").toFile());
            }
        }
    }

    private void signalNodes(String signalName, NodeName... nodes) throws IOException, InterruptedException {
        for (NodeName node : selectNodes(nodes)) {
            ProcessHandle process = directory
                    .getNode(node)
                    .findProcess()
                    .orElseThrow(() -> new AssertionError(node + " is not running"));
            Processes.sendSignal(process.pid(), signalName);
        }
    }

    private List<NodeName> selectNodes(NodeName... nodes) throws IOException {
        return nodes.length == 0 ? getLayout().listNodes() : List.of(nodes);
    }

    private ClusterStopper createStopper() throws IOException {
        return new ClusterStopper(directory, LOG::warn);
    }
}
