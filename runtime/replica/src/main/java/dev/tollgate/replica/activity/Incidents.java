package dev.tollgate.replica.activity;

import dev.tollgate.model.ActivityView;
import dev.tollgate.model.ActivityView.Incident;
import dev.tollgate.model.Problem;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the lists of problems that a cell's leaders log into incidents, each with a start and an end. */
final class Incidents {
    private static final int MOST = 2000;

    /** A leader that starts again by itself is worth a mention only if the cell stood still for this long. */
    private static final long NOTABLE_GAP_MS = 1000;

    /** From the last sign of one leader to the first of the next. */
    record Takeover(long fromMs, long untilMs) {}

    record Stored(
            List<Incident> incidents,
            @Nullable String leader,
            @Nullable Takeover takeover) {}

    private final String cell;
    private final List<Incident> incidents;
    private @Nullable String leader;
    private @Nullable Takeover takeover;

    Incidents(String cell, Stored stored) {
        this.cell = cell;
        incidents = new ArrayList<>(stored.incidents);
        leader = stored.leader;
        takeover = stored.takeover;
    }

    Stored stored() {
        return new Stored(List.copyOf(incidents), leader, takeover);
    }

    /** The new leader's name comes with its first list. */
    void epochOpened(long lastSignMs, long nowMs) {
        takeover = new Takeover(Math.min(nowMs, takeover == null ? lastSignMs : takeover.fromMs), nowMs);
    }

    void logged(String by, List<Problem> problems, long nowMs) {
        if (leader != null
                && takeover != null
                && (!leader.equals(by) || takeover.untilMs - takeover.fromMs >= NOTABLE_GAP_MS)) {
            incidents.add(new Incident(
                    Problem.LEADER_CHANGED,
                    cell,
                    leader.equals(by)
                            ? "The cell " + cell + " stood still, until " + by + " led it again."
                            : "The cell " + cell + " changed its leader from " + leader + " to " + by + ".",
                    null,
                    Instant.ofEpochMilli(Math.min(nowMs, takeover.fromMs)),
                    Instant.ofEpochMilli(Math.min(nowMs, takeover.untilMs)),
                    List.of(cell)));
        }
        leader = by;
        takeover = null;
        Instant now = Instant.ofEpochMilli(nowMs);
        List<Problem> fresh = new ArrayList<>(problems);
        incidents.replaceAll(old -> old.end() == null ? carriedOn(old, fresh, now) : old);
        fresh.forEach(problem -> incidents.add(
                new Incident(problem.kind(), problem.subject(), problem.message(), null, now, null, List.of(cell))));
        forget(now.minusMillis(ActivityView.SLOTS * ActivityView.SLOT_MS));
    }

    List<Incident> since(Instant from) {
        return incidents.stream()
                .filter(incident -> !endedBefore(incident, from))
                .toList();
    }

    /** Takes the problem that continues the incident out of the list. Without one, the incident ends. */
    private static Incident carriedOn(Incident open, List<Problem> fresh, Instant now) {
        for (int index = 0; index < fresh.size(); index++) {
            if (continues(open, fresh.get(index))) {
                return open.saying(fresh.remove(index).message());
            }
        }
        return open.endingAt(now, open.seenBy());
    }

    /** Losing more workers is news. Stranded room that shrinks bit by bit is not. */
    private static boolean continues(Incident open, Problem problem) {
        return open.kind().equals(problem.kind())
                && open.subject().equals(problem.subject())
                && (open.kind().equals(Problem.ROOM_STRANDED) || open.message().equals(problem.message()));
    }

    private void forget(Instant before) {
        incidents.removeIf(incident -> endedBefore(incident, before));
        for (var oldest = incidents.iterator(); incidents.size() > MOST && oldest.hasNext(); ) {
            if (oldest.next().end() != null) {
                oldest.remove();
            }
        }
    }

    private static boolean endedBefore(Incident incident, Instant time) {
        return incident.end() != null && incident.end().isBefore(time);
    }
}
