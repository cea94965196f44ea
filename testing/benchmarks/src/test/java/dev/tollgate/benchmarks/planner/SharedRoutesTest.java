package dev.tollgate.benchmarks.planner;

import static dev.tollgate.benchmarks.planner.AgainstExactSolverTest.faults;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.FixedCurve;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Pricing;
import dev.tollgate.placement.Tariff;
import dev.tollgate.placement.Verdict;
import dev.tollgate.placement.flow.Bill;
import dev.tollgate.placement.flow.FlowPlanner;
import dev.tollgate.placement.flow.SharedRoutes;
import dev.tollgate.pricing.LearnedPricing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A planner that starts from shared routes, priced in a room that is nothing like the present one, refuses no more than one that does not. */
class SharedRoutesTest {
    private static final long CASES = Long.getLong("cases", 1000);
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
    private static final Tariff TARIFF = new FixedCurve(0.2, 0.3, true);
    /** Either search stops within 5% of the least cost, for the flow and again for the sites. */
    private static final double GAP = 0.1;

    @Test
    void refusesOnlyWhatTheWholeGraphRefusesAndForTheSameReason() {
        Map<String, Integer> seen = new TreeMap<>();
        List<String> wrong = new ArrayList<>();
        seeds(CASES).forEach(seed -> {
            Situation situation = RandomCases.wide(seed);
            Planner planner = onStaleRoutes(situation, seed);
            for (double value : new double[] {0.3, 3, Query.MAX_VALUE}) {
                Verdict verdict = planner.plan(situation.query(), value, situation.room());
                seen.merge(kindOf(verdict), 1, Integer::sum);
                String fault = faultOf(verdict, situation, value);
                if (fault != null) {
                    wrong.add("seed " + seed + ", value " + value + ": " + fault);
                }
            }
        });

        assertThat(wrong).isEmpty();
        assertThat(seen)
                .containsOnlyKeys(
                        "placed",
                        "congested true",
                        "never_fits false",
                        "no_capacity true",
                        "over_budget false",
                        "over_budget true",
                        "unreachable true");
    }

    @Test
    void theCheckSeesAPlannerThatLacksSomeRoutes() {
        List<String> caught = new ArrayList<>();
        seeds(100).forEach(seed -> {
            Situation situation = RandomCases.wide(seed);
            EstateSnapshot narrowed = EstateSnapshot.of(situation.estate(), situation.room());
            IntStream.range(0, situation.estate().resourceCount())
                    .filter(resource -> resource % 7 == 0)
                    .forEach(resource -> narrowed.fill(resource, 1));
            Verdict verdict = onStaleRoutes(situation, seed).plan(situation.query(), 3, narrowed);
            caught.add(String.valueOf(faultOf(verdict, situation, 3)));
        });

        assertThat(caught).contains("no_capacity true, and not placed", "congested true, and not placed");
    }

    @Test
    void placesJustWhatTheExactSolverCan() {
        long[] fitting = {0};
        seeds(CASES / 10).filter(seed -> seed % 8 != 0 && seed % 5 != 0).forEach(seed -> {
            Situation situation = RandomCases.wide(seed);
            Verdict verdict = onStaleRoutes(situation, seed).plan(situation.query(), Query.MAX_VALUE, situation.room());
            boolean fits = ExactPlacement.solve(situation, new Bill(0), 1).fits();
            assertThat(verdict instanceof Verdict.Place).as("seed %d", seed).isEqualTo(fits);
            fitting[0] += fits ? 1 : 0;
        });

        assertThat(fitting[0]).isBetween(CASES / 100, CASES / 16);
    }

    @Test
    void admitsAtTheValueThatItAsksFor() {
        long[] congested = {0};
        seeds(CASES).forEach(seed -> {
            Situation situation = RandomCases.wide(seed);
            Planner planner = onStaleRoutes(situation, seed);
            if (planner.plan(situation.query(), 1, situation.room()) instanceof Verdict.Refuse refuse
                    && refuse.rejection().reason().equals(Reasons.CONGESTED)) {
                congested[0]++;
                assertThat(planner.plan(situation.query(), refuse.rejection().valueNeeded(), situation.room()))
                        .as("seed %d", seed)
                        .isInstanceOf(Verdict.Place.class);
            }
        });

        assertThat(congested[0]).isGreaterThan(CASES / 10);
    }

