package io.tierlog.benchmark.compare;

import io.tierlog.localstore.proxy.FaultProxy;
import java.io.IOException;
import java.net.URI;
import java.util.List;

/** Runs the fault proxy as a process of its own, so that it can be pinned. Arguments: port, back-end URL. */
final class StoreProxyProcess {
    private StoreProxyProcess() {}

    public static void main(String[] arguments) throws IOException {
        try (FaultProxy _ = FaultProxy.start(Integer.parseInt(arguments[0]), List.of(URI.create(arguments[1])))) {

            // Standard input ends when the parent process exits.
            System.in.readAllBytes();
        }
    }
}
