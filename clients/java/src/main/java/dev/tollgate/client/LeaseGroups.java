package dev.tollgate.client;

import dev.tollgate.model.Exchange;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Chooses which leases are renewed in a {@link LeaseGroup}, and in which. It runs on the client's event loop. */
final class LeaseGroups {
    /** Fewer leases of a kind cost too little to be worth a group. */
    static final int LEAST_LEASES = 8;

    /** A cluster that has refused a group is asked again after this, since its feature level may have risen. */
    static final long REFUSAL_US = 30_000_000;

    private record Key(String suffix, long leaseUs) {}

    /** The leases that could share a group. */
    private final class Kind implements LeaseGroup.Keeper {
        final Key key;
        final List<LeaseGroup> groups = new ArrayList<>();
        int leases;
        long refusedUntilUs = Long.MIN_VALUE;

        Kind(Key key) {
            this.key = key;
        }

        @Override
        public void renewAlone(AtomicReference<@Nullable Reservation> hold) {
            alone.accept(hold);
        }

        @Override
        public void refused() {
            refusedUntilUs = loop.micros() + REFUSAL_US;
        }
    }

    private final Loop loop;
    private final Dispatcher dispatcher;
    private final Alarms alarms;
    private final Consumer<Exchange> recorder;
    private final Consumer<AtomicReference<@Nullable Reservation>> alone;
    private final Map<Key, Kind> kinds = new HashMap<>();
    private final Map<AtomicReference<@Nullable Reservation>, Kind> kindOfHold = new HashMap<>();

    /** {@code alone} gets each lease that leaves a group, kept or not. */
    LeaseGroups(
            Loop loop,
            Dispatcher dispatcher,
            Alarms alarms,
            Consumer<Exchange> recorder,
            Consumer<AtomicReference<@Nullable Reservation>> alone) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.alarms = alarms;
        this.recorder = recorder;
        this.alone = alone;
    }

    /**
     * Only an ID's {@code @SITE} tells the client its home. A query that follows speeds gains nothing by a group, since the
     * node that gives its speeds would then read its lease instead.
     */
    void count(Reservation reservation, Query query) {
        int at = query.id().indexOf('@');
        if (at >= 0 && query.leaseS() <= GroupRound.LONGEST_LEASE_S && !reservation.isKeptInPart()) {
            Key key = new Key(query.id().substring(at), (long) (query.leaseS() * 1e6));
            Kind kind = kinds.computeIfAbsent(key, Kind::new);
            kind.leases++;
            kindOfHold.put(reservation.whileKept, kind);
        }
    }

    void forget(AtomicReference<@Nullable Reservation> hold) {
        Kind kind = kindOfHold.remove(hold);
        if (kind != null && --kind.leases == 0) {
            kinds.remove(kind.key);
        }
    }

    /** False if it must be renewed by itself. One with little time left cannot wait for others to gather. */
    boolean tryToJoin(Reservation reservation) {
        Kind kind = kindOfHold.get(reservation.whileKept);
        if (kind == null
                || kind.leases < LEAST_LEASES
                || loop.micros() < kind.refusedUntilUs
                || reservation.promisedUntilUs() - loop.micros() < kind.key.leaseUs / 2) {
            return false;
        }
        LeaseGroup chosen = null;
        for (LeaseGroup group : kind.groups) {
            if (group.has(reservation.id())) {
                return false;
            }
            chosen = chosen == null && group.size() < GroupRound.MAX_MEMBERS ? group : chosen;
        }
        if (chosen == null) {
            chosen = new LeaseGroup(loop, dispatcher, alarms, recorder, kind, kind.key.suffix, kind.key.leaseUs);
            kind.groups.add(chosen);
        }
        chosen.join(reservation);
        return true;
    }

    void disbandAll() {
        List.copyOf(kinds.values()).forEach(kind -> kind.groups.forEach(LeaseGroup::disband));
    }
}