    @Test
    void keepsToATenantsLimitsWheneverTheWholeGraphCan() {
        long[] bound = {0};
        seeds(CASES).filter(seed -> seed % 5 != 0).forEach(seed -> {
            Situation situation = RandomCases.wide(seed);
            Planner whole = new FlowPlanner(situation.estate(), TARIFF);
            if (!(whole.plan(situation.query(), Query.MAX_VALUE, situation.room()) instanceof Verdict.Place free)) {
                return;
            }
            Placement unlimited = free.admission().placement();
            double share = 0.5 + 0.6 * new Random(seed * 0x9E3779B97F4A7C15L).nextDouble();
            Watched limited = seed % 2 == 0
                    ? new Watched(situation.room(), (long) (share * kbpsOf(unlimited)), Long.MAX_VALUE)
                    : new Watched(situation.room(), Long.MAX_VALUE, (long) (share * 1e6 * unlimited.usd()));
            if (limited.allows(whole.plan(situation.query(), Query.MAX_VALUE, limited))) {
                bound[0] += limited.allows(free) ? 0 : 1;
                assertThat(limited.allows(
                                onStaleRoutes(situation, seed).plan(situation.query(), Query.MAX_VALUE, limited)))
                        .as("seed %d", seed)
                        .isTrue();
            }
        });

        assertThat(bound[0]).isGreaterThan(CASES / 100);
    }

    @Test
    void findsAPlacementThatJustKeepsToABudget() {
        long[] bound = {0};
        seeds(CASES).filter(seed -> seed % 5 != 0 && seed % 8 != 0).forEach(seed -> {
            Situation situation = RandomCases.wide(seed);
            if (AgainstExactSolverTest.plan(situation, Bill.UNWEIGHTED, 0) instanceof Verdict.Place cheapest) {
                long microUsd =
                        (long) (1.001e6 * cheapest.admission().placement().usd()) + 1;
                Watched limited = new Watched(situation.room(), Long.MAX_VALUE, microUsd);
                Planner planner = onStaleRoutes(situation, seed);
                bound[0] += limited.allows(planner.plan(situation.query(), Query.MAX_VALUE, situation.room())) ? 0 : 1;
                assertThat(limited.allows(planner.plan(situation.query(), Query.MAX_VALUE, limited)))
                        .as("seed %d", seed)
                        .isTrue();
            }
        });

        assertThat(bound[0]).isGreaterThan(CASES / 20);
    }

    @Test
    void refusalsAtOneSiteOrOneLimitReadLittleOfTheEstate() {
        Workload workload = Workload.of("wide", 1).onSites(900).withLoad(0.01).withSeconds(1);
        Estate estate = Estate.of(workload.topology());
        List<Query> queries = queriesOf(workload).stream()
                .filter(query ->
                        query.inputs().stream().noneMatch(input -> input.sites().contains(query.resultSite())))
                .toList();
        Planner planner = new FlowPlanner(routes(estate, queries.get(0), EstateSnapshot.idle(estate)), TARIFF);
        Map<String, Long> read = new TreeMap<>();
        for (Query query : queries) {
            int result = estate.siteIndex(query.resultSite());
            EstateSnapshot walled = EstateSnapshot.idle(estate);
            IntStream.range(0, estate.siteCount())
                    .map(site -> estate.link(site, result))
                    .filter(link -> link != Estate.NONE)
                    .forEach(link -> walled.fill(link, 1));
            EstateSnapshot silent = EstateSnapshot.idle(estate);
            silent.reach()[estate.compute(result)] = false;
            for (Watched room : List.of(
                    new Watched(walled, Long.MAX_VALUE, Long.MAX_VALUE),
                    new Watched(silent, Long.MAX_VALUE, Long.MAX_VALUE),
                    new Watched(EstateSnapshot.idle(estate), 0, Long.MAX_VALUE))) {
                read.merge(
                        kindOf(planner.plan(query, Query.MAX_VALUE, room)), (long) room.read.cardinality(), Math::max);
            }
        }

        assertThat(read).containsOnlyKeys("no_capacity true", "unreachable true", "placed");
        assertThat(read.values())
                .allMatch(most -> most < estate.resourceCount() / 5, "under a fifth of " + estate.resourceCount());
    }

