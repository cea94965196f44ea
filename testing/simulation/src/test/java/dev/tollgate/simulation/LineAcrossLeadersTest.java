package dev.tollgate.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The waiting line at a site of 100 cores, where the leader that orders it did not book all that runs there. */
class LineAcrossLeadersTest {
    private static final ReplayOptions PLAIN = ReplayOptions.of(Policies.named(Policies.DEFAULT));
    private static final Topology TWO_CELLS = new Topology(
            List.of(new Site("a", "near", 10, 10), new Site("b", "far", 10, 10)),
            List.of(new Link("a", "b", 10, 0.02, 5)));

    @Test
    void roomIsHeldForALargeQueryOfTheSitesOwnCell() {
        assertThat(admitted(amongSmallOnes(line(8.1, 3, "large@a", "large", 80, 1000, 40), "a"), PLAIN))
                .contains("large@a");
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "plainly, 3, 0, a",
        "if it runs for longer than it may wait, 600, 0, a",
        "beside a guarantee, 3, 10, a",
        "among both cells' queries, 3, 0, ab",
        "among its own cell's, 3, 0, b"
    })
    void roomIsHeldForALargeQueryOfAnotherCell(String name, double runsS, double guaranteed, String homes) {
        List<TenantLimit> tenants = guaranteed == 0 ? List.of() : List.of(guaranteed(guaranteed));
        Topology topology = new Topology(TWO_CELLS.sites(), TWO_CELLS.links(), tenants);

        assertThat(admitted(topology, amongSmallOnes(line(8.1, runsS, "large@b", "large", 80, 1000, 40), homes), PLAIN))
                .contains("large@b");
    }

    @Test
    void roomIsHeldThoughTheLargeQuerysCellRunsALongOneThere() {
        List<TraceLine> trace = amongSmallOnes(line(8.1, 3, "large@b", "large", 80, 1000, 40), "a");
        trace.add(0, line(0, 3600, "long@b", "x", 1, 1e6, 5));

        assertThat(admitted(trace, PLAIN)).contains("long@b", "large@b");
    }

    @Test
    void roomIsHeldForTheOwnersQueryAmongAnotherCellsSmallOnes() {
        assertThat(admitted(amongSmallOnes(line(8.1, 3, "large@a", "large", 80, 1000, 40), "b"), PLAIN))
                .contains("large@a");
    }

    @Test
    void roomIsHeldAmongAnotherCellsSmallOnesForAQueryThatRunsForLongerThanItMayWait() {
        assertThat(admitted(amongSmallOnes(line(8.1, 600, "large@a", "large", 80, 1000, 40), "b"), PLAIN))
                .contains("large@a");
    }

    @ParameterizedTest
    @CsvSource({"a, 0, a", "a, 10, b", "c, 0, c", "c, 10, a"})
    void roomIsHeldAmongABorrowersSmallOnesWhoeverRunsALongQueryBesideThem(
            String home, double guaranteed, String longHome) {
        Topology three = new Topology(
                List.of(TWO_CELLS.sites().get(0), TWO_CELLS.sites().get(1), new Site("c", "third", 10, 10)),
                List.of(TWO_CELLS.links().get(0), new Link("a", "c", 10, 0.02, 80)),
                guaranteed == 0 ? List.of() : List.of(guaranteed(guaranteed)));
        List<TraceLine> trace = amongSmallOnes(line(8.1, 600, "large@" + home, "large", 80, 1000, 40), "b");
        trace.add(0, line(0, 3600, "long@" + longHome, "x", 1, 1e6, 5));

        assertThat(admitted(three, trace, PLAIN)).contains("long@" + longHome, "large@" + home);
    }

    @Test
    void aBorrowersQueryOfHigherValueTakesTheRoomThatItsCellHasFreed() {
        List<TraceLine> trace = List.of(
                line(0, 35, "long@b", "x", 50, 1000, 1),
                line(0.5, 25, "short@b", "x", 50, 1000, 1),
                line(1, 3, "large@a", "large", 80, 1000, 40),
                line(24, 3, "urgent@b", "x", 50, 5000, 4));

        assertThat(admitted(trace, PLAIN)).containsExactly("long@b", "short@b", "urgent@b", "large@a");
    }

    @ParameterizedTest
    @CsvSource({"a, b, 0", "b, a, 0", "b, c, 0", "c, b, 0", "a, b, 10", "b, a, 10", "b, c, 10"})
    void anotherCellsQueryThatIsWorthMoreThanAHoldTakesItsRoom(String waitsAt, String comesAt, double guaranteed) {
        Topology three = new Topology(
                List.of(TWO_CELLS.sites().get(0), TWO_CELLS.sites().get(1), new Site("c", "third", 10, 10)),
                List.of(TWO_CELLS.links().get(0), new Link("a", "c", 10, 0.02, 80)),
                guaranteed == 0 ? List.of() : List.of(guaranteed(guaranteed)));
        List<TraceLine> trace = List.of(
                line(0, 30, "long@a", "x", 50, 1000, 0),
                line(1, 3, "large@" + waitsAt, "large", 100 - guaranteed, 1000, 40),
                line(18, 3, "cheap@" + comesAt, "x", 30, 1000, 0),
                line(20, 3, "urgent@" + comesAt, "x", 30, 1e9, 0),
                line(26, 30, "later@" + comesAt, "x", 30, 1000, 0));

        assertThat(admitted(three, trace, PLAIN)).containsExactly("long@a", "urgent@" + comesAt, "large@" + waitsAt);
    }

    @ParameterizedTest
    @CsvSource({"a, b, a", "b, a, b", "b, c, a", "b, c, b"})
    void roomThatAHoldGivesUpGoesToNoCheapWaiter(String waitsAt, String comesAt, String cheapAt) {
        Topology three = new Topology(
                List.of(TWO_CELLS.sites().get(0), TWO_CELLS.sites().get(1), new Site("c", "third", 10, 10)),
                List.of(new Link("a", "b", 10, 0.02, 60), new Link("a", "c", 10, 0.02, 80)));
        List<TraceLine> trace = new ArrayList<>(
                List.of(line(0, 30, "long@a", "x", 50, 1000, 0), line(1, 3, "large@" + waitsAt, "x", 100, 1000, 40)));
        for (int cheap = 0; cheap < 10; cheap++) {
            trace.add(line(18, 60, "cheap" + cheap + "@" + cheapAt, "x", 5, 100, 2.7));
        }
        trace.add(line(20, 3, "urgent@" + comesAt, "x", 30, 1e9, 0));

        assertThat(admitted(three, trace, PLAIN)).containsExactly("long@a", "urgent@" + comesAt, "large@" + waitsAt);
    }

    @Test
    void aBorrowersHoldOutlastsAQueryThatPassesThroughIt() {
        List<TraceLine> trace = List.of(
                line(0, 30, "long@a", "x", 50, 1000, 0),
                line(1, 3, "large@b", "large", 100, 1000, 40),
                line(20, 3, "urgent@b", "x", 30, 1e9, 0),
                line(26, 30, "later@b", "x", 30, 1000, 0));

        assertThat(admitted(trace, PLAIN)).containsExactly("long@a", "urgent@b", "large@b");
    }

    @Test
    void noRoomIsHeldBesideABorrowersQueryThatEndsTooLate() {
        List<TraceLine> trace = List.of(
                line(0, 900, "long@b", "x", 50, 1e6, 0),
                line(1, 3, "large@a", "large", 80, 1000, 40),
                line(30, 3, "small@b", "small", 50, 1000, 0));

        assertThat(admitted(trace, PLAIN)).containsExactly("long@b", "small@b");
    }

    @Test
    void noRoomIsHeldForAQueryThatCouldNotStartInTime() {
        List<TraceLine> trace = List.of(
                line(0, 900, "long@a", "x", 50, 1e6, 0),
                line(1, 3, "large@b", "large", 80, 1000, 40),
                line(30, 3, "small@a", "small", 50, 1000, 0));

        assertThat(admitted(trace, PLAIN)).containsExactly("long@a", "small@a");
    }

    @ParameterizedTest
    @CsvSource({"large@a", "large@b"})
    void heldRoomTurnsOthersAwayUntilItsQueryHasRun(String id) {
        List<TraceLine> trace = List.of(
                line(0, 30, "long@a", "x", 50, 1000, 0),
                line(1, 3, id, "large", 80, 1000, 40),
                line(20, 60, "early@a", "small", 50, 1000, 0),
                line(40, 3, "late@a", "small", 100, 1000, 0));

        assertThat(admitted(trace, PLAIN)).containsExactly("long@a", id, "late@a");
    }

    @Test
    void aBorrowerHoldsRoomAmongItsOwnQueriesBesideALongOneOfTheOwner() {
        List<TraceLine> trace = amongSmallOnes(line(8.1, 3, "large@b", "large", 40, 1000, 40), "b");
        trace.add(0, line(0, 3600, "long@a", "x", 55, 1e6, 5));

        assertThat(admitted(trace, PLAIN)).contains("long@a", "large@b");
    }

    @ParameterizedTest
    @CsvSource({"a", "b"})
    void aQueryIsReplacedAtItsOwnSizeWhileRoomIsHeld(String home) {
        Query again = line(0, 5, "new@" + home, "x", 20, 100, 0).query().withReplaces("old@" + home);
        List<TraceLine> trace = List.of(
                overrunning(0, "most@" + home, 60),
                overrunning(0.5, "old@" + home, 20),
                overrunning(1, "rest@a", 20),
                line(2, 5, "large@a", "x", 80, 100, 30),
                new TraceLine(15, 5, again));

        assertThat(admitted(trace, PLAIN)).contains("most@" + home, "old@" + home, "rest@a", "new@" + home);
    }

    @Test
    void aTenantThatHoldsNothingGoesFirst() {
        assertThat(admitted(twoTenants(), PLAIN)).contains("small@a").doesNotContain("more@a");
    }

    @Test
    void aTenantThatHoldsNothingGoesFirstUnderANewLeader() {
        assertThat(admitted(twoTenants(), PLAIN.withFailoverAtS(5))).contains("small@a");
    }

    @Test
    void aGuaranteedTenantsOwnUseMakesNobodySleepThroughARelease() {

        List<TraceLine> trace = List.of(
                line(0, 900, "long@a", "x", 30, 1e6, 0),
                line(0.5, 61.1, "short@a", "x", 20, 1e6, 0),
                line(1, 900, "first@a", "w", 20, 1e4, 120),
                line(61, 900, "own@a", "g", 50, 1e6, 0),
                line(61.2, 900, "second@a", "w", 20, 1e3, 120));

        assertThat(admitted(new Topology(TWO_CELLS.sites(), TWO_CELLS.links(), List.of(guaranteed(50))), trace, PLAIN))
                .contains("first@a")
                .doesNotContain("second@a");
    }

    private static TenantLimit guaranteed(double cores) {
        return new TenantLimit("g", null, null, null, null, null, null, null, null, Map.of("a", cores));
    }

    /** The small ones' homes are the letters in turn. */
    private static List<TraceLine> amongSmallOnes(TraceLine large, String homes) {
        List<TraceLine> trace = new ArrayList<>();
        for (int small = 0; small < 300; small++) {
            trace.add(line(
                    small / 4.0, 3, "small" + small + "@" + homes.charAt(small % homes.length()), "small", 10, 1, 10));
        }
        trace.add(large);
        trace.sort(Comparator.comparingDouble(TraceLine::atS));
        return trace;
    }

    private static List<TraceLine> twoTenants() {
        return List.of(
                line(0, 900, "most@a", "hog", 90, 1e6, 0),
                line(1, 22, "gap@a", "other", 10, 1e6, 0),
                line(20, 60, "more@a", "hog", 10, 1e6, 5),
                line(21, 60, "small@a", "small", 10, 1e6, 5));
    }

    /** It always seems about to end, so room is held for those that wait for it. */
    private static TraceLine overrunning(double atS, String id, double cores) {
        return new TraceLine(atS, 100, line(atS, 5, id, "x", cores, 100, 10).query());
    }

    private static TraceLine line(
            double atS, double runsS, String id, String tenant, double cores, double value, double waitS) {
        Input input = new Input("", List.of("a"), 0, cores, 0, false, null, List.of("a"));
        return new TraceLine(
                atS,
                runsS,
                Query.of(id, runsS, List.of(input))
                        .withTenant(tenant)
                        .withValue(value)
                        .withMaxWaitS(waitS));
    }

    private static List<String> admitted(List<TraceLine> trace, ReplayOptions options) {
        return admitted(TWO_CELLS, trace, options);
    }

    private static List<String> admitted(Topology topology, List<TraceLine> trace, ReplayOptions options) {
        List<String> ids = new ArrayList<>();
        Replay.run(topology, trace, options, new ReplayObserver() {
            @Override
            public void decided(TraceLine line, Decision decision, double atS) {
                if (decision instanceof Decision.Admission) {
                    ids.add(decision.id());
                }
            }
        });
        return ids;
    }
}
