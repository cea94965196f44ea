package dev.tollgate.replica.archive;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.ArchiveException;
import dev.tollgate.ledger.Decided;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.Event;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.replica.store.CellArchive;
import dev.tollgate.replica.store.RestoredHistory;
import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Errors;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The histories that a restored cell answers from. Each is opened when it is first asked for, so only a replica that has led
 * copies its index. Any thread may use it, and its reads throw an {@link ArchiveException}.
 */
public final class EarlierGenerations implements Closeable {
    private static final long INDEX_PATIENCE_MS = 2000;

    private final @Nullable ObjectStore store;
    private final @Nullable String clusterId;
    private final Path folder;
    private final Map<ArchivedCell, RestoredHistory> histories = new ConcurrentHashMap<>();
    private final Map<ArchivedCell, Chronology> chronologies = new ConcurrentHashMap<>();
    private final Map<ArchivedCell, Future<?>> indexing = new ConcurrentHashMap<>();
    private final ExecutorService indexer = Executors.newSingleThreadExecutor(Threads.named("restored-index"));

    /** {@code store} is null if this replica has no archive. */
    public EarlierGenerations(@Nullable ObjectStore store, @Nullable String clusterId, Path folder) {
        this.store = store;
        this.clusterId = clusterId;
        this.folder = folder;
    }

    public List<Event> events(ArchivedCell of, long after, int limit) {
        try {
            return open(of).events(after, limit);
        } catch (IOException fault) {
            throw unreadable(of, fault);
        }
    }

    /** That generation's own. That of its heir is about other events of the same numbers. */
    public Chronology chronology(ArchivedCell of) {
        try {
            open(of);
            return requireNonNull(chronologies.get(of));
        } catch (IOException fault) {
            throw unreadable(of, fault);
        }
    }

    public @Nullable Decided find(ArchivedCell of, String id) {
        try {
            return indexed(of).find(id);
        } catch (IOException fault) {
            throw unreadable(of, fault);
        }
    }

    public Event.@Nullable Admit admission(ArchivedCell of, String id) {
        try {
            return indexed(of).admission(id);
        } catch (IOException fault) {
            throw unreadable(of, fault);
        }
    }

    private RestoredHistory indexed(ArchivedCell of) throws IOException {
        RestoredHistory history = open(of);
        if (history.unindexedEvents() > 0) {
            awaitIndex(of, history);
        }
        return history;
    }

    /** Of the histories that have been asked for. Their IDs get 503 until it is zero. */
    public long unindexedEvents() {
        return indexing.keySet().stream()
                .mapToLong(of -> requireNonNull(histories.get(of)).unindexedEvents())
                .sum();
    }

    /** A long history takes longer than any request, so the copying goes on by itself. */
    private void awaitIndex(ArchivedCell of, RestoredHistory history) throws IOException {
        Future<?> copying = indexing.compute(
                of,
                (same, last) -> last != null && !last.isDone()
                        ? last
                        : Errors.watched(CompletableFuture.runAsync(() -> buildIndex(history), indexer)));
        try {
            copying.get(INDEX_PATIENCE_MS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException fault) {
            throw new IOException(requireNonNull(fault.getCause()).getMessage(), fault);
        } catch (InterruptedException stop) {
            Thread.currentThread().interrupt();
        } catch (TimeoutException unfinished) {
            // The look-up says how far it has come.
        }
    }

    private static void buildIndex(RestoredHistory history) {
        try {
            history.buildIndex();
        } catch (IOException fault) {
            throw new CompletionException(fault);
        }
    }

    private RestoredHistory open(ArchivedCell of) throws IOException {
        RestoredHistory known = histories.get(of);
        return known != null ? known : openOnce(of);
    }

    private synchronized RestoredHistory openOnce(ArchivedCell of) throws IOException {
        if (store == null || clusterId == null) {
            throw new IOException("the leader's configuration names no archive");
        }
        if (!histories.containsKey(of)) {
            CellArchive latest = CellArchive.find(store, clusterId, of.cell()).stream()
                    .filter(one -> one.owner().generation() == HexFormat.fromHexDigitsToLong(of.generation()))
                    .findAny()
                    .orElseThrow(() -> new IOException("the store has no generation " + of.generation()));
            CellArchive archive = new CellArchive(store, latest.prefix(), latest.owner(), of.branch());
            chronologies.put(of, new RestoreNotes(store).chronology(archive));
            histories.put(of, new RestoredHistory(archive, of.lastSeq(), folder.resolve(of.generation())));
        }
        return requireNonNull(histories.get(of));
    }

    private static ArchiveException unreadable(ArchivedCell of, IOException fault) {
        return new ArchiveException(
                "The archive of " + of.cell() + " cannot be read now: " + fault.getMessage() + ".", fault);
    }

    /** It waits a moment for its thread, which writes in the data folder, but not for a store that hangs. */
    @Override
    public void close() throws IOException {
        indexer.shutdownNow();
        try {
            boolean unused = indexer.awaitTermination(INDEX_PATIENCE_MS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException stop) {
            Thread.currentThread().interrupt();
        }
        for (RestoredHistory history : histories.values()) {
            history.close();
        }
    }
}