    @Test
    void threadsThatShareTheTreesPlanAsOneDoes() {
        Workload workload = Workload.of("wide", 1).withSeconds(4);
        Estate estate = Estate.of(workload.topology());
        List<Query> queries = queriesOf(workload);
        EstateSnapshot room = RandomCases.otherRoom(1, estate);
        Planner one = new FlowPlanner(routes(estate, queries.get(0), room), TARIFF);
        SharedRoutes shared = routes(estate, queries.get(0), room);
        ThreadLocal<Planner> many = ThreadLocal.withInitial(() -> new FlowPlanner(shared, TARIFF));

        assertThat(queries.parallelStream()
                        .map(query -> many.get().plan(query, 5, room))
                        .toList())
                .isEqualTo(
                        queries.stream().map(query -> one.plan(query, 5, room)).toList());
    }

    @Test
    void aPlanReadsLittleMoreOfALargerEstate() {
        assertThat(resourcesRead(900)).isLessThan(2 * resourcesRead(100));
    }

    @Test
    void routesOfAnEarlierTopologyAreNotUsed() {
        Workload workload = Workload.of("wide", 2).withSeconds(2);
        Topology topology = workload.topology();
        Estate before = Estate.of(topology);
        Pricing pricing = LearnedPricing.policy().start(before, 0);
        pricing.advance(RandomCases.otherRoom(2, before), 0);
        List<Site> sites = new ArrayList<>(topology.sites());
        for (int site = 0; site < sites.size(); site += 5) {
            sites.set(site, sites.get(site).withState(site % 2 == 0 ? Site.State.DRAINING : Site.State.RETIRED));
        }
        Estate after = Estate.of(topology.withSites(sites));
        pricing.amend(after);
        EstateSnapshot room = RandomCases.otherRoom(3, after);
        Planner planner = pricing.newPlanner();
        Planner whole = new FlowPlanner(after, Bill.UNWEIGHTED);
        for (double nowS : new double[] {0.1, 10}) {
            pricing.advance(room, nowS);
            for (Query query : queriesOf(workload)) {
                Verdict verdict = planner.plan(query, Query.MAX_VALUE, room);
                assertThat(kindOf(verdict)).isEqualTo(kindOf(whole.plan(query, Query.MAX_VALUE, room)));
                if (verdict instanceof Verdict.Place place) {
                    assertThat(faults(
                                    new Situation(after, query, room),
                                    place.admission().placement()))
                            .isEmpty();
                }
            }
        }
    }

    private static long resourcesRead(int sites) {
        Workload workload = Workload.of("wide", 1).onSites(sites).withLoad(0.01).withSeconds(2);
        Estate estate = Estate.of(workload.topology());
        EstateSnapshot room = EstateSnapshot.idle(estate);
        IntStream.range(0, estate.resourceCount()).forEach(resource -> room.fill(resource, resource * 37 % 90 / 100.0));
        List<Query> queries = queriesOf(workload);
        Planner planner = new FlowPlanner(routes(estate, queries.get(0), room), TARIFF);
        long read = 0;
        for (Query query : queries) {
            Watched watched = new Watched(room, Long.MAX_VALUE, Long.MAX_VALUE);
            assertThat(planner.plan(query, Query.MAX_VALUE, watched)).isInstanceOf(Verdict.Place.class);
            read += watched.read.cardinality();
        }
        return read / queries.size();
    }

