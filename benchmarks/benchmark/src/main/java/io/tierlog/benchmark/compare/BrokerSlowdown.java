package io.tierlog.benchmark.compare;

import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/** Makes one running broker slow until its run ends. */
record BrokerSlowdown(Workspace workspace, String cpus, long brokerPid) {
    /** Delays each write of the threads that write synchronously by 50 ms. Kafka has no such thread. */
    void delaySyncs() throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                List.of("strace", "-o", "/dev/null", "-e", "trace=pwrite64", "-e", "inject=pwrite64:delay_enter=50ms"));
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + brokerPid + "/task"))) {
            threads.filter(thread -> ProcFiles.readText(thread.resolve("comm")).matches("(?s)(wal-\\d|sync-probe).*"))
                    .forEach(thread ->
                            command.addAll(List.of("-p", thread.getFileName().toString())));
        }
        if (!command.contains("-p")) {
            throw new IOException("The broker with pid=%d has no thread that syncs".formatted(brokerPid));
        }
        workspace.runCommand("slowdown", cpus, List.of("strace", "-V"));
        workspace.startProcess("slowdown", cpus, command);
    }

    /** Stops the process for 150 ms in every second. */
    void pauseRepeatedly() throws IOException {
        workspace.startProcess(
                "slowdown",
                cpus,
                List.of(
                        "sh",
                        "-c",
                        "while kill -s STOP $0; do sleep 0.15; kill -s CONT $0; sleep 0.85; done",
                        String.valueOf(brokerPid)));
    }

    /** Stops each of {@code brokers} in turn for 200 ms, one in every 4 s. */
    static void pauseInTurn(Workspace workspace, String cpus, List<ProcessHandle> brokers) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                "sh",
                "-ec",
                "while :; do for pid; do kill -s STOP $pid; sleep 0.2; kill -s CONT $pid; sleep 3.8; done; done",
                "sh"));
        brokers.forEach(broker -> command.add(String.valueOf(broker.pid())));
        workspace.startProcess("slowdown", cpus, command);
    }

    /** Delays the packets from the broker's listeners and from its current connections by 30 ms. */
    void delayPackets() throws IOException, InterruptedException {
        if (NetworkInterface.networkInterfaces().count() > 1) {
            throw new IOException(
                    "fault=network changes the loopback device, so it needs a network namespace of its own; see docs/benchmarks.md");
        }
        Process sockets = new ProcessBuilder("ss", "-Htanp").start();
        List<String> command = new ArrayList<>(List.of("sh", "-ec", """
                tc qdisc del dev lo root 2>/dev/null || true
                tc qdisc add dev lo root handle 1: prio bands 4
                tc qdisc add dev lo parent 1:4 netem delay 30ms limit 100000
                for port; do tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport "$port" 0xffff flowid 1:4; done
                """, "sh"));
        new String(sockets.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.contains("pid=" + brokerPid + ","))
                .map(line -> line.replaceFirst(".*?:(\\d+)\\s.*", "$1"))
                .distinct()
                .forEach(command::add);
        // The end of its input, when the run ends or this process dies, makes the shell remove the delay.
        Process removal = new ProcessBuilder("sh", "-c", "read line; tc qdisc del dev lo root").start();
        workspace.addCloseAction(() -> Utils.closeQuietly(removal.getOutputStream(), "removal"));
        workspace.runCommand("slowdown", cpus, command);
    }
}
