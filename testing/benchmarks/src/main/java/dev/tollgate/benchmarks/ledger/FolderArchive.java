package dev.tollgate.benchmarks.ledger;

import dev.tollgate.ledger.ArchiveMark;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.replica.archive.WholeHistory;
import dev.tollgate.replica.store.ArchiveWriter;
import dev.tollgate.replica.store.CellArchive;
import dev.tollgate.replica.store.DiskHistory;
import dev.tollgate.replica.store.HistoryOwner;
import dev.tollgate.replica.store.LocalCopies;
import dev.tollgate.replica.store.LogStanding;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.StampedPosition;
import dev.tollgate.replica.store.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Archives a history in a folder on a thread of its own, as a leader would. */
final class FolderArchive {
    private static final int NEW_IDS = 3_000_000;

    private final ObjectStore store;
    private final HistoryOwner owner;
    private final Path scratch;
    private volatile @Nullable ArchiveMark mark;
    private volatile boolean ending;
    private CompletableFuture<Void> uploads = CompletableFuture.completedFuture(null);

    FolderArchive(Path folder, HistoryOwner owner) throws IOException {
        this.owner = owner;
        scratch = folder.resolve("uploads");
        store = ObjectStore.open(
                "file://" + Files.createDirectories(folder.resolve("archive")).toAbsolutePath(), null);
    }

    void start(DiskHistory history) throws IOException {
        CellArchive archive = new CellArchive(store, standing().prefix(), owner, 0);
        ArchiveWriter writer =
                new ArchiveWriter(store, archive, history, this::standing, (first, last, blocks) -> {}, scratch);
        writer.begin();
        uploads = CompletableFuture.runAsync(
                () -> upload(writer, history), Executors.newSingleThreadExecutor(Threads.named("archiver")));
    }

    /** Returns once every sealed segment is archived and dropped. */
    void finish() {
        ending = true;
        uploads.join();
    }

    WholeHistory behind(DiskHistory history) {
        return new WholeHistory("all", () -> history, this::standing, store);
    }

    String lookUpNewIds(DiskHistory history) {
        WholeHistory whole = behind(history);
        long start = System.nanoTime();
        long mistaken = IntStream.range(0, NEW_IDS)
                .filter(number -> whole.mayBeArchived("new" + number))
                .count();
        return "%d of %d new IDs mistaken, at %d ns each"
                .formatted(mistaken, NEW_IDS, (System.nanoTime() - start) / NEW_IDS);
    }

    private void upload(ArchiveWriter writer, DiskHistory history) {
        LocalCopies copies = new LocalCopies(store, scratch);
        try {
            for (boolean last = false;
                    !last || history.trimmedSeq() < standing().archivedSeq(); ) {
                last = ending;
                while (writer.uploadSegment()) {
                    mark = writer.uploaded();
                    history.leaveToArchive(standing().archivedSeq());
                }
                copies.dropUnneeded(history, standing());
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            }
            copies.dropUnneeded(history, standing());
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    private LogStanding standing() {
        return new LogStanding(owner, null, new StampedPosition(new Position(1, 1), 1), mark, Long.MAX_VALUE);
    }
}
