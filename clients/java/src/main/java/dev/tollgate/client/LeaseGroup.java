package dev.tollgate.client;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.GroupRenewal;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Renews leases of one home and one length in one request. Each round first looks at every member, and drops those that are
 * no longer kept, so no way of ending a reservation can leave its lease renewed. It runs on the client's event loop.
 *
 * <pre>
 * joining --a round adds it--> stated --ended or abandoned, or not renewed--> dropped by the next round
 * </pre>
 */
final class LeaseGroup {
    /** Leases that fall due gather for this part of their length, which bounds a busy group's rounds. */
    private static final int GATHERINGS_PER_LEASE = 30;

    private static final long NEVER = Long.MAX_VALUE;

    /** What a group needs of its keeper. */
    interface Keeper {
        void renewAlone(AtomicReference<@Nullable Reservation> hold);

        /** The cluster does not renew this group, as below feature level 5. */
        void refused();
    }

    private record Answered(Call call, long askedUs, long atUs, double remainingS) {}

    private static final class Member {
        final AtomicReference<@Nullable Reservation> hold;
        final Decision decision;

        /** The last round that it was in, and the last that renewed it. */
        @Nullable
        Call sentIn;

        @Nullable
        Answered renewedIn;

        Member(Reservation reservation) {
            hold = reservation.whileKept;
            decision = reservation.record().decision();
        }
    }

    private final Loop loop;
    private final Dispatcher dispatcher;
    private final Alarms alarms;
    private final Consumer<Exchange> recorder;
    private final Keeper keeper;
    private final String suffix;
    private final long leaseUs;

    private final Map<String, Member> stated = new LinkedHashMap<>();
    private final Map<String, Member> joining = new LinkedHashMap<>();
    private final List<String> toDrop = new ArrayList<>();
    private String name = "";
    private long lastRound;
    private @Nullable Call open;
    private long sentUs = Long.MIN_VALUE;
    private long nextRoundUs = NEVER;
    private long firstLossUs = NEVER;

