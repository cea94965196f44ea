package dev.tollgate.replay;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Decision;
import dev.tollgate.model.TraceLine;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes one decision a line. An earlier file stays as it is until {@link #finish}, so a failed replay loses nothing. */
public final class DecisionFile implements ReplayObserver, Closeable {
    private static final int BATCH_LINES = 1000;

    private record Timed(Decision decision, double atS) {}

    private final Path file;
    private final Path draft;
    private final OutputStream out;
    private List<Timed> batch = new ArrayList<>(BATCH_LINES);
    private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);

    public DecisionFile(Path file) throws IOException {
        this.file = file;
        boolean replaceable = Files.notExists(file, LinkOption.NOFOLLOW_LINKS)
                || Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS);
        draft = replaceable ? file.resolveSibling(file.getFileName() + ".partial") : file;
        if (replaceable) {
            draft.toFile().deleteOnExit(); // Ctrl-C does not reach close().
        }
        out = new BufferedOutputStream(Files.newOutputStream(draft), 1 << 16);
    }

    @Override
    public void decided(TraceLine line, Decision decision, double atS) {
        batch.add(new Timed(decision, atS));
        if (batch.size() == BATCH_LINES) {
            handOver();
        }
    }

    /** One batch is written on another thread while the next is decided. */
    private void handOver() {
        List<Timed> full = batch;
        batch = new ArrayList<>(BATCH_LINES);
        writing.join();
        writing = CompletableFuture.runAsync(() -> full.forEach(this::write));
    }

    private void write(Timed timed) {
        ObjectNode json =
                Json.STRICT.createObjectNode().put("id", timed.decision().id()).put("at_s", timed.atS());
        json.setAll(Json.STRICT.<ObjectNode>valueToTree(timed.decision()));
        try {
            out.write(Json.bytes(json));
            out.write('\n');
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    public void finish() throws IOException {
        handOver();
        writing.join();
        out.close();
        Files.move(draft, file, StandardCopyOption.REPLACE_EXISTING);
    }

    @Override
    public void close() throws IOException {
        out.close();
        if (!draft.equals(file)) {
            Files.deleteIfExists(draft);
        }
    }
}
