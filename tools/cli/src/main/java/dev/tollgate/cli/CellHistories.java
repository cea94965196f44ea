package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.console.Progress;
import dev.tollgate.console.Terminal;
import dev.tollgate.model.CapacityView.CellView;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.Event;
import dev.tollgate.model.InvalidInputException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the histories of a running cluster's cells. */
record CellHistories(TollgateClient client, List<String> leftOut, Terminal messages) {
    private static final int PAGE = 5000;

    /** A step of a search looks among so many events for one with a date to go by. */
    private static final int GLANCE = 50;

    /** A leader of release 0.4.0 gives no date. */
    record Dated(@Nullable Instant now) {}

    void forEachCell(Consumer<CellView> read) {
        forEachCell(cell -> {}, read);
    }

    /** Every cell is started before any is read. */
    void forEachCell(Consumer<CellView> start, Consumer<CellView> read) {
        List<CellView> cells = await(client.capacity()).cells();
        cells.stream().filter(cell -> !leftOut.contains(cell.name())).forEach(start);
        for (CellView cell : cells) {
            try {
                if (leftOut.contains(cell.name())) {
                    messages.line("Leaving out the queries of " + cell.name() + ".");
                } else {
                    read.accept(cell);
                }
            } catch (TollgateException fault) {
                if (cell.fenced() && fault.status() == 410) {
                    throw new InvalidInputException(
                            "--without-cell " + cell.name(),
                            "is needed, since that cell is fenced and its history is lost.");
                }
                throw fault;
            }
        }
    }

    /** The latest date of any cell that answers. This machine's own may be wrong. */
    Instant now() {
        return await(client.capacity()).cells().stream()
                .filter(cell -> cell.reachable() && !cell.fenced() && !leftOut.contains(cell.name()))
                .map(cell -> header(cell, Dated.class).now())
                .filter(Objects::nonNull)
                .max(Comparator.naturalOrder())
                .orElseGet(Instant::now);
    }

    Chronology chronology(CellView cell) {
        return header(cell, Chronology.class);
    }

    private <T> T header(CellView cell, Class<T> part) {
        return await(
                client.request("GET", "/v1/events?limit=1&after=" + cell.seq() + "&cell=" + cell.name(), null, part));
    }

    /** Gives the events from one time until another, with their dates corrected. */
    void readBetween(CellView cell, Chronology chronology, Instant start, Instant end, Consumer<Event> each) {
        read(
                cell,
                lastSeqBefore(cell, start, chronology),
                lastSeqBefore(cell, end, chronology),
                event -> each.accept(chronology.correct(event)));
    }

    /** The last event before that time, or 0. It is found by halving, so a clock that was set back blurs the edge. */
    private long lastSeqBefore(CellView cell, Instant time, Chronology chronology) {
        long before = 0;
        for (long notBefore = cell.reachable() ? cell.seq() + 1 : Long.MAX_VALUE >> 16; notBefore - before > 1; ) {
            long middle = (before + notBefore) >>> 1;
            List<Event> found = await(client.events(cell.name(), middle - 1, GLANCE));
            if (!found.isEmpty() && chronology.correct(datedAmong(found)).time().isBefore(time)) {
                before = middle;
            } else {
                notBefore = middle;
            }
        }
        return before;
    }

    private static Event datedAmong(List<Event> events) {
        return events.stream().filter(Event::concernsAQuery).findFirst().orElse(events.get(events.size() - 1));
    }

    /** Gives the events after one, up to and with another, or to the end. The next page is fetched meanwhile. */
    void read(CellView cell, long after, long last, Consumer<Event> each) {
        Progress progress = new Progress();
        CompletableFuture<List<Event>> next = page(cell, after, last);
        for (List<Event> page = await(next); !page.isEmpty(); page = await(next)) {
            long reached = page.get(page.size() - 1).seq();
            next = page(cell, reached, last);
            page.forEach(each);
            if (progress.isDue()) {
                messages.line("%s: %,d of %,d events".formatted(cell.name(), reached - after, last - after));
            }
        }
    }

    private CompletableFuture<List<Event>> page(CellView cell, long after, long last) {
        return after >= last
                ? CompletableFuture.completedFuture(List.of())
                : client.events(cell.name(), after, (int) Math.min(PAGE, last - after));
    }
}
