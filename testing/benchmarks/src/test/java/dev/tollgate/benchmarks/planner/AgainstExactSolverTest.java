package dev.tollgate.benchmarks.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.audit.PlacementRules;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Resource;
import dev.tollgate.placement.FixedCurve;
import dev.tollgate.placement.Tariff;
import dev.tollgate.placement.Verdict;
import dev.tollgate.placement.flow.Bill;
import dev.tollgate.placement.flow.FlowPlanner;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class AgainstExactSolverTest {
    private static final long CASES = Long.getLong("cases", 400);
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);

    static Stream<Tariff> tariffs() {
        return Stream.of(Bill.UNWEIGHTED, new FixedCurve(0.2, 0.3, false));
    }

    @ParameterizedTest
    @MethodSource("tariffs")
    void placesWhatFitsAtNearlyTheLeastCost(Tariff tariff) {
        DoubleSummaryStatistics gaps = new DoubleSummaryStatistics();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + CASES; seed++) {
            Situation situation = RandomCases.of(seed);
            var costs = tariff.present(situation.query(), situation.room());
            ExactPlacement.Result exact = ExactPlacement.solve(situation, costs, 48);
            Verdict verdict = plan(situation, tariff, 0);
            assertThat(verdict instanceof Verdict.Place)
                    .as("fits, seed %d", seed)
                    .isEqualTo(exact.fits());
            if (verdict instanceof Verdict.Place place) {
                Placement placement = place.admission().placement();
                assertThat(faults(situation, placement)).as("seed %d", seed).isEmpty();
                double gap = exact.gapOf(situation.costOf(placement, costs));
                assertThat(gap).as("below the optimum, seed %d", seed).isGreaterThan(-0.02);
                gaps.accept(gap);
            }
        }
        System.out.println("Cost above the optimum: " + gaps);
        assertThat(gaps.getCount()).isBetween(CASES / 4L, CASES * 9L / 10);
        assertThat(gaps.getAverage()).isLessThan(0.01);
    }

    @Test
    void givesReasonsThatHold() {
        Map<String, Integer> seen = new TreeMap<>();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + 2 * CASES; seed++) {
            Situation situation = RandomCases.of(seed);
            if (plan(situation, Bill.UNWEIGHTED, 0) instanceof Verdict.Refuse refuse) {
                Decision.Rejection rejection = refuse.rejection();
                seen.merge(rejection.reason() + " " + rejection.retryable(), 1, Integer::sum);
                assertThat(rejection.retryable())
                        .as("retryable, seed %d", seed)
                        .isEqualTo(fits(situation.onIdleEstate()));
                if (rejection.retryable()) {
                    checkBlockers(situation, rejection, seed);
                }
            }
        }

        assertThat(seen)
                .containsOnlyKeys(
                        "never_fits false",
                        "no_capacity true",
                        "over_budget false",
                        "over_budget true",
                        "unreachable true");
    }

    @Test
    void refusesNothingThatFitsAnIdleEstateEvenAtNoValue() {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + 10 * CASES; seed++) {
            Situation busy = RandomCases.of(seed);
            Situation idle = new Situation(busy.estate(), busy.query(), EstateSnapshot.idle(busy.estate()));
            assertThat(plan(idle, new FixedCurve(1e9, 1, true), 0).getClass())
                    .as("seed %d", seed)
                    .isEqualTo(plan(idle, Bill.UNWEIGHTED, 0).getClass());
        }
    }

    @Test
    void admitsAtTheValueThatItAsksFor() {
        Tariff tariff = new FixedCurve(0.2, 0.3, true);
        long congested = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + 10 * CASES; seed++) {
            Situation situation = RandomCases.of(seed);
            if (plan(situation, tariff, 1) instanceof Verdict.Refuse refuse
                    && refuse.rejection().reason().equals(Reasons.CONGESTED)) {
                congested++;
                double needed = refuse.rejection().valueNeeded();
                assertThat(refuse.rejection().blockedBy()).isNotEmpty();
                assertThat(plan(situation, tariff, needed)).isInstanceOf(Verdict.Place.class);
                assertThat(plan(situation, tariff, needed * 0.98)).isInstanceOf(Verdict.Refuse.class);
            }
        }
        assertThat(congested).isGreaterThan(CASES / 2);
    }

    @Test
    void staysRightAtExtremeSizesAndRemembersNothing() {
        Tariff tariff = new FixedCurve(0.2, 0.3, true);
        long placed = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + 20 * CASES; seed++) {
            Situation situation = RandomCases.extreme(seed);
            FlowPlanner used = new FlowPlanner(situation.estate(), tariff);
            Verdict onIdle = used.plan(situation.query(), 0, EstateSnapshot.idle(situation.estate()));
            Verdict verdict = used.plan(situation.query(), Query.MAX_VALUE, situation.room());
            assertThat(verdict).as("seed %d", seed).isEqualTo(plan(situation, tariff, Query.MAX_VALUE));
            if (verdict instanceof Verdict.Place place) {
                placed++;
                assertThat(faults(situation, place.admission().placement()))
                        .as("seed %d", seed)
                        .isEmpty();
                assertThat(onIdle).as("idle, seed %d", seed).isInstanceOf(Verdict.Place.class);
            }
        }
        assertThat(placed).isGreaterThan(2 * CASES);
    }

    @Test
    void theCheckOfPlacementsSeesARoomThatHasShrunk() {
        Situation situation = Stream.iterate(0L, seed -> seed + 1)
                .map(RandomCases::of)
                .filter(one -> one.query().cores() > 0 && plan(one, Bill.UNWEIGHTED, 0) instanceof Verdict.Place)
                .findFirst()
                .orElseThrow();
        Placement placement = ((Verdict.Place) plan(situation, Bill.UNWEIGHTED, 0))
                .admission()
                .placement();
        int site = situation.estate().resourceIndex(placement.parts().get(0).site());
        situation.room().fill(site, 1);
        situation.room().reach()[site] = false;
        assertThat(faults(situation, placement))
                .anyMatch(fault -> fault.endsWith("is over what is free"))
                .anyMatch(fault -> fault.endsWith("is unreachable"));
    }

    private static void checkBlockers(Situation situation, Decision.Rejection rejection, long seed) {
        assertThat(rejection.blockedBy()).as("seed %d", seed).isNotEmpty().allSatisfy(blocker -> {
            int resource = situation.estate().resourceIndex(blocker.resource());
            if (rejection.reason().equals(Reasons.UNREACHABLE)) {
                assertThat(situation.room().reachable(resource)).isFalse();
            } else {
                assertThat(blocker.free())
                        .isEqualTo(situation.room().free(resource))
                        .isLessThan(blocker.needed());
            }
        });
    }

    private static boolean fits(Situation situation) {
        return ExactPlacement.solve(situation, new Bill(0), 1).fits();
    }

    static Verdict plan(Situation situation, Tariff tariff, double value) {
        return new FlowPlanner(situation.estate(), tariff).plan(situation.query(), value, situation.room());
    }

    static List<String> faults(Situation situation, Placement placement) {
        Estate estate = situation.estate();
        List<String> faults = new ArrayList<>(PlacementRules.faults(estate, situation.query(), placement));
        Stream.of(
                        placement.reserved().millicores(),
                        placement.reserved().kbps(),
                        placement.reserved().thousandths())
                .flatMap(amounts -> amounts.entrySet().stream())
                .filter(amount -> amount.getValue() > situation.room().free(estate.resourceIndex(amount.getKey())))
                .forEach(amount -> faults.add(amount.getKey() + " is over what is free"));
        placement.parts().stream()
                .flatMap(part -> Stream.concat(touched(part.route()), touched(part.resultRoute())))
                .filter(name -> !situation.room().reachable(estate.resourceIndex(name)))
                .forEach(name -> faults.add(name + " is unreachable"));
        return faults;
    }

    private static Stream<String> touched(List<String> route) {
        List<String> names = new ArrayList<>(route);
        for (int hop = 1; hop < route.size(); hop++) {
            names.add(Resource.linkName(route.get(hop - 1), route.get(hop)));
        }
        return names.stream();
    }
}
