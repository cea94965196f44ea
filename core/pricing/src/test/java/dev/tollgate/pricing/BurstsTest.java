package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.placement.Pricing;
import dev.tollgate.placement.Verdict;
import java.nio.DoubleBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BurstsTest {
    private static final Scale SCALE = new Scale(1, 60, 60, 0, 0, 0, 0);

    @Test
    void aBurstThatDoesNotFitRaisesThePriceOfCoresAtOnce() {
        Market market = new Market(0.02);
        for (int i = 0; i < 600; i++) {
            market.pass(0.1);
            market.offer(market.query(1 + i % 10, 10));
        }
        // It must stay at the busy site, since an idle one charges nothing.
        List<String> here = List.of("a");
        Query wide = Query.of("wide", 10, List.of(new Input("", here, 1, 100, 0, true, null, here)));
        assertThat(market.plan(wide)).isInstanceOf(Verdict.Place.class);
        List<Pricing.Offer> crowd = IntStream.range(0, 1000)
                .mapToObj(i -> new Pricing.Offer(market.query(1 + i % 10, 10), 1))
                .toList();
        crowd.forEach(offer -> market.pricing.offered(offer.query(), 1, market.nowS));
        market.pricing.gathered(crowd, market, market.nowS);

        assertThat(market.pricing.isCrowded()).isTrue();
        assertThat(market.plan(wide)).isInstanceOf(Verdict.Refuse.class);
        assertThat(market.plan(market.query(1, 10))).isInstanceOf(Verdict.Place.class);
        market.pass(5);
        assertThat(market.pricing.isCrowded()).isFalse();
        assertThat(market.plan(wide)).isInstanceOf(Verdict.Place.class);
    }

    @Test
    void afterABurstACellKeepsToItsShareUntilItHasHeardOfTheOthers() {
        BurstToll toll = new BurstToll(new RecentQueries());
        List<Ask> waiting = IntStream.rangeClosed(1, 20)
                .mapToObj(cores -> new Ask(cores, 10, 1))
                .toList();
        toll.settle(waiting, 0.1, new Cores(1000, 400, 0, 0), 0.3);
        toll.liftIfDue(0.2);
        assertThat(toll.perCore()).as("the first ten take 55 of its 60 cores").isEqualTo(1 / 11.0);
        assertThat(toll.beyond(0.01)).as("the sites' levels are part of it").isEqualTo(1 / 11.0 - 0.01);
        assertThat(toll.beyond(1)).isZero();
        assertThat(toll.isMarginal(waiting.get(4), 0)).isFalse();
        assertThat(toll.isMarginal(waiting.get(14), 0)).isTrue();
        toll.liftIfDue(0.3);
        assertThat(toll.isMarginal(waiting.get(14), 0)).isFalse();
        assertThat(toll.exposure(10)).isZero();
    }

    @Test
    void aBurstIsExpectedToBringTheKindOfQueriesThatTheLastDid() {
        RecentQueries recent = new RecentQueries();
        IntStream.range(0, 100).forEach(i -> recent.add(new Ask(1, 10, 1), true));
        IntStream.range(0, 5000).forEach(i -> recent.add(new Ask(50, 10, 1), false));
        Burst burst = new Burst(0, 1, 500, 1);
        assertThat(recent.bids(burst, 0).clearingPrice(600)).isZero();
        assertThat(recent.bidsAhead(burst, 1, 0).clearingPrice(600)).isEqualTo(1 / 50.0);
    }

    @Test
    void aBurstIsMeasuredAndSteadyTrafficIsNotOne() {
        BurstDetector detector = new BurstDetector();
        Random random = new Random(1);
        double nowS = 0;
        while (!detector.moveTo(nowS, SCALE)) {
            detector.arrived(1);
            nowS -= Math.log(random.nextDouble()) / (nowS >= 1000 && nowS < 1002 ? 500 : 10);
        }
        assertThat(detector.burst().startS()).isBetween(999.9, 1000.4);
        assertThat(detector.burst().lengthS()).isCloseTo(2, withinPercentage(15));
        assertThat(detector.usualPerS()).isCloseTo(10, withinPercentage(10));
    }

    @Test
    void neitherANewLeadersBacklogNorSteadyBatchesAreBursts() {
        BurstDetector detector = new BurstDetector();
        for (int batch = 0; batch < 500; batch++) {
            detector.moveTo(batch * 0.02, SCALE);
            for (int i = 0; i < (batch == 0 ? 10_000 : 100); i++) {
                detector.arrived(1);
            }
            assertThat(detector.isBursting()).isFalse();
        }
    }

    @Test
    void theScheduleOfBurstsCarriesOverToAnotherClock() {
        Bursts bursts = freshBursts(new Market(0));
        bursts.read(DoubleBuffer.wrap(new double[] {2, 0, -100, 1, 1000, 1}), 5000);
        DoubleStream.Builder out = DoubleStream.builder();
        bursts.write(out, 5050);
        assertThat(out.build().toArray()).endsWith(-150, 1, 1000, 1);
    }

    @Test
    void aSuccessorExpectsTheNextBurstAtItsOwnClocksTime() {
        Market market = new Market(0);
        Bursts bursts = freshBursts(market);
        double[] notes = {2, 0, -250, 1, 1000, 1, -150, 1, 1000, 1, -50, 1, 1000, 1};
        bursts.read(DoubleBuffer.wrap(notes), 5000);
        for (int i = 0; i < 100; i++) {
            bursts.offered(market.query(1 + i % 10, 5), 1, 5, 5000 + 0.1 * i);
        }
        int site = market.estate.compute(0);
        bursts.advance(market, 5030);
        assertThat(bursts.charge(5).cost(site, 0.5, 1000, 0.001)).isZero();
        bursts.advance(market, 5049);
        assertThat(bursts.charge(5).cost(site, 0.5, 1000, 0.001)).isPositive();
        bursts.advance(market, 5060);
        assertThat(bursts.charge(5).cost(site, 0.5, 1000, 0.001)).isZero();
    }

    @Test
    void onlyAResourceThatABurstWouldFillIsPaced() {
        BurstCurve hot = afterBurst(0.5, 1);
        BurstCurve cold = afterBurst(0.5, 0.6);
        double onPace = hot.paceCost(0.75, 0.001, 0.5);
        assertThat(hot.paceCost(0.8, 0.001, 0.5)).isGreaterThan(3 * onPace);
        assertThat(hot.paceCost(0.8, 0.001, 0.1)).isLessThan(onPace / 10);
        assertThat(cold.paceCost(0.55, 0.001, 0.5)).isLessThan(onPace / 1000);
    }

    private static Bursts freshBursts(Market market) {
        Curves curves = new Curves(market.estate);
        return new Bursts(market.estate, curves, new Peers(market.estate, 0, curves), EnumSet.allOf(Skill.class));
    }

    private static BurstCurve afterBurst(double calmFill, double peakFill) {
        Curve steady = new Curve(false);
        steady.reshape(0.01, SCALE, 1);
        BurstCurve curve = new BurstCurve(steady);
        curve.calmFill = calmFill;
        curve.peakFill = peakFill;
        curve.learnFromBurst(1);
        return curve;
    }
}
