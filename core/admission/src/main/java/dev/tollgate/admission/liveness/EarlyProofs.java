package dev.tollgate.admission.liveness;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.attempts.Booking;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Query;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The echoes of the probes that a {@link Scout} sent ahead of a query. They count for that query alone, and say nothing of
 * silence or health. The leader's own probes leave as ever, so any of this may be forgotten.
 */
final class EarlyProofs {
    private static final int MOST_TICKETS = 1024;

    /** One query's. Its echoes may come before it does. */
    static final class Ticket {
        /** By what has answered, the healthy millicores of its far end. */
        private final Map<Watch, Long> answered = new HashMap<>();

        private final long madeAt;

        /** The probes left after this leader made that stamp. */
        private long stamp = Timeline.NEVER;

        private @Nullable Query query;
        private @Nullable Booking booking;
        private long oldestUsable;

        private Ticket(long madeAt) {
            this.madeAt = madeAt;
        }

        /** If so, the booking now rests on it. A site that has lost any of its cores is left to the leader's own probe. */
        boolean proves(Watch watch) {
            Long healthy = answered.get(watch);
            if (booking == null
                    || healthy == null
                    || stamp < oldestUsable
                    || (watch.isSite && healthy < watch.state.resource().capacity())) {
                return false;
            }
            booking.oldestProof = Math.min(booking.oldestProof, stamp);
            return true;
        }
    }

    private final Timeline time;
    private final Booking.Listener listener;
    private final Map<Long, Ticket> byNumber = new LinkedHashMap<>();
    private final Map<String, Ticket> byId = new HashMap<>();

    EarlyProofs(Timeline time, Booking.Listener listener) {
        this.time = time;
        this.listener = listener;
    }

    void expect(long number, Query query) {
        Ticket ticket = ticket(number);
        if (ticket != null && ticket.query == null) {
            ticket.query = query;
            byId.putIfAbsent(query.id(), ticket);
        }
    }

    /** The ticket whose echoes count for the booking from now on, unless their stamp is before that time. */
    @Nullable
    Ticket claim(Booking booking, long oldestUsable) {
        Ticket ticket = byId.isEmpty() ? null : byId.get(booking.attempt.query.id());
        if (ticket == null || !booking.attempt.query.equals(ticket.query)) {
            return null;
        }
        ticket.booking = booking;
        ticket.oldestUsable = oldestUsable;
        return ticket;
    }

    void hear(long number, Message.Echo echo, Watch watch) {
        Ticket ticket = ticket(number);
        if (ticket == null || (watch.isSite && echo.workers() != null)) {
            return;
        }
        ticket.stamp = Math.min(ticket.stamp, echo.nonce());
        ticket.answered.put(watch, echo.healthyMillicores());
        Booking booking = ticket.booking;
        if (booking != null && booking.open && watch.waiting.contains(booking) && ticket.proves(watch)) {
            watch.waiting.remove(booking);
            booking.gotOne(listener);
        }
    }

    void sweep() {
        byNumber.values().removeIf(this::isOld);
        byId.values().removeIf(this::isOld);
    }

    private boolean isOld(Ticket ticket) {
        return time.now() - ticket.madeAt > ProofOfLife.MAX_AGE;
    }

    private @Nullable Ticket ticket(long number) {
        return byNumber.size() < MOST_TICKETS
                ? byNumber.computeIfAbsent(number, unused -> new Ticket(time.now()))
                : byNumber.get(number);
    }
}
