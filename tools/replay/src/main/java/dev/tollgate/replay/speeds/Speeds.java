package dev.tollgate.replay.speeds;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.world.Scheduler;
import java.util.HashMap;
import java.util.Map;

/**
 * Runs the queries whose floor is under 1, on what each site and link offers them. Spare capacity is handed out twice a
 * second, and to a query as it starts. It is taken back at once.
 */
public final class Speeds {
    private static final long ROUND = 500 * Scheduler.MILLISECOND;

    private final Estate estate;
    private final Scheduler scheduler;
    private final Sharing sharing;
    private final Map<String, Needs> reservations = new HashMap<>();
    private final Map<String, Run> byId = new HashMap<>();
    private final GuaranteeUse guarantees;
    private long started;
    private boolean roundIsDue;

    public Speeds(Estate estate, Scheduler scheduler, Sharing sharing) {
        this.estate = estate;
        this.scheduler = scheduler;
        this.sharing = sharing;
        guarantees = new GuaranteeUse(estate, sharing);
    }

    public boolean isIdle() {
        return byId.isEmpty();
    }

    /** For every admission, whatever its floor. */
    public void reserve(Query query, Placement placement) {
        guarantees.draw(query, placement);
        Needs amounts = new Needs(placement.reserved(), estate);
        reservations.put(query.id(), amounts);
        sharing.reserve(amounts);
    }

    public void release(String id) {
        guarantees.release(id);
        stop(id);
        sharing.release(requireNonNull(reservations.remove(id)));
    }

    /** The query arrived {@code waitedS} ago. */
    public void start(TraceLine line, Placement placement, double waitedS, Run.Listener listener) {
        Run run = new Run(this, line, placement, waitedS, started++, listener);
        byId.put(run.id(), run);
        sharing.join(run);
        planRound();
    }

    /** Ends the query unfinished, if it still runs. */
    public void stop(String id) {
        Run run = isIdle() ? null : byId.get(id);
        if (run != null) {
            run.end(false);
        }
    }

    Estate estate() {
        return estate;
    }

    Scheduler scheduler() {
        return scheduler;
    }

    void remove(Run run) {
        byId.remove(run.id());
        sharing.leave(run);
    }

    private void planRound() {
        if (!roundIsDue && !isIdle()) {
            roundIsDue = true;
            scheduler.after(ROUND, () -> {
                sharing.shareOut();
                roundIsDue = false;
                planRound();
            });
        }
    }
}
