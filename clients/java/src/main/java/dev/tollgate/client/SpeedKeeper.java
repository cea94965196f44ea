package dev.tollgate.client;

import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks how fast each query whose floor is under 1 may run, tells its holder, and gives up those that can no longer be on
 * time. All are asked for together, so that they share batches. It runs on the client's event loop.
 */
final class SpeedKeeper {
    static final long PERIOD_MS = 500;

    private final Dispatcher dispatcher;
    private final Alarms alarms;
    /** With its latest call, since only one is open at a time. */
    private final Map<Reservation, Call> followed = new HashMap<>();

    SpeedKeeper(Dispatcher dispatcher, Alarms alarms) {
        this.dispatcher = dispatcher;
        this.alarms = alarms;
    }

    void follow(Reservation reservation) {
        if (reservation.kept() && reservation.placement().floor() < 1) {
            ask(reservation);
        }
    }

    /** Is called once a period. */
    void tick() {
        for (Map.Entry<Reservation, Call> entry : List.copyOf(followed.entrySet())) {
            Reservation reservation = entry.getKey();
            if (reservation.kept() && reservation.throttle().isHopeless(ClientClock.micros())) {
                reservation.giveUp();
            }
            if (!reservation.kept()) {
                entry.getValue().answer.cancel(false);
                followed.remove(reservation);
                continue;
            }
            if (entry.getValue().answer.isDone()) {
                ask(reservation);
            }
            tell(reservation);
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
            reservation.throttle().accept(speed, askedUs, ClientClock.micros());
            tell(reservation);
        } else if (ended != null && !ended.held()) {
            reservation.update(ended, askedUs);
        }
    }

    /** Tells the holder now, and again when the answer ends, if the next tick might be too late for that. */
    private void tell(Reservation reservation) {
        reservation.tellSpeed();
        Throttle throttle = reservation.throttle();
        long untilUs = throttle.validUntilUs();
        if (untilUs - ClientClock.micros() < 2 * PERIOD_MS * 1000) {
            alarms.by(untilUs, () -> {
                throttle.endAnswer(untilUs, ClientClock.micros());
                reservation.tellSpeed();
            });
        }
    }
}
