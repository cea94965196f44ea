package dev.tollgate.analysis.querylog;

import dev.tollgate.analysis.querylog.SortedRows.Row;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.replay.ReplaySummary;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Turns the cells' histories into one trace. A query arrives at its decision, and a refused one runs as planned. One that
 * was resized or moved has a line for each admission, since no one demand has both its bill and its cores.
 */
public final class HistoryImport implements Closeable {
    /** One admission of a query, and how long it ran. */
    private record Stage(Event.Admit admit, double runsS) {}

    private record Running(List<Stage> earlier, Event.Admit admit) {
        List<Stage> endedAfter(double runsS) {
            earlier.add(new Stage(admit, runsS));
            return earlier;
        }
    }

    private static final Pattern NUMBERED_CELL = Pattern.compile("(@[^@:]+):(\\d+)$");

    private final Estate estate;
    private final SortedRows rows;
    private final Map<String, Running> running = new LinkedHashMap<>();

    /** The stages of the query that was released last, which the next admission may replace. */
    private List<Stage> released = List.of();

    private long queries;

    /** The estate is the cluster's as it is now. Rows past {@code memoryBytes} go to the scratch folder. */
    public HistoryImport(Estate estate, Path scratch, long memoryBytes) {
        this.estate = estate;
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
            // A refusal that time might have cured came at the end of the query's wait.
            boolean hasWaited = reject.decision().retryable()
                    && estate.rulesOf(reject.query().tenant()).longestWaitS(reject.query()) > 0;
            Query refused = hasWaited ? reject.query().withMaxWaitS(Query.NO_WAIT_S) : reject.query();
            add(refused, reject.time(), refused.durationS());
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

    /** Only a running query can be replaced, so each stage but the last runs on while the next is being decided. */
    private void addReleased() {
        for (int index = 0; index < released.size(); index++) {
            Stage stage = released.get(index);
            double overlapS = index + 1 < released.size() ? ReplaySummary.PROMPT_S : 0;
            // Stages of one millisecond keep their order.
            add(stage.admit.query(), stage.admit.time().plusNanos(index), stage.runsS + overlapS);
        }
        released = List.of();
    }

    private void add(Query asked, Instant time, double runsS) {
        String replaces = asked.replaces();
        Query query = asked.withReplaces(null)
                .withId(withoutCell(asked.id()))
                .withReplaces(replaces == null ? null : withoutCell(replaces));
        long atNanos = Duration.between(Instant.EPOCH, time).toNanos();
        try {
            rows.add(new Row(query.id(), atNanos, 0, queries++, runsS, Json.bytes(query)));
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    /** A replay founds its cells anew, so an ID's number of a cell moves before its site: {@code q@b:1} becomes {@code q=1@b}. */
    private static String withoutCell(String id) {
        return NUMBERED_CELL.matcher(id).replaceFirst("=$2$1");
    }

    private static double secondsBetween(Instant start, Instant end) {
        return Math.max(0, Duration.between(start, end).toMillis() / 1e3);
    }
}
