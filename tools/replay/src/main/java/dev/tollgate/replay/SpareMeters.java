package dev.tollgate.replay;

import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.SpareNote;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.spare.sites.GrantMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A replay hands out spare outside the cells, which would then charge nothing for it. This counts one query's spare as its sites' agents would. */
final class SpareMeters {
    private static final long TICK = Scheduler.SECOND;

    private record AtSite(String site, long millicores, GrantMeter meter) {}

    private final Query query;
    private final double floor;
    private final Scheduler scheduler;
    private final Consumer<List<SpareNote>> home;
    private final List<AtSite> sites = new ArrayList<>();
    private double aboveFloor;
    private boolean ended;

    SpareMeters(Query query, Placement placement, Scheduler scheduler, Consumer<List<SpareNote>> home) {
        this.query = query;
        this.scheduler = scheduler;
        this.home = home;
        floor = placement.floor();
        placement
                .needs(query)
                .millicores()
                .forEach(
                        (site, millicores) -> sites.add(new AtSite(site, millicores, new GrantMeter(scheduler.now()))));
        scheduler.after(TICK, this::tick);
    }

    void setSpeed(double speed) {
        aboveFloor = Math.max(0, speed - floor);
        count();
    }

    void end() {
        ended = true;
        tell();
    }

    private void tick() {
        if (!ended) {
            tell();
            scheduler.after(TICK, this::tick);
        }
    }

    private void count() {
        sites.forEach(at -> at.meter.grant(aboveFloor * (double) at.millicores, scheduler.now()));
    }

    private void tell() {
        count();
        List<SpareNote> notes = new ArrayList<>();
        for (AtSite at : sites) {
            long millicoreS = ended || at.meter.isDue(scheduler.now()) ? at.meter.take(scheduler.now()) : 0;
            if (millicoreS > 0) {
                notes.add(SpareNote.granted(query.id(), query.tenant(), at.site, millicoreS));
            }
        }
        if (!notes.isEmpty()) {
            home.accept(notes);
        }
    }
}
