package dev.tollgate.simulation.invariants;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.EventDates;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.Event;
import dev.tollgate.replay.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Once leaders state the time, a report gives each admission its true date, or says that it has none. */
public final class ReportedDatesAreTrue implements Invariant {
    /** The date counts as known to within a minute, and a step of up to another is not worth a correction. */
    private static final long MOST_ERROR_MS = 120_000;

    /** Monotonic clocks measure the time since, to one part in this many. */
    private static final long RATE_ERROR_PARTS = 100;

    private record Admitted(Event event, long trueMs) {}

    private static final class Cell {
        final List<Admitted> admissions = new ArrayList<>();
        long revision;
        int checked;
    }

    private final World world;
    private final Dates dates;
    private final Map<Integer, Cell> cells = new HashMap<>();

    ReportedDatesAreTrue(World world, Dates dates) {
        this.world = world;
        this.dates = dates;
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Admit admit) {
            cells.computeIfAbsent(cell, first -> new Cell())
                    .admissions
                    .add(new Admitted(event, dates.trueMsOf(admit.id())));
        }
    }

    @Override
    public void committed(int cell, Applied applied) {
        Cell seen = cells.computeIfAbsent(cell, first -> new Cell());
        EventDates logged = applied.books().dates();
        if (logged.stated() == null) {
            seen.admissions.clear();
            return;
        }
        seen.checked = seen.revision == logged.revision() ? seen.checked : 0;
        seen.revision = logged.revision();
        Chronology chronology = logged.chronology();
        while (seen.checked < seen.admissions.size()) {
            Admitted one = seen.admissions.get(seen.checked++);
            Event reported = chronology.correct(one.event);
            long errorMs = reported.time().toEpochMilli() - one.trueMs;
            if (Math.abs(errorMs) > MOST_ERROR_MS + (world.wallMs() - one.trueMs) / RATE_ERROR_PARTS
                    && !chronology.isUndated(reported)) {
                throw new Violation(
                        this, "cell " + cell + " reports event " + reported.seq() + " " + errorMs + " ms late");
            }
        }
    }
}
