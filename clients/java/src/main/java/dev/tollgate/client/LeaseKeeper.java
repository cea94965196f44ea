package dev.tollgate.client;

import dev.tollgate.model.Exchange;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Renews leases, and tells their holders when they cannot be relied on. It runs on the client's event loop. */
final class LeaseKeeper {
    /** Keeps a cell that extends nothing, such as a fenced one, from being asked in a tight loop. */
    static final long LEAST_GAP_US = 150_000;

    private final Loop loop;
    private final Dispatcher dispatcher;
    private final Alarms alarms;
    private final Set<AtomicReference<@Nullable Reservation>> held = new HashSet<>();
    private final LeaseGroups groups;

    LeaseKeeper(Loop loop, Dispatcher dispatcher, Consumer<Exchange> recorder) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        alarms = new Alarms(loop);
        groups = new LeaseGroups(loop, dispatcher, alarms, recorder, hold -> ifKept(hold, this::renewAlone));
    }

    /** The query is null if another call submitted it. */
    void keep(Reservation reservation, @Nullable Query query) {
        if (reservation.kept()) {
            held.add(reservation.whileKept);
            if (query != null) {
                groups.count(reservation, query);
            }
            schedule(reservation, loop.micros());
        }
    }

    List<Reservation> kept() {
        return held.stream().map(AtomicReference::get).filter(Objects::nonNull).toList();
    }

    /** Call it once none is kept, so that the record has their last renewals. */
    void close() {
        groups.disbandAll();
    }

    /** Two thirds of the promise are left for retries, counted from when it was asked for: a slow answer foretells another. */
    static long dueUs(long askedUs, long nowUs, long promisedUntilUs) {
        return Math.min(Math.max(nowUs + LEAST_GAP_US, askedUs + (promisedUntilUs - askedUs) / 3), promisedUntilUs);
    }

    private void schedule(Reservation reservation, long askedUs) {
        AtomicReference<@Nullable Reservation> hold = reservation.whileKept;
        alarms.by(dueUs(askedUs, loop.micros(), reservation.promisedUntilUs()), () -> ifKept(hold, this::renew));
    }

    private void ifKept(AtomicReference<@Nullable Reservation> hold, Consumer<Reservation> action) {
        Reservation reservation = hold.get();
        if (reservation == null) {
            forget(hold);
        } else {
            action.accept(reservation);
        }
    }

    private void forget(AtomicReference<@Nullable Reservation> hold) {
        held.remove(hold);
        groups.forget(hold);
    }

    private void renew(Reservation reservation) {
        if (!groups.tryToJoin(reservation)) {
            renewAlone(reservation);
        }
    }

    private void renewAlone(Reservation reservation) {
        if (!reservation.mayRun()) {
            reservation.loseAsLate();
            forget(reservation.whileKept);
            return;
        }
        long promisedUntilUs = reservation.promisedUntilUs();
        Call call = Call.about(Op.RENEW, reservation.id());
        alarms.by(promisedUntilUs, () -> {
            if (reservation.promisedUntilUs() == promisedUntilUs) {
                reservation.lose(Reservation.TOO_LATE);
                call.answer.cancel(false);
            }
        });
        start(call, reply -> renewed(reservation, reply, call.sentUs));
    }

    private void start(Call call, Consumer<Reply> then) {
        var unused = call.answer.handle((reply, fault) -> {
            then.accept(fault == null ? reply : Reply.none(String.valueOf(fault.getMessage())));
            return call;
        });
        dispatcher.start(call);
    }

    /** A refusal, such as of a token, takes back nothing that was promised, so the holder goes on until that ends. */
    private void renewed(Reservation reservation, Reply reply, long askedUs) {
        QueryRecord record = reply.record();
        if (record != null) {
            if (!reservation.mayRun()) {
                reservation.loseAsLate();
            }
            reservation.update(record, askedUs);
        }
        if (reservation.kept()) {
            schedule(reservation, record == null ? loop.micros() : askedUs);
        } else {
            forget(reservation.whileKept);
        }
    }
}