    LeaseGroup(
            Loop loop,
            Dispatcher dispatcher,
            Alarms alarms,
            Consumer<Exchange> recorder,
            Keeper keeper,
            String suffix,
            long leaseUs) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.alarms = alarms;
        this.recorder = recorder;
        this.keeper = keeper;
        this.suffix = suffix;
        this.leaseUs = leaseUs;
    }

    int size() {
        return stated.size() + joining.size();
    }

    boolean has(String id) {
        return stated.containsKey(id) || joining.containsKey(id);
    }

    void join(Reservation reservation) {
        joining.put(reservation.id(), new Member(reservation));
        watchUntil(reservation.promisedUntilUs());
        sendBy(sentUs + leaseUs / GATHERINGS_PER_LEASE);
    }

    /** Gives every member back to the keeper. */
    void disband() {
        startAnew();
        List<Member> all = List.copyOf(joining.values());
        joining.clear();
        all.forEach(this::giveBack);
    }

    private void sendBy(long atUs) {
        long dueUs = Math.max(atUs, loop.micros());
        if (open == null && dueUs < nextRoundUs) {
            nextRoundUs = dueUs;
            alarms.by(dueUs, () -> {
                if (nextRoundUs == dueUs) {
                    sendNextRound();
                }
            });
        }
    }

    private void sendNextRound() {
        nextRoundUs = NEVER;
        for (Member member : removeUnkept(stated.values())) {
            toDrop.add(member.decision.id());
        }
        removeUnkept(joining.values());
        if (stated.isEmpty()) {
            startAnew();
        }
        if (size() > 0) {
            name = lastRound == 0 ? "g" + Tags.fresh() + suffix : name;
            GroupRound round = new GroupRound(lastRound + 1, List.copyOf(joining.keySet()), toDrop);
            stated.putAll(joining);
            joining.clear();
            toDrop.clear();
            send(round);
        }
    }

    private List<Member> removeUnkept(Collection<Member> members) {
        List<Member> unkept = new ArrayList<>();
        members.removeIf(member -> member.hold.get() == null && unkept.add(member));
        unkept.forEach(this::giveBack);
        return unkept;
    }

    private void send(GroupRound round) {
        Call call = Call.groupRound(name, round);
        open = call;
        sentUs = loop.micros();
        stated.values().forEach(member -> member.sentIn = call);
        var unused = call.answer.handle((reply, fault) -> {
            if (call.equals(open)) {
                answered(call, round, fault == null ? reply : Reply.none(String.valueOf(fault.getMessage())));
            }
            return call;
        });
        dispatcher.start(call);
    }

    private void answered(Call call, GroupRound round, Reply reply) {
        if (reply.body() instanceof GroupRenewal renewal && renewal.round() == round.round()) {
            open = null;
            lastRound = round.round();
            renewed(renewal, new Answered(call, call.sentUs, loop.micros(), renewal.remainingS()));
        } else if (reply.inconclusive()) {
            // The cluster may have applied it, so only the same round can follow.
            loop.after(LeaseKeeper.LEAST_GAP_US, () -> {
                if (call.equals(open)) {
                    send(round);
                }
            });
        } else if (reply.status() == 409 && round.round() > 1) {
            startAnew();
            sendNextRound();
        } else {
            keeper.refused();
            disband();
        }
    }

    private void renewed(GroupRenewal renewal, Answered answered) {
        List<Member> notRenewed = new ArrayList<>();
        for (String id : renewal.notRenewed()) {
            Member member = stated.remove(id);
            if (member != null) {
                notRenewed.add(member);
                toDrop.add(id);
            }
        }
        long askedUs = answered.askedUs;
        for (Member member : stated.values()) {
            member.renewedIn = answered;
            Reservation reservation = member.hold.get();
            if (reservation != null) {
                reservation.renewedInGroup(
                        askedUs, renewal.remainingS(), renewal.down().getOrDefault(reservation.id(), List.of()));
            }
        }
        notRenewed.forEach(this::giveBack);
        long firstEndUs = watch();
        if (!joining.isEmpty()) {
            sendBy(sentUs + leaseUs / GATHERINGS_PER_LEASE);
        } else if (!stated.isEmpty()) {
            sendBy(firstEndUs == NEVER ? 0 : LeaseKeeper.dueUs(askedUs, loop.micros(), firstEndUs));
        }
    }

    /** Returns when the first member's promise ends, and loses that member then unless it has been renewed. */
    private long watch() {
        long firstEndUs = NEVER;
        for (Reservation reservation : kept()) {
            firstEndUs = Math.min(firstEndUs, reservation.promisedUntilUs());
        }
        firstLossUs = NEVER;
        watchUntil(firstEndUs);
        return firstEndUs;
    }

    private void watchUntil(long endUs) {
        if (endUs < firstLossUs) {
            firstLossUs = endUs;
            alarms.by(endUs, () -> {
                if (firstLossUs == endUs) {
                    loseWhatEndsBy(endUs);
                }
            });
        }
    }

    private void loseWhatEndsBy(long endUs) {
        for (Reservation reservation : kept()) {
            if (Alarms.ringsNoLater(reservation.promisedUntilUs(), endUs)) {
                reservation.lose(Reservation.TOO_LATE);
            }
        }
        // Each repeat of an open round could renew what has been forgotten since.
        if (open != null && stated.values().stream().allMatch(member -> member.hold.get() == null)) {
            startAnew();
            sendNextRound();
        }
        watch();
    }

    private List<Reservation> kept() {
        List<Reservation> kept = new ArrayList<>(size());
        for (Map<String, Member> members : List.of(stated, joining)) {
            for (Member member : members.values()) {
                Reservation reservation = member.hold.get();
                if (reservation != null) {
                    kept.add(reservation);
                }
            }
        }
        return kept;
    }

    /** The old group is left to expire. Its members keep the time that they have, and join one with a new name. */
    private void startAnew() {
        Call abandoned = open;
        open = null;
        if (abandoned != null) {
            abandoned.answer.cancel(false);
        }
        joining.putAll(stated);
        stated.clear();
        toDrop.clear();
        lastRound = 0;
    }

    private void giveBack(Member member) {
        record(member);
        keeper.renewAlone(member.hold);
    }

    /**
     * To the audit, a stay in a group is its last renewal, whose promise covers the earlier ones, and each later try that
     * promised nothing. A line for each member in each round would cost more than renewing them one by one.
     */
    private void record(Member member) {
        Answered last = member.renewedIn;
        String id = member.decision.id();
        if (last != null) {
            QueryRecord held = new QueryRecord(member.decision, new Lease(Lease.State.HELD, last.remainingS));
            recorder.accept(
                    new Exchange(Exchange.Op.RENEW, id, null, last.call.node(), last.askedUs, last.atUs, 200, held));
        }
        Call call = member.sentIn;
        if (call != null) {
            boolean wasRenewed = last != null && last.call.equals(call);
            long untilUs = last != null && wasRenewed ? last.atUs : loop.micros();
            for (int tries = call.failures + (wasRenewed ? 0 : 1); tries > 0; tries--) {
                recorder.accept(new Exchange(
                        Exchange.Op.RENEW, id, null, call.node(), call.startedUs, untilUs, Exchange.NO_REPLY, null));
            }
        }
    }
}
