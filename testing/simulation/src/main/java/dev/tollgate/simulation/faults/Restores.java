package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Fences;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Loses a cell under load, and restores it from an archive that lacks its last events. The cell may be the only one, or an
 * earlier restore's. It may also be only cut off: it then renews its holders' leases until it learns of its fence.
 */
final class Restores {
    static final String ARCHIVED = "an archived ID was answered after a restore";
    static final String LOST = "an old ID got 410 after a restore";
    static final String CAME_BACK = "an old generation came back, and was fenced";
    static final String OUTWAITED = "an old generation ran on, and was outwaited";
    static final String ONLY_CELL = "the only cell was restored";

    private static final int LONGEST_LEASE_S = 12;
    private static final int LONGEST_CUT_S = 8;
    private static final long TO_HEAR_OF_A_FENCE = 3 * Scheduler.SECOND;
    private static final long TO_RESTORE = 30 * Scheduler.SECOND;

    private final World world;
    private final Scheduler scheduler;
    private final FaultDice dice;
    private final Calls calls;
    private final Elections elections;
    private final Operator operator;
    private final Consumer<String> count;
    private final List<Query> sent = new ArrayList<>();

    Restores(World world, FaultDice dice, Calls calls, Elections elections, Operator operator, Consumer<String> count) {
        this.world = world;
        this.dice = dice;
        this.calls = calls;
        this.elections = elections;
        this.operator = operator;
        this.count = count;
        scheduler = world.scheduler();
    }

    void strike(boolean outwaits) {
        for (int rounds = dice.between(1, 3); rounds > 0; rounds--) {
            new EveryQueryEnds(world, calls).await();
            Estate estate = operator.known();
            List<ReplicaGroup> withSites = operator.running().stream()
                    .filter(group -> estate.cells().get(group.cell()).sites().stream()
                            .anyMatch(
                                    site -> estate.site(estate.siteIndex(site)).state() != Site.State.RETIRED))
                    .toList();
            if (!withSites.isEmpty()) {
                ReplicaGroup lost = dice.chance(0.5) ? withSites.get(withSites.size() - 1) : dice.pick(withSites);
                if (outwaits) {
                    outwaitAndRestore(lost);
                } else {
                    loseAndRestore(lost);
                }
            }
        }
    }

    private void loseAndRestore(ReplicaGroup lost) {
        load(lost, 2 * Scheduler.SECOND);
        ArchivedCell archive =
                ArchivedCell.of(lost.name(), lost.cell(), 0, lost.books().lastSeq());
        load(lost, dice.span(0.01, 2));
        boolean runsOn = dice.chance(0.4);
        boolean alone = operator.running().size() == 1;
        if (runsOn) {
            setCutOff(lost, true);
        } else {
            lost.stop();
        }
        ReplicaGroup heir = restore(lost, archive, LONGEST_LEASE_S + (runsOn ? LONGEST_CUT_S + 1 : 0));
        if (runsOn) {
            load(lost, dice.span(0.01, LONGEST_CUT_S - 1));
            comeBack(lost, alone);
        }
        if (alone) {
            count.accept(ONLY_CELL);
        }
        scheduler.after(dice.span(0.1, 20), () -> elections.hold(heir));
        load(heir, 25 * Scheduler.SECOND);
    }

    /** The old cell renews leases until its grace is over. The heir waits for nothing. */
    private void outwaitAndRestore(ReplicaGroup lost) {
        lost.archive().uploadUpTo(lost.books().progress().archivedSeq());
        load(lost, 2 * Scheduler.SECOND);
        ArchivedCell archive =
                ArchivedCell.of(lost.name(), lost.cell(), 0, lost.books().lastSeq());
        int graceS = dice.between(LONGEST_LEASE_S, 2 * LONGEST_LEASE_S);
        lost.archive().withholdGrace(graceS * Scheduler.SECOND);
        setCutOff(lost, true);
        load(lost, Fences.runOutAtMs(0, graceS) * Scheduler.MILLISECOND);
        ReplicaGroup heir = restore(lost, archive, 0);
        for (int turns = 0; turns < 10; turns++) {
            load(lost, Scheduler.SECOND);
            load(heir, Scheduler.SECOND);
        }
        count.accept(OUTWAITED);
        lost.stop();
    }