    /** Null if the verdict is right. */
    private static @Nullable String faultOf(Verdict verdict, Situation situation, double value) {
        if (verdict instanceof Verdict.Place place) {
            List<String> faults = faults(situation, place.admission().placement());
            return faults.isEmpty() ? null : faults.toString();
        }
        Verdict whole = new FlowPlanner(situation.estate(), TARIFF).plan(situation.query(), value, situation.room());
        Decision.Rejection rejection = ((Verdict.Refuse) verdict).rejection();
        if (!kindOf(verdict).equals(kindOf(whole)) && !isRightEvenSo(rejection, whole, situation, value)) {
            return kindOf(verdict) + ", and not " + kindOf(whole);
        }
        return rejection.blockedBy().isEmpty() && rejection.reason().equals(Reasons.NO_CAPACITY) ? "no blockers" : null;
    }

    /** The search of the whole graph is not exact either. It can miss a flow, or give up on what a cut proves. */
    private static boolean isRightEvenSo(
            Decision.Rejection rejection, Verdict whole, Situation situation, double value) {
        Query query = situation.query();
        if (!rejection.retryable()) {
            Situation idle = situation.onIdleEstate();
            Query asked = rejection.reason().equals(Reasons.NEVER_FITS)
                    ? query.toBuilder().maxUsd(null).build()
                    : query;
            return !ExactPlacement.solve(new Situation(idle.estate(), asked, idle.room()), new Bill(0), 1)
                    .fits();
        }
        if (!rejection.reason().equals(Reasons.CONGESTED) || !(whole instanceof Verdict.Place place)) {
            return rejection.reason().equals(Reasons.CONGESTED);
        }
        EstateSnapshot emptied = EstateSnapshot.of(situation.estate(), situation.room());
        IntStream.range(0, situation.estate().resourceCount()).forEach(resource -> emptied.fill(resource, 0));
        double leastIdle = ExactPlacement.solve(
                        new Situation(situation.estate(), query, emptied), TARIFF.idle(query, emptied), 12)
                .cost();
        return (1 + GAP) * situation.costOf(place.admission().placement(), TARIFF.present(query, situation.room()))
                        - leastIdle
                > value;
    }

    private static String kindOf(Verdict verdict) {
        return verdict instanceof Verdict.Refuse refuse
                ? refuse.rejection().reason() + " " + refuse.rejection().retryable()
                : "placed";
    }

    private static Planner onStaleRoutes(Situation situation, long seed) {
        EstateSnapshot then = seed % 3 == 0 ? situation.room() : RandomCases.otherRoom(seed, situation.estate());
        return new FlowPlanner(routes(situation.estate(), situation.query(), then), TARIFF);
    }

    private static SharedRoutes routes(Estate estate, Query usual, AvailableCapacity room) {
        SharedRoutes routes = new SharedRoutes(estate);
        routes.advance(room, () -> TARIFF.present(usual, room), usual.durationS(), 0);
        return routes;
    }

    private static List<Query> queriesOf(Workload workload) {
        return StreamSupport.stream(workload.spliterator(), false)
                .map(line -> line.query())
                .toList();
    }

    private static LongStream seeds(long count) {
        return LongStream.range(FIRST_SEED, FIRST_SEED + count);
    }

    private static long kbpsOf(Placement placement) {
        return placement.reserved().kbps().values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** A room with a tenant's limits, which notes the resources that are read. */
    private record Watched(AvailableCapacity room, long kbpsLeft, long microUsdLeft, BitSet read)
            implements AvailableCapacity {
        Watched(AvailableCapacity room, long kbpsLeft, long microUsdLeft) {
            this(room, kbpsLeft, microUsdLeft, new BitSet());
        }

        boolean allows(Verdict verdict) {
            return verdict instanceof Verdict.Place place
                    && kbpsOf(place.admission().placement()) <= kbpsLeft
                    && Math.ceil(place.admission().placement().usd() * 1e6) <= (double) microUsdLeft;
        }

        @Override
        public long capacity(int resource) {
            return room.capacity(resource);
        }

        @Override
        public long used(int resource) {
            return room.used(resource);
        }

        @Override
        public long free(int resource) {
            read.set(resource);
            return room.free(resource);
        }

        @Override
        public boolean reachable(int resource) {
            read.set(resource);
            return room.reachable(resource);
        }
    }
}
