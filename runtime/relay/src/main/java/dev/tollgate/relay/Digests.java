package dev.tollgate.relay;

import dev.tollgate.relay.hop.ReadRefusal;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.WorkerExecutor;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The SHA-256 of this site's files. Copies of equal time and size can hold other bytes, so only a digest shows that two are
 * the same. Each version is read once, since its stamps change with any write.
 */
final class Digests {
    private static final int HEAP_BYTES_PER_DIGEST = 400;
    private static final int THREADS = 4;
    private static final int MOST_UNFINISHED = 4096;
    private static final int BUFFER_BYTES = 256 << 10;

    /** Readers time out after about 30 s. The digest goes on, and a later request finds it. */
    private static final long LONGEST_WAIT_S = 20;

    private final Vertx vertx;
    private final WorkerExecutor threads;
    private final long mostKept;

    /** The least recently used comes first. */
    private final Map<FileStamps, CompletableFuture<String>> byVersion = new LinkedHashMap<>(16, 0.75f, true);

    private int unfinished;

    Digests(Vertx vertx, long heapBytes) {
        this(vertx, "relay-digest", heapBytes);
    }

    Digests(Vertx vertx, String threadPool, long heapBytes) {
        this.vertx = vertx;
        threads = vertx.createSharedWorkerExecutor(threadPool, THREADS, 1, TimeUnit.HOURS);
        mostKept = heapBytes / HEAP_BYTES_PER_DIGEST;
    }

    Future<String> of(Path file, FileStamps stamps) {
        return of(stamps, () -> compute(file, stamps));
    }

    Future<String> of(FileStamps stamps, Callable<String> compute) {
        return Future.fromCompletionStage(shared(stamps, compute), vertx.getOrCreateContext())
                .timeout(LONGEST_WAIT_S, TimeUnit.SECONDS)
                .recover(fault -> Future.failedFuture(
                        fault instanceof TimeoutException
                                ? new ReadRefusal(503, "The relay is still computing the file's digest. Try again.")
                                : fault));
    }

    private synchronized CompletableFuture<String> shared(FileStamps stamps, Callable<String> compute) {
        CompletableFuture<String> known = byVersion.get(stamps);
        if (known != null && !known.isCompletedExceptionally()) {
            return known;
        }
        if (unfinished == MOST_UNFINISHED) {
            throw new ReadRefusal(429, "Too many files wait for their digests. Try again shortly.");
        }
        unfinished++;
        CompletableFuture<String> digest = threads.executeBlocking(compute, false)
                .andThen(done -> finished())
                .toCompletionStage()
                .toCompletableFuture();
        byVersion.put(stamps, digest);
        if (byVersion.size() > mostKept) {
            byVersion.remove(byVersion.keySet().iterator().next());
        }
        return digest;
    }

    private synchronized void finished() {
        unfinished--;
    }

    private static String compute(Path file, FileStamps stamps) throws IOException, NoSuchAlgorithmException {
        try (InputStream bytes = Files.newInputStream(file, LinkOption.NOFOLLOW_LINKS)) {
            String digest = sha256(bytes);
            if (!stamps.equals(FileStamps.of(file))) {
                throw new ReadRefusal(503, "The file changed while its digest was computed. Try again.");
            }
            return digest;
        }
    }

    static String sha256(InputStream bytes) throws IOException, NoSuchAlgorithmException {
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        byte[] buffer = new byte[BUFFER_BYTES];
        for (int count = bytes.read(buffer); count >= 0; count = bytes.read(buffer)) {
            digest.update(buffer, 0, count);
        }
        return HexFormat.of().formatHex(digest.digest());
    }
}