    /** Returns the new generation. */
    private ReplicaGroup restore(ReplicaGroup lost, ArchivedCell archive, int leasesEndInS) {
        int cells = world.groups().size();
        operator.restore(lost, archive, leasesEndInS);
        for (long deadline = scheduler.now() + TO_RESTORE; operator.known().cellCount() == cells; ) {
            if (scheduler.now() > deadline) {
                throw new Violation(this, "cell " + lost.cell() + " is never restored");
            }
            load(lost, Scheduler.SECOND / 4);
        }
        return world.group(cells);
    }

    /** It ignores the gossip of a cell that it has never heard of, so with no other cell only its archive can tell it. */
    private void comeBack(ReplicaGroup lost, boolean alone) {
        if (alone || dice.chance(0.5)) {
            lost.seeArchiveClosed();
        }
        setCutOff(lost, false);
        load(lost, TO_HEAR_OF_A_FENCE);
        if (!lost.books().fenced(lost.cell())) {
            throw new Violation(this, "cell " + lost.cell() + " is back, and has not heard of its fence");
        }
        count.accept(CAME_BACK);
        lost.stop();
    }

    private void setCutOff(ReplicaGroup lost, boolean away) {
        world.setMuted(lost.cell(), away);
        lost.leader().setHearsMessages(!away);
    }

    /** Half of the new queries go to that cell. */
    private void load(ReplicaGroup favoured, long span) {
        long end = scheduler.now() + span;
        while (scheduler.now() < end) {
            if (sent.isEmpty() || dice.chance(0.4)) {
                submit(dice.chance(0.5) ? favoured : dice.pick(operator.running()));
            } else {
                askAgain(sent.get(sent.size() - (int) dice.scale(1, sent.size() + 0.99)));
            }
            scheduler.runUntil(Math.min(end, scheduler.now() + dice.span(0.01, 0.3)));
        }
    }

    private void submit(ReplicaGroup home) {
        Estate estate = home.books().estate();
        Site site = estate.site(dice.below(estate.siteCount()));
        Query query = RandomQueries.pinned(
                        "restore" + sent.size() + estate.suffixOf(home.cell()),
                        site.name(),
                        Math.max(0.1, site.millicores() / 1e3 * dice.scale(0.02, 0.7)))
                .withTenant(dice.pick(RandomEstate.TENANTS))
                .withValue(Query.MAX_VALUE)
                .withLeaseS(dice.between(2, LONGEST_LEASE_S));
        sent.add(query);
        ask(home.cell(), new Request.Submit(query, Calls.SUBMIT_TIMEOUT_MS));
    }

    private void askAgain(Query query) {
        String id = query.id();
        Request request = dice.pick(List.of(
                new Request.Submit(query, Calls.SUBMIT_TIMEOUT_MS),
                new Request.Submit(query.withValue(1), Calls.SUBMIT_TIMEOUT_MS),
                new Request.Get(id),
                new Request.Renew(id),
                new Request.Renew(id),
                new Request.Complete(id, null),
                new Request.Cancel(id)));
        if (operator.known().knowsHomeOf(id)) {
            ask(operator.known().homeOf(id), request);
        }
    }

    /** Both through a node that knows of the restore, and through one that does not. */
    private void ask(int home, Request request) {
        world.ask(world.group(home).siteOf(0), home, request, answer -> {});
        int heir = operator.known().latestGenerationOf(home);
        if (heir != home) {
            world.ask(world.group(heir).siteOf(0), heir, request, answer -> {
                if (answer instanceof Answer.Recorded || answer instanceof Answer.Lost) {
                    count.accept(answer instanceof Answer.Lost ? LOST : ARCHIVED);
                }
            });
        }
    }
}
