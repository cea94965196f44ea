package dev.tollgate.benchmarks.scale;

import static dev.tollgate.benchmarks.scale.StandInSettings.MS;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.Tracer.Phase;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.SpareNote;
import dev.tollgate.spare.sites.GrantMeter;
import dev.tollgate.spare.sites.NoteQueue;
import java.util.HashMap;
import java.util.Map;

/**
 * What a leader sees of the holders that ask for their speeds: the sites' notes of the spare that they granted. Every holder
 * is taken to get full speed, so no agent divides its spare.
 */
final class StandInSpare {
    private static final long LOOK_GAP = 1000 * MS;
    private static final long TICK_GAP = 50 * MS;

    private final StandInCell cell;
    private final Agenda agenda;
    private final Map<String, NoteQueue> bySite = new HashMap<>();

    StandInSpare(StandInCell cell) {
        this.cell = cell;
        agenda = cell.agenda;
    }

    void run(Query query, Placement placement, long from, long until) {
        if (placement.paced()) {
            placement.needs(query).millicores().forEach((site, millicores) -> {
                GrantMeter meter = new GrantMeter(from);
                meter.grant(millicores * (1 - placement.floor()), from);
                look(query, site, meter, millicores * (1 - placement.floor()), from, until);
            });
        }
    }

    private void look(Query query, String site, GrantMeter meter, double millicores, long last, long until) {
        long at = Math.min(until, last + LOOK_GAP);
        agenda.at(at, () -> {
            meter.grant(millicores, at);
            long granted = at == until || meter.isDue(at) ? meter.take(at) : 0;
            if (granted > 0) {
                bySite.computeIfAbsent(site, this::open)
                        .add(cell.index, SpareNote.granted(query.id(), query.tenant(), site, granted));
            }
            if (at < until) {
                look(query, site, meter, millicores, at, until);
            }
        });
    }

    private NoteQueue open(String site) {
        long run = bySite.size();
        NoteQueue queue = new NoteQueue((number, notes, settled) -> {
            cell.tally.count("notes of spare", notes.size());
            cell.ask(
                    new Request.NoteSpare(notes.get(0).id(), run, number, notes),
                    Phase.COMPLETIONS,
                    answer -> settled.accept(answer instanceof Answer.Noted));
        });
        tick(queue);
        return queue;
    }

    private void tick(NoteQueue queue) {
        queue.tick(agenda.now);
        agenda.at(agenda.now + TICK_GAP, () -> tick(queue));
    }
}
