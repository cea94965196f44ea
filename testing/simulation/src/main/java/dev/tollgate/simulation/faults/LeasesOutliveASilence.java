package dev.tollgate.simulation.faults;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.Violation;
import java.util.ArrayList;
import java.util.List;

/**
 * A cell falls silent for well under its loans' term, and the other cells change their leaders meanwhile. No holder that
 * keeps renewing through them may run out of promised time.
 */
final class LeasesOutliveASilence {
    /** Longer than an election and a few lost renewals. */
    private static final int SHORTEST_LEASE_S = 20;

    private final World world;
    private final Scheduler scheduler;
    private final FaultDice dice;
    private final Calls calls;
    private long endsAt;

    LeasesOutliveASilence(World world, FaultDice dice, Calls calls) {
        this.world = world;
        this.dice = dice;
        this.calls = calls;
        scheduler = world.scheduler();
    }

    void check(Operator operator) {
        List<ReplicaGroup> others = new ArrayList<>(operator.running());
        ReplicaGroup silent = others.remove(dice.below(others.size()));
        if (others.isEmpty()) {
            return;
        }
        new EveryQueryEnds(world, calls).await();
        long startsAt = scheduler.now() + dice.span(4, 12);
        long returnsAt = startsAt + dice.between(5, 60) * Scheduler.SECOND;
        endsAt = returnsAt + 5 * Scheduler.SECOND;
        for (int i = dice.between(3, 10); i > 0; i--) {
            hold("kept" + i, dice.pick(others), dice.chance(0.7) ? silent : dice.pick(others), operator.known());
        }
        for (ReplicaGroup group : others) {
            if (dice.chance(0.7)) {
                scheduler.at(
                        startsAt + dice.below((int) (returnsAt - startsAt)),
                        () -> group.leader().crash());
            }
        }
        scheduler.runUntil(startsAt);
        world.setMuted(silent.cell(), true);
        scheduler.runUntil(returnsAt);
        world.setMuted(silent.cell(), false);
        scheduler.runUntil(endsAt);
    }

    private void hold(String name, ReplicaGroup home, ReplicaGroup owner, Estate estate) {
        List<String> owned = estate.cells().get(owner.cell()).sites();
        String site = owned.isEmpty() ? estate.site(0).name() : dice.pick(owned);
        Query query = RandomQueries.pinned(name + estate.suffixOf(home.cell()), site, dice.scale(0.2, 2))
                .withValue(1000)
                .withTenant(unmetered(dice.pick(RandomEstate.TENANTS), estate))
                .withLeaseS(dice.between(SHORTEST_LEASE_S, dice.chance(0.7) ? 60 : 150));
        new Holder(home, query, mustLastUntil(query, estate)).ask(new Request.Submit(query, 3000));
        Request cancel = new Request.Cancel(query.id());
        calls.plan(endsAt, () -> calls.repeat(home.siteOf(0), home.cell(), cancel, Answer.Recorded.class::isInstance));
    }

    /** A budget of core-hours may rightly stop a lease, which would hide one that the silence has stopped. */
    private static String unmetered(String tenant, Estate estate) {
        return estate.tenants().of(tenant).levels().stream().anyMatch(level -> level.maxDailyCoreHours() != null)
                ? RandomEstate.UNLIMITED_TENANT
                : tenant;
    }

    /** A max_run_s counts in lease time, which may be a little ahead of the holder's clock. */
    private long mustLastUntil(Query query, Estate estate) {
        Double maxRunS = estate.rulesOf(query.tenant()).maxRunS();
        return maxRunS == null
                ? endsAt
                : Math.min(endsAt, scheduler.now() + Scheduler.micros(maxRunS - Terms.MARGIN_MS / 1e3));
    }

    private final class Holder {
        private final ReplicaGroup home;
        private final Query query;
        private final long mustLastUntil;
        private long renewAt;
        private long until;
        private Object lastAnswer = "";

        Holder(ReplicaGroup home, Query query, long mustLastUntil) {
            this.home = home;
            this.query = query;
            this.mustLastUntil = mustLastUntil;
        }

        void ask(Request request) {
            long sentAt = scheduler.now();
            world.ask(home.siteOf(0), home.cell(), request, answer -> {
                lastAnswer = answer;
                if (answer instanceof Answer.Recorded recorded
                        && recorded.record().promisesTime()) {
                    long remaining = Scheduler.micros(
                            requireNonNull(recorded.record().lease()).remainingS());
                    if (until == 0) {
                        scheduler.after(Scheduler.SECOND, this::look);
                    }
                    until = Math.max(until, sentAt + remaining);
                    renewAt = sentAt + remaining / 3;
                }
            });
        }

        private void look() {
            if (scheduler.now() >= mustLastUntil) {
                return;
            }
            if (scheduler.now() > until) {
                throw new Violation(
                        LeasesOutliveASilence.this, query.id() + " had to stop. Its last answer was " + lastAnswer);
            }
            if (scheduler.now() >= renewAt) {
                ask(new Request.Renew(query.id()));
            }
            scheduler.after(Scheduler.SECOND, this::look);
        }
    }
}
