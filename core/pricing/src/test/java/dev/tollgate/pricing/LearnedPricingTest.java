package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Tariff;
import dev.tollgate.placement.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites a and b have 1,000 cores each. Unless a test says otherwise, all work must run at a. */
class LearnedPricingTest {
    private static final String ADMITTED = "admitted";
    private static final Topology TWO_SITES = new Topology(
            List.of(new Site("a", "eu", 10, 100), new Site("b", "us", 10, 100)),
            List.of(new Link("a", "b", 100, 0.1, 10)));

    private int queries;

    @Test
    void underLoadALongQueryIsPricedOutUnlessItIsWorthMore() {
        TestCell cell = loaded(1.3, 1, any -> {});
        assertThat(outcome(cell.quote(pinned(1, 10)))).isEqualTo(ADMITTED);
        assertThat(outcome(cell.quote(pinned(10, 10_000)))).isEqualTo(Reasons.CONGESTED);
        assertThat(outcome(cell.quote(pinned(10, 10_000).withValue(10_000)))).isEqualTo(ADMITTED);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 60, 3600})
    void aSiteThatWasFullOnceAndTurnedNobodyAwayIsNotCongested(double runsS) {
        TestCell cell = cell(TWO_SITES);
        cell.submit(pinned(1000, runsS), runsS);
        for (int second = 0; second <= runsS; second++) {
            cell.pass(1);
        }
        assertThat(outcome(cell.submit(pinned(100, runsS), runsS))).isEqualTo(ADMITTED);
        cell.pass(0.5);
        assertThat(outcome(cell.submit(pinned(300, runsS), runsS))).isEqualTo(ADMITTED);
    }

    @Test
    void noDollarIsSpentWhereThereIsRoomToSpare() {
        Query large = Query.of("large", 600, List.of(Input.of(List.of("a"), 100, 300)));
        assertThat(usd(loaded(0.2, 1, any -> {}).quote(large))).isZero();
    }

    @Test
    void aBillAboveWhatTheAdmissionIsWorthIsRefused() {
        Query costs50 = Query.of("moves", 600, List.of(Input.of(List.of("a"), 500, 100)));
        TestCell thrifty = cell(TWO_SITES.withAdmissionUsd(40.0));
        TestCell generous = cell(TWO_SITES.withAdmissionUsd(60.0));
        thrifty.submit(pinned(1000, 10), 10);
        generous.submit(pinned(1000, 10), 10);
        assertThat(outcome(thrifty.quote(costs50))).isEqualTo(Reasons.CONGESTED);
        assertThat(usd(thrifty.quote(costs50.withValue(2)))).isCloseTo(50, withinPercentage(1));
        assertThat(usd(generous.quote(costs50))).isCloseTo(50, withinPercentage(1));
    }

    @Test
    void queriesThatCanNeverFitMoveNoPrice() {
        assertThat(priceWith(cell -> cell.submit(pinned(2000, 60).withValue(1000), 60)))
                .isEqualTo(priceWith(cell -> {}));
    }

    @Test
    void retriesOfAQueryThatNeedsTheWholeSiteHardlyMoveIt() {
        assertThat(priceWith(cell -> cell.submit(pinned(999, 600), 600)))
                .isCloseTo(priceWith(cell -> {}), withinPercentage(10));
    }

    @Test
    void oneAbsurdValueHardlyMovesIt() {
        Consumer<TestCell> once = cell -> {
            if (Math.abs(cell.nowS - 250) < 0.05) {
                cell.submit(pinned(0.001, 1).withValue(Query.MAX_VALUE), 1);
            }
        };
        assertThat(priceWith(once)).isCloseTo(priceWith(cell -> {}), withinPercentage(15));
    }

    /** Each asks for three quarters of the site, so at best two thirds of the polite tenant's queries are refused. */
    @ParameterizedTest
    @CsvSource({"2, 1", "20, 2", "1000, 3", "1e9, 4", "1e12, 5"})
    void aTenantThatOverstatesItsValuesLeavesTheOtherWhatItDoesNotUse(double value, int seed) {
        Map<String, Double> refused = contend(cell(TWO_SITES), value, seed);
        assertThat(refused.get("polite")).isLessThan(0.77);
        assertThat(refused.get("loud")).isLessThan(value > 2 ? 0.1 : refused.get("polite"));
    }

    @Test
    void norDoesItPriceOutAnotherCellsTenants() {
        TestCell both = cell(TWO_SITES);
        contend(both, 1e9, 1);
        TestCell other = cell(TWO_SITES);
        other.pricing.hear(0, both.pricing.newsFor(1), 0);
        other.pricing.advance(both, 1);
        assertThat(costOf(other, both)).isCloseTo(costOf(both, both), withinPercentage(25));
    }

    @ParameterizedTest
    @CsvSource({"polite, 1", "polite, 0", "new, 0", "new, 1e-320", "new, 1e-9"})
    void theValueThatAnOutbidQueryIsToldItNeedsIsEnough(String tenant, double value) {
        TestCell cell = cell(TWO_SITES);
        contend(cell, 1e9, 1);
        cell.pass(5);
        Query large = pinned(50, 1000).withTenant(tenant).withValue(value);
        Double needed = ((Verdict.Refuse) cell.quote(large)).rejection().valueNeeded();
        assertThat(outcome(cell.quote(large.withValue(needed)))).isEqualTo(ADMITTED);
    }

    @Test
    void worthlessQueriesEarnTheirTenantNoDiscount() {
        TestCell cell = loaded(1.3, 1, any -> {});
        for (int number = 0; number < 1000; number++) {
            cell.submit(pinned(2000, 1).withTenant("sly").withValue(1e-9), 1);
        }
        assertThat(outcome(cell.quote(pinned(10, 10_000).withTenant("sly")))).isEqualTo(Reasons.CONGESTED);
    }

    @Test
    void lessRoomIsKeptForQueriesThatMayWait() {
        TestCell hurried = cell(TWO_SITES);
        TestCell patient = cell(TWO_SITES);
        for (int number = 0; number < 99; number++) {
            hurried.submit(pinned(10, 60), 60);
            patient.submit(pinned(10, 60).withMaxWaitS(600), 60);
        }
        assertThat(patient.price("a")).isPositive().isLessThan(hurried.price("a") / 3);
    }

    @Test
    void pricesAreInTheUnitOfValue() {
        assertThat(meanPrice(loaded(1.3, 1e6, any -> {}), 1.3, 1e6))
                .isCloseTo(1e6 * meanPrice(loaded(1.3, 1, any -> {}), 1.3, 1), withinPercentage(25));
    }

    @Test
    void pricesFallAfterASpellOfHighValues() {
        TestCell cell = loaded(1.3, 1e6, any -> {});
        offer(cell, 0.5, 1, 300, any -> {});
        assertThat(outcome(cell.quote(pinned(20, 20)))).isEqualTo(ADMITTED);
    }

    @Test
    void pricesFallEvenIfTheyKeepOutEveryOrdinaryQuery() {
        TestCell cell = loaded(1.3, 1e9, any -> {});
        cell.submit(pinned(10, 1e4).withValue(Query.MAX_VALUE), 1e4);
        offer(cell, 0.5, 1, 300, any -> {});
        assertThat(outcome(cell.quote(pinned(20, 20)))).isEqualTo(ADMITTED);
    }

    @Test
    void anEstateThatHasEmptiedForgetsItsPressure() {
        TestCell cell = loaded(1.3, 1e9, any -> {});
        cell.pass(200);
        for (int number = 0; number < 100; number++) {
            assertThat(outcome(cell.submit(pinned(10, 60), 60))).isEqualTo(ADMITTED);
        }
    }

    /** Refusing one of them makes room only for another just like it. */
    @ParameterizedTest
    @ValueSource(doubles = {10, 60, 600})
    void anOverloadOfLikeQueriesDoesNotPriceItselfOut(double runsS) {
        TestCell cell = cell(TWO_SITES);
        double fills = 0;
        for (int number = 0; number < 5000; number++) {
            cell.submit(pinned(10, runsS), runsS);
            fills += number < 2500 ? 0 : (double) cell.used(0) / (double) cell.capacity(0);
            cell.pass(runsS / 500);
        }
        assertThat(fills / 2500).isGreaterThan(0.95);
    }

    @Test
    void realTimesAreLearnedForEachTenantAndPlannedTime() {
        TestCell cell = cell(TWO_SITES);
        for (int round = 0; round < 60; round++) {
            cell.submit(pinned(1, 0.01), 10);
            cell.submit(pinned(1, 1000), 5);
            cell.pass(11);
        }
        assertThat(cell.pricing.expectedS(pinned(1, 0.01))).isCloseTo(10, withinPercentage(25));
        assertThat(cell.pricing.expectedS(pinned(1, 1000))).isLessThan(200);
        assertThat(cell.pricing.expectedS(pinned(1, 1000).withTenant("other"))).isEqualTo(1000);
    }

    @Test
    void aTenantThatPlansTheSameTimeForAllIsToldApartByItsCores() {
        TestCell cell = cell(TWO_SITES);
        for (int round = 0; round < 60; round++) {
            cell.submit(pinned(1, 0.001), 2);
            cell.submit(pinned(100, 0.001), 100);
            cell.pass(101);
        }
        assertThat(cell.pricing.expectedS(pinned(100, 0.001))).isGreaterThan(80);
        assertThat(cell.pricing.expectedS(pinned(1, 0.001))).isLessThan(4);
    }

    @Test
    void queriesThatNeverEndAreLearnedFromToo() {
        TestCell cell = cell(TWO_SITES);
        for (int second = 0; second < 200; second++) {
            cell.submit(pinned(1, 0.01), 1e6);
            cell.pass(1);
        }
        assertThat(cell.pricing.expectedS(pinned(1, 0.01))).isGreaterThan(10);
    }

    @Test
    void anotherCellAndASuccessorTakeUpThePressure() {
        TestCell busy = loaded(1.3, 1, any -> {});
        TestCell other = cell(TWO_SITES);
        other.pricing.hear(0, busy.pricing.newsFor(1), 0);
        TestCell successor = cell(TWO_SITES);
        successor.pricing.recall(busy.pricing.notes(), 2);
        for (TestCell told : List.of(other, successor)) {
            told.pricing.advance(busy, 1);
            assertThat(told.pricing.price(0, busy)).isBetween(0.5 * busy.price("a"), 1.1 * busy.price("a"));
        }
    }

    @Test
    void theFirstReleasesFiguresAreIgnored() {
        Estate upgrading = new Estate(ClusterConfig.found(TWO_SITES).foundedAt(0));
        TestCell cell = new TestCell(upgrading, LearnedPricing.policy(), 0);
        cell.submit(pinned(900, 60), 60);
        cell.pass(1);

        TestCell control = new TestCell(upgrading, LearnedPricing.policy(), 0);
        control.submit(pinned(900, 60), 60);
        control.pass(1);
        for (int length = 19; length < 30; length++) {
            double[] figures = DoubleStream.generate(() -> 3).limit(length).toArray();
            cell.pricing.hear(1, figures, cell.nowS);
            cell.pricing.recall(figures, 0);
        }
        cell.pass(1);
        control.pass(1);
        assertThat(cell.price("a")).isPositive().isEqualTo(control.price("a"));
    }

    /** The mean price under a steady overload, with something more done ten times a second. */
    private double priceWith(Consumer<TestCell> more) {
        return meanPrice(loaded(1.3, 1, more), 1.3, 1);
    }

    /** By tenant, the share that is refused. */
    private Map<String, Double> contend(TestCell cell, double loudValue, int seed) {
        Random random = new Random(seed);
        Map<String, Double> refused = new HashMap<>();
        for (int number = 0; number < 6000; number++) {
            cell.pass(-Math.log(1 - random.nextDouble()) / 5);
            Query query = number % 2 == 0
                    ? pinned(10, 30).withTenant("polite")
                    : pinned(10, 30).withTenant("loud").withValue(loudValue);
            refused.merge(
                    query.tenant(), cell.submit(query, 30) instanceof Verdict.Refuse ? 1 / 3000.0 : 0, Double::sum);
        }
        return refused;
    }

    /** What one cell's prices ask of the polite tenant for a core, on the other's room. */
    private double costOf(TestCell prices, TestCell room) {
        return ((Tariff) prices.pricing)
                .present(pinned(1, 30).withTenant("polite"), room)
                .cost(0, 1000);
    }

    private double meanPrice(TestCell cell, double load, double value) {
        double[] sum = {0};
        offer(cell, load, value, 100, any -> sum[0] += cell.price("a") / 1000);
        return sum[0];
    }

    private TestCell loaded(double load, double value, Consumer<TestCell> more) {
        TestCell cell = cell(TWO_SITES);
        offer(cell, load, value, 300, more);
        return cell;
    }

    /** Ten queries a second, of widely different sizes. */
    private void offer(TestCell cell, double load, double value, int seconds, Consumer<TestCell> more) {
        Random random = new Random(1);
        for (int tick = 0; tick < 10 * seconds; tick++) {
            double size = Math.exp(Math.min(2.5, random.nextGaussian()));
            cell.submit(pinned(2.0 * load * size, 10 * size).withValue(value), 10 * size);
            more.accept(cell);
            cell.pass(0.1);
        }
    }

    private Query pinned(double cores, double durationS) {
        Input input = new Input("", List.of("a"), 0, cores, 0, false, null, List.of("a"));
        return Query.of("q" + queries++, durationS, List.of(input));
    }

    private static TestCell cell(Topology topology) {
        return new TestCell(Estate.of(topology), LearnedPricing.policy(), 0);
    }

    private static String outcome(Verdict verdict) {
        return verdict instanceof Verdict.Refuse refuse ? refuse.rejection().reason() : ADMITTED;
    }

    private static double usd(Verdict verdict) {
        return ((Verdict.Place) verdict).admission().placement().usd();
    }
}
