package dev.tollgate.spark.relay;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.commons.collections4.map.LRUMap;

/** The files that this executor's queries have opened. Several tasks may read parts of one, and must get one version of it. */
final class OpenFiles {
    private static final int FILES_KEPT = 1000;

    /** By URL, which names the query. */
    private static final Map<String, Future<OpenFile>> BY_URL = Collections.synchronizedMap(new LRUMap<>(FILES_KEPT));

    private OpenFiles() {}

    /** A failure is not kept, so a task's next attempt asks again. */
    static Future<OpenFile> open(FileAddress address, int tailBytes) {
        return BY_URL.computeIfAbsent(
                address.file().url(),
                url -> Requests.THREADS.submit(() -> {
                    try {
                        return OpenFile.open(address, tailBytes);
                    } catch (IOException | RuntimeException fault) {
                        var unused = BY_URL.remove(url);
                        throw fault;
                    }
                }));
    }
}
