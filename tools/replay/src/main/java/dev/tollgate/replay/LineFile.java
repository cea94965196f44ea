package dev.tollgate.replay;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.formats.DraftFile;
import dev.tollgate.formats.Json;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A replay's output in JSON Lines. An earlier file stays as it is until {@link #finish}, so a failed replay loses nothing. */
public abstract class LineFile implements ReplayObserver, Closeable {
    private static final int BATCH_LINES = 1000;

    private final DraftFile draft;

    private List<Supplier<ObjectNode>> batch = new ArrayList<>(BATCH_LINES);
    private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);

    LineFile(Path file) throws IOException {
        draft = new DraftFile(file);
    }

    final void add(Supplier<ObjectNode> line) {
        batch.add(line);
        if (batch.size() == BATCH_LINES) {
            handOver();
        }
    }

    /** One batch is written on another thread while the next is decided. */
    private void handOver() {
        List<Supplier<ObjectNode>> full = batch;
        batch = new ArrayList<>(BATCH_LINES);
        writing.join();
        writing = CompletableFuture.runAsync(() -> write(full));
    }

    private void write(List<Supplier<ObjectNode>> lines) {
        try {
            for (Supplier<ObjectNode> line : lines) {
                draft.out().write(Json.bytes(line.get()));
                draft.out().write('\n');
            }
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    public void finish() throws IOException {
        handOver();
        writing.join();
        draft.publish();
    }

    @Override
    public void close() throws IOException {
        draft.close();
    }
}
