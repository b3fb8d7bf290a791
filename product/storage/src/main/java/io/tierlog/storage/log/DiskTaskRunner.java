package io.tierlog.storage.log;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Worker;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs blocking tasks on one worker, and their completions on a shard's event loop. */
final class DiskTaskRunner {
    private final Worker worker;
    private final EventLoop loop;
    private final Consumer<IOException> fatalErrorHandler;

    DiskTaskRunner(Worker worker, EventLoop loop, Consumer<IOException> fatalErrorHandler) {
        this.worker = worker;
        this.loop = loop;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    /** A failure of {@code task} stops the node. Thread-safe. */
    void runOrStop(DiskTask task, Runnable onCompletion) {
        worker.execute(() -> {
            try {
                task.run();
            } catch (IOException e) {
                fatalErrorHandler.accept(e);
                return;
            }
            loop.execute(onCompletion);
        });
    }

    /** A failure of {@code task} goes to {@code onFailure}. */
    void runOrFail(DiskTask task, Runnable onSuccess, Consumer<Throwable> onFailure) {
        CompletableFuture<Boolean> completion = worker.submit(() -> {
            task.run();
            return true;
        });
        loop.handleCompletion(completion, _ -> onSuccess.run(), onFailure);
    }
}
