package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Request;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Tenants try to overspend while up to half of the sites have wrong dates, which jump. Meanwhile every cell is down for
 * seconds or for weeks, and its next leader may share the sites' error, and hear few sites, or none that it knew.
 */
final class WrongDates {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    private final World world;
    private final Scheduler scheduler;
    private final FaultDice dice;
    private final Elections elections;
    private final Estate estate;
    private final List<Integer> wrongSites;
    private long errorMs;
    private int count;

    WrongDates(World world, FaultDice dice, Elections elections, Estate estate) {
        this.world = world;
        this.dice = dice;
        this.elections = elections;
        this.estate = estate;
        scheduler = world.scheduler();
        List<Integer> sites = IntStream.range(0, estate.siteCount())
                .filter(site -> estate.site(site).state() != Site.State.RETIRED)
                .boxed()
                .toList();
        // Those nearest to a leader answer it first, and may be all that it needs to admit a query.
        int near = dice.pick(world.groups()).leader().site();
        wrongSites = sites.stream()
                .sorted(Comparator.comparingLong(site -> world.network().roundTrip(near, site)))
                .limit(dice.chance(0.7) ? sites.size() / 2 : dice.below(sites.size() / 2 + 1))
                .toList();
    }

    /** Returns once it has undone all that it did, but for the time that has passed. */
    void strike() {
        for (int round = dice.between(1, 3); round > 0; round--) {
            if (dice.chance(0.4)) {
                spend();
            }
            jumpDates();
            passTime();
            List<Integer> dead = loseSites();
            world.groups().forEach(this::electWithAnyDate);
            spend();
            if (dice.chance(0.5)) {
                jumpDates();
                spend();
            }
            dead.forEach(site -> world.setSiteDown(site, false));
            world.network().heal();
            spend();
        }
        wrongSites.forEach(site -> world.setDateError(site, 0));
    }

    private void jumpDates() {
        errorMs = (dice.chance(0.6) ? 1 : -1) * dice.span(1, 1e8) / Scheduler.MILLISECOND;
        wrongSites.forEach(site -> world.setDateError(site, errorMs));
    }

    /** No leader lives through it, since its monotonic clock would have to count the time. */
    private void passTime() {
        world.groups().forEach(group -> group.running().forEach(LeaderProcess::crash));
        long toMidnightMs = DAY_MS - Math.floorMod(world.wallMs(), DAY_MS);
        long outageMs = dice.pick(List.of(
                0L,
                Math.max(0, toMidnightMs - dice.between(0, 8000)),
                toMidnightMs + dice.span(1, 3e6) / Scheduler.MILLISECOND));
        world.moveDateOn(Duration.ofMillis(outageMs));
        double restarts = dice.pick(List.of(0.0, 0.5, 1.0));
        for (int site = 0; site < estate.siteCount(); site++) {
            if (dice.chance(restarts)) {
                world.setSiteDown(site, true);
                world.setSiteDown(site, false);
            }
        }
    }

    /** Only those with right dates, so that the wrong ones may be all that a leader hears. */
    private List<Integer> loseSites() {
        double share = dice.pick(List.of(0.0, 0.5, 1.0));
        List<Integer> lost = IntStream.range(0, estate.siteCount())
                .filter(site -> !wrongSites.contains(site) && dice.chance(share))
                .boxed()
                .toList();
        if (dice.chance(0.7)) {
            world.network().isolate(lost.stream().mapToInt(site -> site).toArray());
            return List.of();
        }
        lost.forEach(site -> world.setSiteDown(site, true));
        return lost;
    }

    private void electWithAnyDate(ReplicaGroup group) {
        elections.hold(group);
        if (dice.chance(0.6)) {
            group.leader().jumpWallClock(errorMs);
        }
    }

    private void spend() {
        List<Link> links = estate.topology().links().stream()
                .filter(link -> link.usdPerGb() > 0 && areJoined(link))
                .toList();
        List<TenantLimit> tenants = estate.topology().tenants().stream()
                .filter(tenant -> tenant.maxDailyUsd() != null || tenant.maxMonthlyUsd() != null)
                .toList();
        long endsAt = scheduler.now() + dice.span(4, 10);
        for (int i = 0; i < 10 && !links.isEmpty() && !tenants.isEmpty(); i++) {
            scheduler.at(
                    scheduler.now() + dice.below((int) (endsAt - scheduler.now())),
                    () -> submit(dice.pick(tenants), dice.pick(links)));
        }
        scheduler.runUntil(endsAt);
    }

    private boolean areJoined(Link link) {
        return world.network().roundTrip(estate.siteIndex(link.a()), estate.siteIndex(link.b())) != Scheduler.NEVER;
    }

    /** A query that moves data over the link, for a good part of the tenant's budget. */
    private void submit(TenantLimit tenant, Link link) {
        double budgetUsd = Objects.requireNonNullElse(tenant.maxDailyUsd(), tenant.maxMonthlyUsd());
        double gb = budgetUsd * dice.scale(0.1, 0.7) / link.usdPerGb();
        Input input = new Input("", List.of(link.a()), gb, 0.1, 0, false, null, List.of(link.a(), link.b()));
        String id = "spend" + count++ + "@" + (dice.chance(0.5) ? link.a() : link.b());
        String name = tenant.name().equals(TenantLimit.OTHERS) ? "default" : tenant.name();
        Query query = Query.builder(id, 3600, List.of(input))
                .value(1e9)
                .tenant(name)
                .leaseS(2)
                .computeSites(List.of(link.b()))
                .build();
        int home = estate.homeOf(id);
        world.ask(
                world.group(home).leader().site(),
                home,
                new Request.Submit(query, Calls.SUBMIT_TIMEOUT_MS),
                answer -> {});
    }
}
