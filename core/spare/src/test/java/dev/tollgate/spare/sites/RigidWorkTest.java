package dev.tollgate.spare.sites;

import static dev.tollgate.spare.sites.TwoSites.CORES;
import static dev.tollgate.spare.sites.TwoSites.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Site;
import dev.tollgate.model.Speed;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import dev.tollgate.spare.sites.SpareMessage.Claim;
import dev.tollgate.spare.sites.SpareMessage.Claims;
import dev.tollgate.spare.sites.SpareMessage.Rigid;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RigidWorkTest {
    private static final Map<String, Long> ALL_OF_A = Map.of("a", CORES);

    private final TwoSites world = new TwoSites();

    /** Each job is its cores and its value. They start in that order. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "none if all still fit, 30:1 30:2, 40, ''",
        "the least valuable, 30:3 30:1 30:2, 20, 1",
        "not a cheap one that would not be enough, 10:1 60:2 30:3, 50, 1",
        "two cheap ones before a dear one, 20:1 20:2 60:3, 40, 0 1",
        "of equal values the smallest that is enough, 60:1 30:1 10:1, 25, 1",
        "two small ones before a large one, 60:1 30:1 10:1, 35, 1 2",
        "one large one before two that are nearly as large, 34:1 33:1 33:1, 34, 0",
        "of like jobs the youngest, 50:1 50:1, 1, 1",
        "all for a whole site, 50:1 50:9, 100, 0 1"
    })
    void aReservationStopsAsLittleAsWillDo(String name, String jobs, long reservedCores, String expected) {
        List<String> ids = new ArrayList<>();
        for (String job : jobs.split(" ", -1)) {
            String[] terms = job.split(":", -1);
            ids.add("" + ids.size());
            world.holdRigid(
                    ids.get(ids.size() - 1),
                    "x",
                    1,
                    Double.parseDouble(terms[1]),
                    Map.of("a", 1000 * Long.parseLong(terms[0])));
            world.run(SECOND);
        }

        world.reservedBy.get("borrower").put("a", 1000 * reservedCores);
        world.run(SpareTimes.TAKE_BACK);

        assertThat(String.join(
                        " ", ids.stream().filter(id -> world.speed(id) != 1).toList()))
                .as(name)
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"50000, own, borrower", "49999, borrower, own"})
    void onlyAJobWhollyWithinItsOwnGuaranteeOutlastsADearerOne(long idle, String runs, String stops) {
        TenantTree tree = new TenantTree(new Topology(
                List.of(new Site("a", "r", 1, 100)),
                List.of(),
                List.of(new TenantLimit("guaranteed", null, null, null))));
        world.agents.values().forEach(agent -> agent.useTenants(tree));
        world.idleGuarantees.put("guaranteed", idle);
        world.holdRigid("borrower", "x", 1, 2, Map.of("a", 50_000L));
        world.tenant = "guaranteed";
        world.holdRigid("own", "x", 1, 1, Map.of("a", 50_000L));
        world.run(SECOND);

        world.reservedBy.get("owner").put("a", 50_000L);
        world.run(SpareTimes.TAKE_BACK);

        assertThat(world.speed(runs)).isEqualTo(1);
        assertThat(world.speed(stops)).isZero();
    }

    @Test
    void aStoppedJobIsToldWhyAndStaysStoppedAndFreesItsOtherSites() {
        world.holdRigid("job", "x", 1, 1, Map.of("a", CORES, "b", CORES));
        world.run(SECOND);
        world.reservedBy.get("owner").put("b", 1L);
        world.run(SpareTimes.TAKE_BACK);
        world.reservedBy.get("owner").clear();
        world.hold("next", "y", 2, 0, ALL_OF_A);
        world.run(2 * SECOND);

        assertThat(world.lastAnswer("job").stop()).isEqualTo(Speed.Stop.reclaimed("b"));
        assertThat(world.speed("job")).isZero();
        assertThat(world.speed("next")).isEqualTo(1);
    }

    @Test
    void aJobWhoseSiteFallsSilentIsToldThat() {
        world.holdRigid("job", "x", 1, 1, ALL_OF_A);
        world.run(SECOND);
        world.cut("x", "a1", "a2");
        world.run(SpareTimes.TAKE_BACK);

        assertThat(world.lastAnswer("job").stop()).isEqualTo(Speed.Stop.unreachable("a"));
    }

    @Test
    void workThatCanSlowIsSlowedFirstWhateverItsRank() {
        world.holdRigid("job", "x", 100, 1, Map.of("a", 50_000L));
        world.run(SECOND);
        world.hold("slows", "y", 1, 0, ALL_OF_A);
        world.reservedBy.get("owner").put("a", 40_000L);

        world.run(SpareTimes.TAKE_BACK, () -> assertThat(world.speed("job")).isEqualTo(1));

        assertThat(world.speed("slows")).isEqualTo(0.1);
    }

    @Test
    void aDearerJobWaitsForARunningOneAndLeavesTheRestToOthers() {
        world.holdRigid("running", "x", 100, 1, Map.of("a", 60_000L));
        world.run(SECOND);
        world.holdRigid("dear", "y", 1, 100, Map.of("a", 60_000L));
        world.hold("slows", "y", 200, 0, ALL_OF_A);
        world.run(2 * SECOND);

        assertThat(world.speed("dear")).isZero();
        assertThat(world.lastAnswer("dear").stop()).isNull();
        assertThat(world.speed("slows")).isEqualTo(0.4);

        world.stopCalling("running");
        world.desks.get("x").ended("running", world.now);
        world.run(2 * SECOND);

        assertThat(world.speed("dear")).isEqualTo(1);
    }

    @Test
    void twoJobsThatEachGetOneSiteFirstDoNotBlockEachOther() {
        Map<String, Long> both = Map.of("a", CORES, "b", CORES);
        Claim early = new Claim("second", "t", 2, 0, Map.of("b", CORES), 1, false, new Rigid(1, false));
        List.of("b1", "b2")
                .forEach(agent -> world.agents
                        .get(agent)
                        .hear(new Claims(world.now, List.of(early), List.of(), List.of()), world.now));
        world.holdRigid("first", "x", 1, 1, both);
        world.holdRigid("second", "y", 2, 1, both);

        world.run(2 * SECOND, () -> assertThat(world.speed("second")).isZero());

        assertThat(world.speed("first")).isEqualTo(1);
    }

    @Test
    void aRunningJobOutlivesItsAgentAndItsNodeThoughABetterRankWaits() {
        world.holdRigid("job", "x", 100, 1, ALL_OF_A);
        world.run(SECOND);
        world.holdRigid("rival", "y", 1, 100, ALL_OF_A);
        Runnable stillRuns = () -> assertThat(world.speed("job")).isEqualTo(1);

        world.agents.remove("a1");
        world.run(4 * SECOND, stillRuns);
        world.desks.remove("x");
        world.holdRigid("job", "y", 100, 1, ALL_OF_A);
        world.run(4 * SECOND, stillRuns);
        world.startAgent("a1");
        world.run(4 * SECOND, stillRuns);
        world.agents.remove("a2");
        world.run(4 * SECOND, stillRuns);
    }

    @Test
    void aGrantThatItsHolderMayHaveHeardIsNotGivenToABetterRank() {
        world.holdRigid("first", "x", 2, 1, ALL_OF_A);
        world.run(SpareTimes.TICK);
        world.holdRigid("better", "y", 1, 1, ALL_OF_A);
        world.agents.values().forEach(agent -> agent.hear(claimOf("better", 1), world.now));
        world.agents.values().forEach(agent -> agent.hear(claimOf("first", 2), world.now));
        world.run(SpareTimes.TICK);

        world.run(
                4 * SECOND,
                () -> assertThat(List.of(world.speed("first"), world.speed("better")))
                        .containsExactly(1.0, 0.0));
    }

    @Test
    void aBookingSlowsOtherWorkAndStartsNoJobButStopsNoneUntilItIsMade() {
        world.holdRigid("job", "x", 1, 1, Map.of("a", 55_000L));
        world.hold("slows", "y", 2, 0, ALL_OF_A);
        world.run(SECOND);
        book(60_000);
        world.run(SECOND);
        world.holdRigid("next", "y", 1, 1, Map.of("a", 10_000L));

        world.run(10 * SECOND, () -> assertThat(world.speed("job")).isEqualTo(1));
        assertThat(world.speed("slows") + world.speed("next")).isZero();

        world.unmade.clear();
        world.run(SECOND + SECOND / 4);
        assertThat(world.lastAnswer("job").stop()).isEqualTo(Speed.Stop.reclaimed("a"));
    }

    /** The booking may have been made the moment after its report, and no stop may reach the holder. */
    @ParameterizedTest
    @ValueSource(longs = {0, 300_000, 600_000, 900_000, 1_200_000})
    void aBookingWhoseOutcomeIsNeverHeardEndsTheGrantInTime(long cutOffAfter) {
        world.holdRigid("job", "x", 1, 1, Map.of("a", 55_000L));
        world.run(SECOND);
        book(60_000);
        world.run(SECOND / 4);
        world.leaderless.add("borrower");
        world.run(cutOffAfter);
        world.cut("x", "a1", "a2");

        world.run(SpareTimes.OFFER_LIFE + SpareTimes.TICK - cutOffAfter);
        assertThat(world.speed("job")).isZero();
    }

    @Test
    void aLeaderThatDoesNotHearItsLogCannotVouchThatABookingIsUnmade() {
        world.holdRigid("job", "x", 1, 1, Map.of("a", 55_000L));
        world.run(SECOND);
        book(60_000);

        world.run(SpareTimes.TAKE_BACK, () -> world.lag += SpareTimes.TICK);
        assertThat(world.speed("job")).isZero();
    }

    @Test
    void twoCellsStopAJobOnlyWithReservationsThatLastTogether() {
        world.holdRigid("job", "x", 1, 1, Map.of("a", 55_000L));
        world.run(SECOND);
        for (int turn = 0; turn < 20; turn++) {
            world.reservedBy.values().forEach(cell -> cell.put("a", 40_000L));
            world.run(SECOND / 2, () -> assertThat(world.speed("job")).isEqualTo(1));
            world.reservedBy.get(turn % 2 == 0 ? "owner" : "borrower").clear();
            world.run(SECOND / 4, () -> assertThat(world.speed("job")).isEqualTo(1));
        }

        world.reservedBy.values().forEach(cell -> cell.put("a", 40_000L));
        world.run(SpareTimes.OFFER_LIFE);
        assertThat(world.lastAnswer("job").stop()).isEqualTo(Speed.Stop.reclaimed("a"));
    }

    @Test
    void aSilentCellsIdleLoanStopsNothing() {
        world.holdRigid("job", "x", 1, 1, Map.of("a", 55_000L));
        world.run(SECOND);
        world.leaderless.add("borrower");
        world.supposed.put("a", 60_000L);

        world.run(20 * SECOND, () -> assertThat(world.speed("job")).isEqualTo(1));
    }

    private void book(long millicores) {
        world.reservedBy.get("borrower").put("a", millicores);
        world.unmade.put("a", millicores);
    }

    private Claims claimOf(String id, double rank) {
        return new Claims(
                world.now,
                List.of(new Claim(id, "t", rank, 0, ALL_OF_A, 1, false, new Rigid(1, false))),
                List.of(),
                List.of());
    }
}
