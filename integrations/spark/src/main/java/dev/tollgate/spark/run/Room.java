package dev.tollgate.spark.run;

import dev.tollgate.client.Reservation;
import dev.tollgate.model.Actual;
import dev.tollgate.spark.PlacementException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a statement holds from its admission to its end. Each stage's query replaces the one before, so nobody else can take
 * its cores in between. Only the statement's own thread uses it.
 *
 * <pre>
 * empty --pass--> a stage's lease --pass--> the next stage's lease
 *                      |                          ^
 *                      keep                       pass
 *                      v                          |
 *                 cores alone  <--beside, endBeside-->  cores, and a stage's lease for its transfers
 * </pre>
 *
 * It never waits for cores while it holds any, so statements cannot deadlock.
 */
final class Room {
    /** A replacement is admitted at any price only if it gives something back. Cores are reserved in thousandths, rounded up. */
    private static final double GIVEN_BACK = 0.0015;

    private final Application application;
    private final Admission admission;
    private @Nullable Stage stage;
    private @Nullable Lease cores;
    private double coresPlannedS;

    /** Over the stages that have run. */
    private double plannedS;

    private double fullSpeedS;

    Room(Application application, Admission admission) {
        this.application = application;
        this.admission = admission;
    }

    /** The query that the next stage replaces, or null if nothing is held. It throws if that lease has been lost. */
    @Nullable
    Reservation reservation() {
        Lease lease = cores != null ? cores : stage == null ? null : stage.lease;
        if (lease == null || lease.reservation().gaveUp()) {
            return null;
        }
        lease.check();
        return lease.reservation();
    }

    /** By site, a little less than what is reserved at those that are still needed. Nothing, if a quota must count its tasks and it has only a floor. */
    Map<String, Double> shrunkTo(Set<String> sites) {
        Map<String, Double> kept = new TreeMap<>();
        Reservation held = reservation();
        if (held != null && (held.placement().floor() == 1 || admission.sharesCores())) {
            held.placement().reserved().millicores().forEach((site, millicores) -> {
                double all = millicores / 1e3;
                if (sites.contains(site) && all > 0) {
                    kept.put(site, all > GIVEN_BACK ? all - GIVEN_BACK : all);
                }
            });
        }
        return kept;
    }

    /** To a stage whose query has replaced the one that was held, if any was. */
    void pass(Stage next) {
        BooleanSupplier before = empty(true, false);
        stage = next;
        await(before);
    }

    /** Gives back all but those cores, and returns their lease. Null if Tollgate refuses, as when one of their sites is down. */
    @Nullable
    Lease keep(Map<String, Double> kept, double durationS) {
        if (cores == null) {
            Request request = new Request(List.of(), Set.of(), kept.keySet(), kept, durationS, 0, null);
            Reservation answer = admission.replace(reservation(), request);
            if (answer == null) {
                return null;
            }
            BooleanSupplier before = empty(true, false);
            cores = new Lease(answer);
            coresPlannedS = durationS;
            await(before);
        }
        return cores;
    }

    /** A stage that runs on the kept cores. */
    void beside(Stage next) {
        stage = next;
    }

    /** Once the stage has succeeded. */
    void stageEnded(Stage ended) {
        plannedS += ended.plannedS();
        fullSpeedS += ended.fullSpeedS();
    }

    /** Before the next stage is asked for. */
    void endBeside() {
        Stage ended = stage;
        if (cores != null && ended != null) {
            stage = null;
            await(() -> ended.release(true, overrun(), () -> true));
        }
    }

    /** It waits, so that what follows is priced on an estate without it. */
    void release() {
        await(empty(true, true));
    }

    void releaseInBackground(boolean completed) {
        if (stage != null || cores != null) {
            application.releaseInBackground(empty(completed, true));
        }
    }

    /**
     * Floors are learned only from queries that nothing replaces, so the last stage reports for the whole statement. It is not
     * timed by the clock, since its tasks may have waited for those with earlier deadlines.
     */
    private @Nullable Double overrun() {
        return admission.deadline == null && !admission.preemptible ? null : plannedS == 0 ? 1 : fullSpeedS / plannedS;
    }

    /** For the jobs of a write, whose query of that planned time has replaced the one that was held. */
    @Nullable
    Actual reportOfWrite(double durationS) {
        Double overrun = overrun();
        return overrun == null ? null : new Actual(null, null).withFullSpeedS(durationS * overrun);
    }

    /** Returns what releases all that was held. That is false if Tollgate could not be reached. */
    private BooleanSupplier empty(boolean completed, boolean last) {
        Stage ran = stage;
        Lease kept = cores;
        Double overrun = last ? overrun() : null;
        stage = null;
        cores = null;
        // The stages that ran on the kept cores have reported what they used.
        Actual report = new Actual(0.0, 0.0, null, overrun == null ? null : Double.valueOf(coresPlannedS * overrun));
        BooleanSupplier releaseKept = () -> kept == null || kept.release(completed, () -> report);
        return ran == null ? releaseKept : () -> ran.release(completed, overrun, releaseKept);
    }

    private static void await(BooleanSupplier release) {
        if (!release.getAsBoolean()) {
            throw new PlacementException("Tollgate cannot be reached, so the rest of the query may not run.");
        }
    }
}
