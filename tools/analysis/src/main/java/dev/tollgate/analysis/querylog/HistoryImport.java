package dev.tollgate.analysis.querylog;

import dev.tollgate.analysis.querylog.SortedRows.Row;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Turns the cells' histories into one trace. A query arrives at its decision, and a refused one runs as planned. */
public final class HistoryImport implements Closeable {
    private final SortedRows rows;
    private final Map<String, Event.Admit> running = new LinkedHashMap<>();
    private long queries;

    /** Rows past {@code memoryBytes} go to the scratch folder. */
    public HistoryImport(Path scratch, long memoryBytes) {
        rows = new SortedRows(Comparator.comparingLong(Row::atNanos).thenComparing(Row::id), scratch, memoryBytes);
    }

    /** Takes a stretch of one cell's history in order, and then {@link #endHistory}. */
    public void add(Event event) {
        if (event instanceof Event.Admit admit) {
            running.put(admit.id(), admit);
        } else if (event instanceof Event.Release release && running.containsKey(release.id())) {
            Event.Admit admit = running.remove(release.id());
            add(admit.query(), admit.time(), secondsBetween(admit.time(), release.time()));
        } else if (event instanceof Event.Reject reject
                && reject.query() != null
                && !reject.decision().reason().equals(Reasons.CANCELLED)) {
            add(reject.query(), reject.time(), reject.query().durationS());
        }
    }

    /** What still runs at the end runs at least as long as planned. */
    public void endHistory(Instant end) {
        running.values()
                .forEach(admit -> add(
                        admit.query(),
                        admit.time(),
                        Math.max(admit.query().durationS(), secondsBetween(admit.time(), end))));
        running.clear();
    }

    public long queries() {
        return queries;
    }

    public void writeTo(OutputStream out) throws IOException {
        rows.writeTrace(out);
    }

    @Override
    public void close() throws IOException {
        rows.close();
    }

    /** A replaced query ends by its own running time, so the trace has no need of {@code replaces}. */
    private void add(Query query, Instant time, double runsS) {
        long atNanos = Duration.between(Instant.EPOCH, time).toNanos();
        try {
            rows.add(new Row(query.id(), atNanos, 0, queries++, runsS, Json.bytes(query.withReplaces(null))));
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    private static double secondsBetween(Instant start, Instant end) {
        return Math.max(0, Duration.between(start, end).toMillis() / 1e3);
    }
}
