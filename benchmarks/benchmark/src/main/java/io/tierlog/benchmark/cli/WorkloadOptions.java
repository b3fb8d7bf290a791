package io.tierlog.benchmark.cli;

import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.Workload;
import io.tierlog.benchmark.replay.ReplayConfig;
import io.tierlog.benchmark.run.MethodConfig;
import picocli.CommandLine.Mixin;

/** The options that the run and compare commands share. */
final class WorkloadOptions {
    @Mixin
    LoadConfig load = new LoadConfig("", Workload.GATEWAY);

    @Mixin
    ReplayConfig replay = new ReplayConfig();

    @Mixin
    MethodConfig method = new MethodConfig();

    @Mixin
    OutputOptions output = new OutputOptions();

    void validateParameters() {
        load.validateParameters();
        replay.validateParameters(load);
        method.validateParameters(load);
    }
}
