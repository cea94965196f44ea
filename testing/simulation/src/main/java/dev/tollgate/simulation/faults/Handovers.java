package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Request;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Ownership;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chains of moves and losses in calm weather, while queries run and tenants spend their budgets through every cell. A
 * move from running cells has the default settings. After each step all capacity must return.
 */
final class Handovers {
    /** For a former owner to tell its heir how much is still in use. */
    private static final long REPORT = 5 * Scheduler.SECOND;

    private final World world;
    private final Scheduler scheduler;
    private final FaultDice dice;
    private final Calls calls;
    private final Operator operator;
    private int count;

    Handovers(World world, FaultDice dice, Calls calls, Operator operator) {
        this.world = world;
        this.dice = dice;
        this.calls = calls;
        this.operator = operator;
        scheduler = world.scheduler();
    }

    void strike(Runnable checkRecovery) {
        for (int steps = dice.between(2, 4); steps > 0; steps--) {
            new EveryQueryEnds(world, calls).await();
            ShrinkingIsAdmitted shrinking = new ShrinkingIsAdmitted(world, dice, operator);
            spendAndRun();
            Estate before = operator.known();
            if (dice.chance(0.75)) {
                operator.move(hasStrandedResources() ? RandomQueries.LONGEST_LEASE_S : null);
                scheduler.runUntil(scheduler.now() + REPORT);
                shrinking.check(before, operator.known());
            }
            List<Ownership.Move> moves = operator.known().moves();
            List<ReplicaGroup> bystanders = operator.running().stream()
                    .filter(group -> moves.subList(before.moves().size(), moves.size()).stream()
                            .noneMatch(move -> move.formerOwner() == group.cell()))
                    .toList();
            if (operator.running().size() > 1 && !bystanders.isEmpty() && dice.chance(0.5)) {
                operator.replace(dice.pick(bystanders));
            }
            new EveryQueryEnds(world, calls).await();
            spendAndRun();
        }
        new EveryQueryEnds(world, calls).await();
        operator.reopenSites();
        checkRecovery.run();
    }

    /** What a lost cell still owns can be moved only on the operator's word. */
    private boolean hasStrandedResources() {
        Estate estate = operator.known();
        return IntStream.range(0, estate.resourceCount())
                .anyMatch(index -> estate.isOpen(index)
                        && world.group(estate.resource(index).owner()).isStopped());
    }

    private void spendAndRun() {
        Estate estate = operator.known();
        List<String> budgeted = RandomEstate.TENANTS.stream()
                .filter(name -> budgetOf(estate.rulesOf(name)) != null)
                .toList();
        for (int i = dice.between(4, 12); i > 0; i--) {
            ReplicaGroup home = dice.pick(operator.running());
            String id = "step" + count++ + estate.suffixOf(home.cell());
            String tenant = dice.pick(budgeted.isEmpty() || dice.chance(0.3) ? RandomEstate.TENANTS : budgeted);
            Query query = dice.chance(0.6) ? spending(id, estate.rulesOf(tenant), estate) : computing(id, estate);
            Request submit = new Request.Submit(
                    query.withTenant(tenant).withValue(1000).withLeaseS(dice.between(2, 25)), Calls.SUBMIT_TIMEOUT_MS);
            calls.plan(
                    scheduler.now() + dice.span(0.01, 1.5),
                    () -> world.ask(home.siteOf(0), home.cell(), submit, answer -> {}));
        }
        scheduler.runUntil(scheduler.now() + 3 * Scheduler.SECOND);
    }

    private Query computing(String id, Estate estate) {
        String site = estate.site(dice.below(estate.siteCount())).name();
        return RandomQueries.pinned(id, site, dice.scale(0.5, 4));
    }

    private static @Nullable Double budgetOf(TenantLimit tenant) {
        return Stream.of(tenant.maxDailyUsd(), tenant.maxMonthlyUsd())
                .filter(Objects::nonNull)
                .min(Double::compare)
                .orElse(null);
    }

    /** A slow transfer that costs a good part of the tenant's budget. */
    private Query spending(String id, TenantLimit tenant, Estate estate) {
        List<Link> priced = estate.topology().links().stream()
                .filter(link -> link.usdPerGb() > 0)
                .toList();
        Double budget = budgetOf(tenant);
        if (priced.isEmpty() || budget == null) {
            return computing(id, estate);
        }
        Link link = dice.pick(priced);
        double gb = budget * dice.scale(0.1, 0.6) / link.usdPerGb();
        Input input = new Input("", List.of(link.a()), gb, 0.1, 0, false, null, List.of(link.a(), link.b()));
        return Query.builder(id, 100 * gb, List.of(input))
                .tenant(tenant.name())
                .leaseS(1)
                .computeSites(List.of(link.b()))
                .build();
    }
}
