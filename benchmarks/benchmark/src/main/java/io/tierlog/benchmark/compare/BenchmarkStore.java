package io.tierlog.benchmark.compare;

import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultProxyClient;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.localstore.proxy.ProxyStatistics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** MinIO behind the fault proxy, whose address is {@code endpoint}. */
record BenchmarkStore(URI endpoint, List<ProcessHandle> processes) {
    static final String BUCKET = "benchmark";

    static BenchmarkStore start(Workspace workspace, Path minioProgram, String cpus, List<FaultRule> rules)
            throws IOException, InterruptedException {
        int proxyPort = workspace.basePort + Workspace.PORT_COUNT - 1;
        int minioPort = proxyPort - 1;
        // On a single drive, MinIO treats a directory as a bucket.
        Path drive = Files.createDirectories(
                        workspace.storeDirectory.resolve("drive").resolve(BUCKET))
                .getParent();
        ProcessHandle minio = workspace
                .startProcess(
                        "minio",
                        cpus,
                        List.of(
                                minioProgram.toString(),
                                "server",
                                "--quiet",
                                "--address",
                                "127.0.0.1:" + minioPort,
                                "--console-address",
                                "127.0.0.1:" + (minioPort - 1),
                                "--certs-dir",
                                workspace.storeDirectory.resolve("certificates").toString(),
                                String.valueOf(drive)))
                .toHandle();
        ProcessHandle proxy = workspace
                .startProcess(
                        "store-proxy",
                        cpus,
                        List.of(
                                Workspace.JAVA,
                                "-Xmx1g",
                                "--enable-native-access=ALL-UNNAMED",
                                "--sun-misc-unsafe-memory-access=allow",
                                "-Dlogback.configurationFile=benchmark-logback.xml",
                                "-cp",
                                System.getProperty("java.class.path"),
                                StoreProxyProcess.class.getName(),
                                String.valueOf(proxyPort),
                                "http://127.0.0.1:" + minioPort))
                .toHandle();
        workspace.waitForPort("minio", minio, minioPort);
        workspace.waitForPort("store-proxy", proxy, proxyPort);
        BenchmarkStore store = new BenchmarkStore(URI.create("http://127.0.0.1:" + proxyPort), List.of(minio, proxy));
        store.setRules(rules);
        return store;
    }

    void setRules(List<FaultRule> rules) {
        try {
            new FaultProxyClient(endpoint).setRules(rules);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void startOutage() {
        setRules(List.of(FaultRule.injectFault(Fault.RESET)));
    }

    /** Returns the traffic of Tierlog's tail objects, hedged and failed PUTs included. */
    ProxyStatistics.Traffic getTailTraffic() {
        try {
            return new FaultProxyClient(endpoint).getPrefixTraffic("tail");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    long[] getPutDurationCounts() {
        try {
            return new FaultProxyClient(endpoint).getPutDurationCounts();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    ProxyStatistics.Traffic getTraffic() {
        try {
            return new FaultProxyClient(endpoint).getTraffic();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
