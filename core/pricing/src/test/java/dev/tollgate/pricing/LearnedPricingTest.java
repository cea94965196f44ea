package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.placement.Pricing;
import dev.tollgate.placement.Verdict;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class LearnedPricingTest {
    private static final double USD_PER_GB = 0.02;

    @Test
    void underLoadALongQueryIsPricedOutUnlessItIsWorthMore() {
        Market market = new Market(USD_PER_GB);
        market.overload(200, 1);
        Query large = market.query(20, 3000);
        assertThat(market.plan(market.query(2, 5))).isInstanceOf(Verdict.Place.class);
        assertThat(market.plan(large))
                .isInstanceOfSatisfying(
                        Verdict.Refuse.class,
                        refuse -> assertThat(refuse.rejection().reason()).isEqualTo(Reasons.CONGESTED));
        assertThat(market.plan(large.withValue(1000))).isInstanceOf(Verdict.Place.class);
    }

    @Test
    void anEstateThatHasJustFallenIdleRefusesNothing() {
        Market market = new Market(USD_PER_GB);
        market.overload(200, 1e9);
        market.pass(1000);
        assertThat(market.plan(market.query(1000, 86_400).withValue(1e-3))).isInstanceOf(Verdict.Place.class);
    }

    @Test
    void aLargeQueryAmongTinyOnesCanMoveToAnIdleSite() {
        Market market = new Market(USD_PER_GB);
        for (int i = 0; i < 500; i++) {
            market.pass(1);
            market.offer(market.query(0.1, 1));
        }
        assertThat(market.offer(market.query(700, 600))).isTrue();
        assertThat(market.offer(market.query(500, 600))).isTrue();
    }

    @Test
    void theUnitsOfValueAndMoneyDoNotMatter() {
        int usual = new Market(USD_PER_GB).overload(300, 1);
        assertThat(usual).isBetween(2000, 2900);
        assertThat(new Market(USD_PER_GB * 1000).overload(300, 1e-3)).isCloseTo(usual, withinPercentage(1));
        assertThat(new Market(USD_PER_GB / 1000).overload(300, 1e6)).isCloseTo(usual, withinPercentage(1));
    }

    @Test
    void oneAbsurdQueryDoesNotPriceOutTheRest() {
        Market usual = new Market(USD_PER_GB);
        Market disturbed = new Market(USD_PER_GB);
        usual.overload(100, 1);
        disturbed.overload(100, 1);
        assertThat(disturbed.offer(disturbed.query(1e5, 30_000).withValue(Query.MAX_VALUE)))
                .isFalse();
        assertThat(disturbed.overload(200, 1)).isCloseTo(usual.overload(200, 1), withinPercentage(1));
    }

    @Test
    void aNewLeaderTakesItsLevelsFromAnotherCellAndDoesNotSpoilThem() {
        Market market = new Market(USD_PER_GB);
        market.overload(200, 1);
        int itsSite = market.estate.compute(1);
        double price = market.pricing.price(itsSite, market);
        Pricing novice = LearnedPricing.policy().start(market.estate, 1);
        novice.advance(market, 0);
        assertThat(novice.price(itsSite, market)).isZero();

        market.pricing.hear(1, novice.newsFor(0), market.nowS);
        novice.hear(0, market.pricing.newsFor(1), 0.1);
        novice.advance(market, 0.1);

        assertThat(market.pricing.price(itsSite, market)).isPositive().isEqualTo(price);
        assertThat(novice.price(itsSite, market)).isCloseTo(price, withinPercentage(5));
    }

    @Property(tries = 60, seed = "1")
    void pricesStayNumbersUnderAnyTraffic(@ForAll @IntRange(max = 99_999) int seed) {
        Random random = new Random(seed);
        Market market = new Market(random.nextBoolean() ? 0 : USD_PER_GB);
        for (int i = 0; i < 300; i++) {
            double cores = random.nextInt(10) == 0 ? 0 : Math.pow(10, random.nextInt(7) - 3);
            double value = random.nextInt(10) == 0 ? 0 : Math.pow(10, random.nextInt(25) - 12);
            market.offer(
                    market.query(cores, Math.pow(10, random.nextInt(9) - 3)).withValue(value));
            market.pass(random.nextBoolean() ? 0 : Math.pow(10, random.nextInt(i < 100 ? 9 : 3) - 4));
            for (int resource = 0; resource < market.estate.resourceCount(); resource++) {
                assertThat(market.pricing.price(resource, market)).isFinite().isNotNegative();
            }
        }
    }
}
