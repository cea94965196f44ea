package dev.tollgate.relay.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Weight;
import dev.tollgate.relay.link.SimulatedLink.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpareSchedulerTest {
    private static final double RATE = 10e6;
    private static final double FOR_EVER = Double.POSITIVE_INFINITY;
    private static final double RUN_S = 6;

    /** A query is its floor, its rank and the most spare that its reader takes. Rates are percentages of the link's. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a small floor gets an idle link       | 90 | 1/1/999                    | 90
            so does no floor                      | 90 | 0/1/999                    | 90
            the lowest rank gets all the spare    | 90 | 0/2/999 0/1/999 0/3/999    | 0 90 0
            of equal ranks, the first to come     | 90 | 0/1/999 0/1/999            | 90 0
            floors go before any rank             | 90 | 0/1/999 30/2/999 10/3/999  | 50 30 10
            spare comes on top of a floor         | 90 | 20/1/999 30/2/999          | 60 30
            floors may fill the link              | 90 | 0/1/999 60/2/999 40/3/999  | 0 60 40
            a stalled reader takes no share       | 90 | 0/1/0 0/2/999              | 0 90
            with no spare, a floor is a ceiling   | 0  | 25/1/999 0/2/999           | 25 0
            """)
    void shares(String name, double spareUpTo, String queries, String wanted) {
        SimulatedLink link = new SimulatedLink(RATE * spareUpTo / 100, () -> 0);
        List<Query> all = new ArrayList<>();
        for (String query : queries.split(" ", -1)) {
            double[] fields = Stream.of(query.split("/", -1))
                    .mapToDouble(Double::parseDouble)
                    .toArray();
            all.add(new Query(RATE * fields[0] / 100, fields[1], RATE * fields[2] / 100, all.size() * 1e-3, FOR_EVER));
        }
        all.forEach(link::add);
        link.runUntil(RUN_S);

        String[] percents = wanted.split(" ", -1);
        for (int query = 0; query < all.size(); query++) {
            assertThat(100 * link.bytes(all.get(query), 1, RUN_S) / (RATE * (RUN_S - 1)))
                    .as("query " + query)
                    .isCloseTo(Double.parseDouble(percents[query]), within(1.0));
        }
    }

    @Test
    void aTenantOfWorseRankStillHasItsFairPart() {
        SimulatedLink link = new SimulatedLink(RATE, () -> 0);
        Query loud = new Query(0, 1e-6, 10 * RATE, 0, FOR_EVER, "loud");
        Query quiet = new Query(0, 1, 10 * RATE, 0, FOR_EVER, "quiet");
        Query quieter = new Query(0, 2, 10 * RATE, 0, FOR_EVER, "quiet");
        List.of(loud, quiet, quieter).forEach(link::add);
        link.runUntil(RUN_S);

        assertThat(link.bytes(loud, 1, 2) / RATE).isCloseTo(0.875, within(0.02));
        assertThat(link.bytes(quiet, 1, 2) / RATE).isCloseTo(0.125, within(0.02));
        assertThat(link.bytes(quieter, 1, 2) / RATE).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {1e6, 3e7, 6e8})
    void weightsShareALinkAtEachLevelWhateverTheRanks(double rate) {
        SimulatedLink link = new SimulatedLink(rate, () -> 0.002);
        Weight finance = new Weight("finance", true, 3);
        link.weights.put("tax", List.of(finance, new Weight("tax", false, 2)));
        link.weights.put("audit", List.of(finance, new Weight("audit", false, 1)));
        link.weights.put("loud", List.of(new Weight("loud", false, 1)));
        Query loud = new Query(0, 1e-6, FOR_EVER, 0, FOR_EVER, "loud");
        Query tax = new Query(0, 2, FOR_EVER, 1, 3, "tax");
        Query audit = new Query(0, 1, FOR_EVER, 1, FOR_EVER, "audit");
        List.of(loud, tax, audit).forEach(link::add);
        link.runUntil(5);

        assertThat(link.bytes(loud, 0, 1) / rate).isGreaterThan(0.8);
        assertThat(link.bytes(tax, 1, 3) / 2 / rate).isCloseTo(0.5, within(0.02));
        assertThat(link.bytes(audit, 1, 3) / 2 / rate).isCloseTo(0.25, within(0.02));
        assertThat(link.bytes(audit, 3, 5) / 2 / rate).isCloseTo(0.75, within(0.02));
    }

    @Test
    void whatASlowReaderLeavesGoesToTheNext() {
        SimulatedLink link = new SimulatedLink(RATE, () -> 0);
        Query slow = new Query(0, 1, RATE / 5, 0, FOR_EVER);
        Query next = new Query(0, 2, FOR_EVER, 0, FOR_EVER);
        link.add(slow);
        link.add(next);
        link.runUntil(RUN_S);
        assertThat(link.bytes(slow, 1, RUN_S) / (RUN_S - 1)).isBetween(0.17 * RATE, 0.21 * RATE);
        assertThat((link.bytes(slow, 1, RUN_S) + link.bytes(next, 1, RUN_S)) / (RUN_S - 1))
                .isGreaterThan(0.99 * RATE);
    }

    /** Here a grant fills the link for less time than a timer takes, so without a head start the two would take turns. */
    @Test
    void onAFastLinkTheFirstKeepsItsPlaceWhileItFetches() {
        double rate = 0.9 * SpareScheduler.MOST_GRANT_BYTES / 0.0005;
        SimulatedLink link = new SimulatedLink(rate, () -> 0);
        Query first = new Query(0, 1, FOR_EVER, 0, FOR_EVER);
        link.add(first);
        link.add(new Query(0, 2, FOR_EVER, 0, FOR_EVER));
        link.runUntil(2);
        assertThat(link.bytes(first, 1, 2)).isGreaterThan(0.98 * rate);
    }

    @Test
    void aShortReadOnAnIdleLinkDoesNotWait() {
        SimulatedLink link = new SimulatedLink(RATE, () -> 0);
        Query query = new Query(1, 1, FOR_EVER, 0, FOR_EVER);
        link.add(query);
        link.runUntil(1);
        assertThat(link.bytes(query, 0, 0.005)).isGreaterThan(SpareScheduler.BURST_S * RATE);
    }

    @Test
    void spareResumesSoonAfterFloorsThatFilledTheLink() {
        SimulatedLink link = new SimulatedLink(RATE / 2, () -> 0);
        Query spare = new Query(0, 1, FOR_EVER, 0, FOR_EVER);
        link.add(spare);
        link.add(new Query(RATE, 2, FOR_EVER, 0, 60));
        link.runUntil(62);
        assertThat(link.bytes(spare, 61, 62)).isCloseTo(RATE / 2, within(RATE / 50));
    }

    @Test
    void aChangeOfRateHoldsAtOnce() {
        SimulatedLink link = new SimulatedLink(RATE, () -> 0);
        Query query = new Query(0, 1, FOR_EVER, 0, FOR_EVER);
        link.add(query);
        link.at(1, () -> link.scheduler.setRate(0));
        link.at(2, () -> link.scheduler.setRate(RATE / 10));
        link.runUntil(4);
        assertThat(link.bytes(query, 1, 2)).isZero();
        assertThat(link.bytes(query, 2.1, 3.1)).isCloseTo(RATE / 10, within(RATE / 500));
    }

    @Test
    void theReadsOfOneQueryTakeTurnsAndOneThatLeftGetsNothing() {
        List<String> granted = new ArrayList<>();
        SpareScheduler scheduler = new SpareScheduler();
        scheduler.setRate(RATE);
        SpareScheduler.Claim claim = scheduler.claim("default", 1);
        List<Ask> asks = Stream.of("first", "left", "last")
                .map(read -> askOf(read, granted))
                .toList();
        asks.forEach(ask -> scheduler.ask(claim, ask));
        scheduler.withdraw(claim, asks.get(1), 0);
        assertThat(scheduler.serve(0)).isEqualTo(FOR_EVER);
        assertThat(granted).containsExactly("first", "last");
    }

    @Test
    void spareIsTakenBackAsSoonAsAFloorSends() {
        SimulatedLink link = new SimulatedLink(RATE, () -> 0);
        Query spare = new Query(0, 1, FOR_EVER, 0, FOR_EVER);
        link.add(spare);
        link.add(new Query(RATE, 2, 0, 1, FOR_EVER));
        link.runUntil(2);
        assertThat(link.bytes(spare, 0, 1)).isGreaterThan(RATE);
        assertThat(link.bytes(spare, 1 + SimulatedLink.FLOOR_CHUNK_S, 2)).isZero();
    }

    @Property(seed = "1", tries = 100)
    void noStretchOfTimeCarriesMoreThanTheRateAndOneBurst(@ForAll long seed) {
        Mix mix = new Mix(seed);
        double burstS = SpareScheduler.BURST_S + SpareScheduler.GRANT_S + SimulatedLink.FLOOR_CHUNK_S;
        assertThat(mix.link.mostBytesAbove(mix.rate)).isLessThanOrEqualTo(burstS * mix.rate + 1);
    }

    @Property(seed = "3", tries = 100)
    void theLinkIsNeverIdleWhileAnyoneWaits(@ForAll long seed) {
        Mix mix = new Mix(seed);
        assertThat(mix.link.sent.stream().mapToDouble(SimulatedLink.Sent::bytes).sum())
                .isGreaterThan(0.99 * Headroom.MOST_SHARE * mix.rate * RUN_S);
    }

    private static Ask askOf(String read, List<String> granted) {
        return new Ask() {
            @Override
            public int bytes() {
                return 10;
            }

            @Override
            public boolean tryGrant(int bytes) {
                return granted.add(read);
            }
        };
    }

    /** Queries that come and go, with any readers, and one of the worst rank that always wants more. */
    private static final class Mix {
        final double rate;
        final SimulatedLink link;
        final List<Query> queries = new ArrayList<>();

        Mix(long seed) {
            Random random = new Random(seed);
            rate = Math.pow(10, random.nextDouble(5.5, 8));
            link = new SimulatedLink(Headroom.MOST_SHARE * rate, () -> random.nextDouble(0.01));
            queries.add(new Query(0, FOR_EVER, FOR_EVER, 0, RUN_S));
            double unreserved = rate;
            for (int count = random.nextInt(20); count > 0; count--) {
                double floor = random.nextInt(3) == 0 ? 0 : random.nextDouble(Math.min(rate, unreserved));
                unreserved -= floor;
                double reader = random.nextInt(3) == 0 ? random.nextDouble(rate) : FOR_EVER;
                double fromS = random.nextDouble(RUN_S / 2);
                queries.add(new Query(floor, random.nextInt(5), reader, fromS, random.nextDouble(fromS, RUN_S)));
            }
            queries.forEach(link::add);
            link.runUntil(RUN_S);
        }
    }
}
