package dev.tollgate.client;

import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import dev.tollgate.spare.sites.SpareTimes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks how fast each query whose floor is under 1 may run, tells its holder, and gives up those that can no longer be on
 * time. All are asked for together, so that they share one batch. It runs on the client's event loop.
 */
final class SpeedKeeper {
    private static final long PERIOD_US = 500_000;
    private static final String NEVER_STARTED =
            "The query was preempted before it started: other work took the spare capacity.";

    private final Loop loop;
    private final Dispatcher dispatcher;
    private final Alarms alarms;

    /** With its latest call, since only one is open at a time. */
    private final Map<Reservation, Call> followed = new LinkedHashMap<>();

    /** The rigid queries that have not yet been told to run, with what is to happen when they are. */
    private final Map<Reservation, Runnable> starting = new HashMap<>();

    private boolean ticking;

    SpeedKeeper(Loop loop, Dispatcher dispatcher) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        alarms = new Alarms(loop);
    }

    void follow(Reservation reservation) {
        if (reservation.isKeptInPart()) {
            ask(reservation);
            tickLater();
        }
    }

    /** Follows a rigid query. The action runs once that may start, or has been lost. */
    void awaitStart(Reservation reservation, Runnable action) {
        starting.put(reservation, action);
        follow(reservation);
    }

    /**
     * Follows a rigid query whose work already runs, as after a replacement or a shared resume. The sites pass a replaced
     * query's spare on only after its holder has left it, so the work may go on for the life of one answer.
     */
    void takeOver(Reservation reservation, @Nullable Query query) {
        Map<String, Double> cores = new LinkedHashMap<>();
        if (query != null) {
            reservation.placement().needs(query).millicores().forEach((site, need) -> cores.put(site, need / 1e3));
        }
        grant(reservation, new Speed(reservation.id(), 1, 0, cores, null, SpareTimes.ANSWER_LIFE / 1e6), loop.micros());
        awaitStart(reservation, () -> {});
    }

    private void tickLater() {
        if (!ticking && !followed.isEmpty()) {
            ticking = true;
            loop.after(PERIOD_US, () -> {
                ticking = false;
                new LinkedHashMap<>(followed).forEach(this::review);
                tickLater();
            });
        }
    }

    private void review(Reservation reservation, Call latest) {
        if (reservation.kept() && reservation.throttle().isHopeless(loop.micros())) {
            reservation.giveUpAsLate();
        }
        if (reservation.throttle().hasFailedToStart(loop.micros())) {
            reservation.preempt(NEVER_STARTED);
        }
        if (!reservation.kept()) {
            endStart(reservation);
            latest.answer.cancel(false);
            followed.remove(reservation);
        } else if (latest.answer.isDone()) {
            ask(reservation);
        }
    }

    private void ask(Reservation reservation) {
        Call call = Call.speed(reservation.id());
        followed.put(reservation, call);
        var unused = call.answer.thenAccept(reply -> answered(reservation, reply, call.sentUs));
        dispatcher.start(call);
    }

    /** A refusal takes nothing back. The last answer runs out in its own time. */
    private void answered(Reservation reservation, Reply reply, long askedUs) {
        QueryRecord ended = reply.record();
        if (reply.body() instanceof Speed speed) {
            if (reservation.placement().rigid()) {
                runOrStop(reservation, speed, askedUs);
            } else {
                grant(reservation, speed, askedUs);
            }
        } else if (ended != null && !ended.held()) {
            reservation.update(ended, askedUs);
        }
    }

    /**
     * Rigid work cannot pause, so it is over at its first gap, even if a later answer would let it run. A 0 with no
     * reason is from a node that has not seen it start, and takes no earlier answer back.
     */
    private void runOrStop(Reservation reservation, Speed speed, long askedUs) {
        if (!reservation.mayRun()) {
            reservation.loseAsLate();
        } else if (speed.speed() == 1) {
            grant(reservation, speed, askedUs);
            if (reservation.speed().speed() == 1) {
                endStart(reservation);
            }
        } else if (speed.stop() != null) {
            reservation.preempt(speed.stop().message());
        }
    }

    private void grant(Reservation reservation, Speed speed, long askedUs) {
        Throttle throttle = reservation.throttle();
        long untilUs = throttle.accept(speed, askedUs, loop.micros());
        reservation.tellSpeed();
        alarms.by(untilUs, () -> {
            throttle.endAnswer(untilUs, loop.micros());
            if (throttle.mustStopAtUs() == untilUs) {
                reservation.preempt(Reservation.UNCONFIRMED);
            }
            reservation.tellSpeed();
        });
    }

    private void endStart(Reservation reservation) {
        Runnable action = starting.remove(reservation);
        if (action != null) {
            action.run();
        }
    }
}
