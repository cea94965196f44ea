package dev.tollgate.analysis.querylog;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.analysis.advice.TableNames;
import dev.tollgate.analysis.querylog.SortedRows.Row;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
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

/**
 * Turns the cells' histories into one trace. A query arrives at its decision, and a refused one runs as planned. One that
 * was resized or moved is still one query, which runs until its last replacement ends.
 */
public final class HistoryImport implements Closeable {
    /** One admission of a query, and how long it ran, or would have at full speed. */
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
                released = ended.endedAfter(fullSpeedS(ended.admit(), release));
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
            double atFloorS = admit.decision().placement().floor() * secondsBetween(admit.time(), end);
            released = one.endedAfter(Math.max(admit.query().durationS(), atFloorS));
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
                            .withMaxWaitS(first.query().maxWaitS())
                            .withFinishWithinS(first.query().finishWithinS()),
                    first.time(),
                    released.stream().mapToDouble(Stage::runsS).sum());
            released = List.of();
        }
    }

    private void add(Query query, Instant time, double runsS) {
        long atNanos = Duration.between(Instant.EPOCH, time).toNanos();
        try {
            rows.add(new Row(query.id(), atNanos, 0, queries++, runsS, Json.bytes(query)));
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    /** A query that was slowed held its lease for longer than it needed. One that gave up counts as planned, like a refusal. */
    private static double fullSpeedS(Event.Admit admit, Event.Release release) {
        double heldS = secondsBetween(admit.time(), release.time());
        double floor = admit.decision().placement().floor();
        double plannedS = admit.query().durationS();
        Double reportedS = release.actual() == null ? null : release.actual().fullSpeedS();
        if (floor == 0 && release.cause() != Lease.State.COMPLETED) {
            return plannedS;
        }
        return floor == 1 ? heldS : Math.min(heldS, requireNonNullElse(reportedS, Math.max(floor * heldS, plannedS)));
    }

    private static double secondsBetween(Instant start, Instant end) {
        return Math.max(0, Duration.between(start, end).toMillis() / 1e3);
    }
}
