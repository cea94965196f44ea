package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's checkpoints. Each appears and disappears whole, by a rename. */
public final class Checkpoints {
    private final DataFolder data;
    private volatile long keepUntilNanos = System.nanoTime();

    public Checkpoints(DataFolder data) {
        this.data = data;
    }

    public @Nullable Checkpoint latest() throws IOException {
        return all().stream().max(Comparator.comparing(Checkpoint::position)).orElse(null);
    }

    private List<Checkpoint> all() throws IOException {
        List<Checkpoint> found = new ArrayList<>();
        for (Path folder : Folders.list(data.checkpoints())) {
            if (folder.getFileName().toString().matches("[0-9]+_[0-9]+")) {
                found.add(Checkpoint.at(folder));
            }
        }
        return found;
    }

    /** A path at which nothing exists. */
    Path draft() throws IOException {
        Path draft = data.scratch().resolve("checkpoint");
        Folders.delete(draft);
        return draft;
    }

    Checkpoint publish(Path draft, Position position, Snapshot ledger) throws IOException {
        Checkpoint.writeLedger(draft, ledger);
        Path folder = Files.createDirectories(data.checkpoints()).resolve(position.term() + "_" + position.index());
        Folders.publish(draft, folder);
        if (!kept()) {
            dropAllBut(2);
        }
        return Checkpoint.at(folder);
    }

    /** Keeps every checkpoint for that long, because one is being sent. */
    public void keepFor(Duration time) {
        keepUntilNanos = System.nanoTime() + time.toNanos();
    }

    public boolean kept() {
        return System.nanoTime() - keepUntilNanos < 0;
    }

    /** The one before the latest stays, since a transfer of it may be about to begin. */
    private void dropAllBut(int count) throws IOException {
        List<Checkpoint> doomed = all().stream()
                .sorted(Comparator.comparing(Checkpoint::position).reversed())
                .skip(count)
                .toList();
        for (Checkpoint old : doomed) {
            Folders.delete(Files.move(old.folder(), draft()));
        }
    }

    /** Ratis syncs no file that it receives, and drops its log as soon as it has renamed them. */
    public void syncIncoming() throws IOException {
        Folders.syncAll(data.incoming());
    }

    /** Once Ratis has moved a received checkpoint into place. Removes what failed transfers left. */
    public void settleIncoming() throws IOException {
        Folders.sync(requireNonNull(data.checkpoints().getParent()));
        Folders.delete(data.incoming());
    }
}
