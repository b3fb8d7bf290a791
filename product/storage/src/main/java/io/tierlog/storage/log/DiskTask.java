package io.tierlog.storage.log;

import java.io.IOException;

/** A blocking change of files. */
interface DiskTask {
    void run() throws IOException;
}
