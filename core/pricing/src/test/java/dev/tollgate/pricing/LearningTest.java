package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.placement.Pricing;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The small learners, each alone. */
class LearningTest {
    private final Market market = new Market(0);

    @Test
    void eachTenantGetsItsOwnOverrun() {
        Overruns overruns = new Overruns();
        for (int i = 0; i < 200; i++) {
            Query late = market.query(1, 10).withTenant("late");
            overruns.started(late, i);
            overruns.ended(late, i + 30);
        }
        assertThat(overruns.expectedS(market.query(1, 100).withTenant("late"))).isCloseTo(300, withinPercentage(1));
        assertThat(overruns.expectedS(market.query(1, 100))).isEqualTo(100);
    }

    @Test
    void workThatEndsSoonCountsAsGoneAndLongWorkDoesNot() {
        Endings endings = new Endings();
        endings.started("soon", holding("a"), market.estate, 10, 0);
        endings.started("late", holding("b"), market.estate, 10_000, 0);
        endings.recount(market.estate.resourceCount(), 100, 0, 0);
        assertThat(endings.unusual()[Endings.slot(market.estate.compute(0), 1)]).isCloseTo(0.45, withinPercentage(1));
        assertThat(endings.unusual()[Endings.slot(market.estate.compute(1), 1)]).isZero();
    }

    @Test
    void aSuccessorStartsAtItsPredecessorsPrices() {
        market.overload(300, 1);
        Pricing successor = LearnedPricing.policy().start(market.estate, 0);
        Pricing novice = LearnedPricing.policy().start(market.estate, 0);
        successor.recall(market.pricing.notes(), -2);
        novice.recall(new double[0], -2);
        successor.advance(market, 0);
        novice.advance(market, 0);
        int site = market.estate.compute(0);
        assertThat(successor.price(site, market)).isCloseTo(market.pricing.price(site, market), withinPercentage(5));
        assertThat(novice.price(site, market)).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {10, 1000, 1e9})
    void pricesFallWithinSecondsAfterASpellOfHighValues(double high) {
        market.overload(600, high);
        market.overload(3, 1);
        Market plain = new Market(0);
        plain.overload(603, 1);
        assertThat(market.overload(30, 1)).isGreaterThan(plain.overload(30, 1) * 9 / 10);
    }

    @Test
    void aFloodOfCheapQueriesIsNoSlumpUnlessTheEstateHasEmptied() {
        Slump slump = new Slump();
        for (int i = 0; i < 1000; i++) {
            assertThat(slump.offered(1, 1, 10, 60, i / 10.0)).isFalse();
        }
        for (int i = 0; i < 5000; i++) {
            assertThat(slump.offered(0.01, 1, 10, 60, 100.5)).isFalse();
        }

        slump.estateIsEmpty();

        assertThat(slump.offered(0.01, 1, 10, 60, 100.5)).isTrue();
        assertThat(slump.takeRun().value()).isCloseTo(0.01, withinPercentage(0.1));
    }

    @Test
    void theOthersAreTakenToMoveInStepOnlyWhileTheirNewsIsOld() {
        Mirror mirror = new Mirror();
        mirror.fit(100, 400, 50);
        assertThat(mirror.unseen(110)).isEqualTo(30);

        mirror.follow(110, 60, 1);
        assertThat(mirror.unseen(110)).isZero();

        mirror.fit(110, 440, 0.5);
        assertThat(mirror.unseen(200)).isZero();
    }

    @Test
    void dearQueriesThatPauseEachMinuteFoolItOnlyOnce() {
        Slump slump = new Slump();
        int slumps = 0;
        for (int i = 0; i < 6000; i++) {
            if (slump.offered(i % 600 < 150 ? 30 : 1, 10, 10, 60, i / 10.0)) {
                slump.takeRun();
                slumps++;
            }
        }
        assertThat(slumps).isEqualTo(1);
    }

    @Test
    void aLongQueryMindsALastingFillMoreThanAPassingOne() {
        Curve curve = new Curve(false);
        curve.reshape(0.01, new Scale(1, 60, 60, 0, 0, 0, 0), 1);
        assertThat(curve.steadying(0.9)).isZero();

        curve.learn(0.9, 0, 60, 60);

        assertThat(curve.steadying(0.9)).isZero();
        assertThat(curve.steadying(0.95)).isBetween(-1.0, -0.5);
        assertThat(curve.steadying(0.88)).isGreaterThan(0.5);
    }

    @Test
    void rareDearQueriesAreNotMissedBetweenTwoOfThem() {
        Slump slump = new Slump();
        Random random = new Random(1);
        for (int i = 0; i < 20_000; i++) {
            assertThat(slump.offered(random.nextInt(20) == 0 ? 1000 : 1, 14, 10, 60, i / 10.0))
                    .isFalse();
        }
    }

    private static Placement holding(String site) {
        return new Placement(List.of(), new Placement.Reserved(Map.of(site, 500_000L), Map.of()), 0);
    }
}
