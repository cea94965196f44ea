package dev.tollgate.spark.run;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.Slots;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement's entry in its application's {@link Schedule}. It has none without a deadline, or if it is preemptible. */
final class Booking {
    private final Application application;
    private final Admission admission;
    private Schedule.@Nullable Entry entry;
    private boolean announced;

    Booking(Application application, Admission admission) {
        this.application = application;
        this.admission = admission;
    }

    /** Before a query's first stage. It refuses a statement that has not begun and cannot end in time. */
    void open(StageSizes sizes) {
        Deadline deadline = admission.deadline;
        if (deadline == null || admission.preemptible || entry != null) {
            return;
        }
        Forecast forecast = sizes.forecast(sizes.narrow());
        double arrivedS = deadline.startNanos() / 1e9;
        Schedule.Entry own = new Schedule.Entry(arrivedS, arrivedS + deadline.seconds(), admission.value());
        own.expect(() -> forecast.slotSAfter(Map.of()), forecast.aloneS());
        if (admission.hasBegun()) {
            application.schedule.add(own);
        } else {
            if (sizes.isHopelessWithin(deadline.seconds())) {
                throw refusal(deadline, "Its earlier runs needed more than twice that time of all their sites' cores.");
            }
            Map<String, Integer> slots = application.awaitCores();
            slots.replaceAll((site, all) ->
                    Math.max(1, Math.min(all, application.headroom.coresAt(site)) - Slots.inFullUseAt(site)));
            Schedule.Obstacle obstacle = application.schedule.offer(own, slots, System.nanoTime() / 1e9);
            if (obstacle != null) {
                throw refusal(deadline, describe(obstacle));
            }
        }
        entry = own;
    }

    /** When a stage has been admitted. */
    void follow(Supplier<Forecast> rest, Stage stage) {
        Schedule.Entry own = entry;
        if (own != null) {
            Forecast forecast = rest.get();
            own.expect(() -> forecast.slotSAfter(stage.usedSlotS()), forecast.aloneS());
            if (!announced) {
                announced = true;
                application.schedule.admitted(own);
            }
        }
    }

    void close() {
        if (entry != null) {
            application.schedule.remove(entry);
            entry = null;
        }
    }

    private static String describe(Schedule.Obstacle obstacle) {
        return obstacle.delaysAnother()
                ? "At " + obstacle.site() + " it would make an admitted statement late."
                : String.format(
                        Locale.ROOT,
                        "%s is too busy with statements that are due sooner: %.1f core-seconds are ahead of it.",
                        obstacle.site(),
                        obstacle.aheadS());
    }

    private static PlacementException refusal(Deadline deadline, String why) {
        return new PlacementException("Tollgate did not admit the query. " + deadline.cannotBeMet() + " " + why
                + " Allow it more time, or try again later.");
    }
}
