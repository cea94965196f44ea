package dev.tollgate.analysis.querylog;

import dev.tollgate.analysis.advice.TableNames;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Turns the cells' histories into one trace. A query arrives at its decision, and a refused one runs as planned. One that
 * was resized or moved is still one query, which runs until its last replacement ends.
 */
public final class HistoryImport implements Closeable {
    /** One admission of a query, and how long it ran. */
    private record Stage(Event.Admit admit, double runsS) {
        long tables() {
            Query query = admit.query();
            return query.inputs().stream()
                    .filter(input -> !TableNames.of(query, input).isEmpty())
                    .count();
        }
    }

    /** A trace has one demand for each query. A replacement may ask only for the rest of the work, and so miss tables. */
    private static final Comparator<Stage> MOST_TYPICAL =
            Comparator.comparingLong(Stage::tables).thenComparingDouble(Stage::runsS);

    private record Running(List<Stage> earlier, Event.Admit admit) {
        List<Stage> endedAfter(double runsS) {
            earlier.add(new Stage(admit, runsS));
            return earlier;
        }
    }

    private static final Pattern NUMBERED_CELL = Pattern.compile("(@[^@:]+):(\\d+)$");

    private final SortedRows rows;
    private final Map<String, Running> running = new LinkedHashMap<>();

    /** The stages of the query that was released last, which the next admission may replace. */
    private List<Stage> released = List.of();

    private long queries;

    /** Rows past {@code memoryBytes} go to the scratch folder. */
    public HistoryImport(Path scratch, long memoryBytes) {
        rows = new SortedRows(Comparator.comparingLong(Row::atNanos).thenComparing(Row::id), scratch, memoryBytes);
    }

    /** Takes a stretch of one cell's history in order, and then {@link #endHistory}. */
    public void add(Event event) {
        if (event instanceof Event.Admit admit) {
            admitted(admit);
        } else if (event instanceof Event.Release release) {
            addReleased();
            Running ended = running.remove(release.id());
            if (ended != null) {
                released = ended.endedAfter(secondsBetween(ended.admit().time(), release.time()));
            }
        } else if (event instanceof Event.Reject reject
                && reject.query() != null
                && reject.query().replaces() == null
                && !reject.decision().reason().equals(Reasons.CANCELLED)) {
            add(reject.query(), reject.time(), reject.query().durationS());
        }
    }

    /** What still runs at the end runs at least as long as planned. */
    public void endHistory(Instant end) {
        addReleased();
        for (Running one : running.values()) {
            Event.Admit admit = one.admit();
            released = one.endedAfter(Math.max(admit.query().durationS(), secondsBetween(admit.time(), end)));
            addReleased();
        }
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

    /** The replacement of a query from before the stretch is left out, as that query is. */
    private void admitted(Event.Admit admit) {
        String replaces = admit.query().replaces();
        if (replaces == null) {
            running.put(admit.id(), new Running(new ArrayList<>(1), admit));
        } else if (!released.isEmpty()
                && released.get(released.size() - 1).admit().id().equals(replaces)) {
            running.put(admit.id(), new Running(released, admit));
            released = List.of();
        }
    }

    private void addReleased() {
        if (!released.isEmpty()) {
            Event.Admit first = released.get(0).admit();
            Query typical = Collections.max(released, MOST_TYPICAL).admit().query();
            add(
                    typical.withReplaces(null)
                            .withId(first.id())
                            .withMaxWaitS(first.query().maxWaitS()),
                    first.time(),
                    released.stream().mapToDouble(Stage::runsS).sum());
            released = List.of();
        }
    }

    /** A replay founds its cells anew, so an ID's number of a cell moves before its site: {@code q@b:1} becomes {@code q=1@b}. */
    private void add(Query asked, Instant time, double runsS) {
        Query query = asked.withId(NUMBERED_CELL.matcher(asked.id()).replaceFirst("=$2$1"));
        long atNanos = Duration.between(Instant.EPOCH, time).toNanos();
        try {
            rows.add(new Row(query.id(), atNanos, 0, queries++, runsS, Json.bytes(query)));
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    private static double secondsBetween(Instant start, Instant end) {
        return Math.max(0, Duration.between(start, end).toMillis() / 1e3);
    }
}
