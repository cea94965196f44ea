package dev.tollgate.spare.sites;

import static dev.tollgate.spare.sites.SpareTimes.TAKE_BACK;
import static dev.tollgate.spare.sites.TwoSites.CORES;
import static dev.tollgate.spare.sites.TwoSites.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Placement;
import dev.tollgate.model.Speed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SharingTest {
    private static final Map<String, Long> ALL_OF_A = Map.of("a", CORES);

    private final TwoSites world = new TwoSites();

    @Test
    void aFirstCallGetsWhatNobodyHasReservedAfterOneRoundTrip() {
        world.reservedBy.get("owner").put("a", 30_000L);
        world.reservedBy.get("borrower").put("a", 20_000L);
        world.run(SECOND);
        world.hold("q", "x", 1, 0.1, Map.of("a", CORES, "b", 10_000L));
        world.run(2 * SpareTimes.TICK);
        assertThat(world.lastAnswer("q")).isEqualTo(new Speed("q", 0.6, 0.1, Map.of("a", 60.0, "b", 6.0), "a", 2));
    }

    @Test
    void whatOneCannotUseBecauseOfALinkGoesToTheNextAtAnotherNode() {
        world.hold("first", "x", 1, 0, new Placement.Reserved(Map.of("b", CORES), Map.of("a>b", 400L)));
        world.hold("second", "y", 2, 0, Map.of("b", CORES));
        world.run(2 * SECOND);
        assertThat(world.speed("first")).isEqualTo(0.25);
        assertThat(world.lastAnswer("first").limitedBy()).isEqualTo("a>b");
        assertThat(world.speed("second")).isEqualTo(0.75);
        assertThat(world.agents.get("b1").inUse()).containsEntry("b", (double) CORES);
    }

    @Test
    void aHolderThatTurnsToAnotherNodeTakesNothingThatItCannotUse() {
        Placement.Reserved needs = new Placement.Reserved(Map.of("b", CORES), Map.of("a>b", 400L));
        world.hold("first", "x", 1, 0, needs);
        world.hold("second", "y", 2, 0, Map.of("b", CORES));
        world.run(2 * SECOND);
        SpeedDesk second = world.desks.get("y");
        Runnable secondKeepsItsShare = () -> second.watch(
                "second", world.now, seen -> assertThat(seen.speed()).isEqualTo(0.75));

        // Once at each tick of a round, since the order of the two nodes' claims matters.
        for (int turn = 0; turn < 5; turn++) {
            world.hold("first", "y", 1, 0, needs);
            world.run(SECOND, secondKeepsItsShare);
            assertThat(world.speed("first")).isEqualTo(0.25);
            world.hold("first", "x", 1, 0, needs);
            world.run(3 * SECOND + SpareTimes.TICK, secondKeepsItsShare);
        }
    }

    @Test
    void coresThatFallFreeGoToTheFirstInRankThoughAnotherAsksSooner() {
        world.reservedBy.get("owner").put("a", 50_000L);
        world.hold("second", "x", 2, 0, ALL_OF_A);
        world.hold("first", "y", 1, 0, ALL_OF_A);
        world.run(2 * SECOND);
        world.reservedBy.get("owner").clear();
        SpeedDesk second = world.desks.get("x");
        world.run(
                2 * SECOND,
                () -> second.watch(
                        "second", world.now, seen -> assertThat(seen.speed()).isZero()));
        assertThat(world.speed("first")).isEqualTo(1);
    }

    @Test
    void sitesBreakATieAlikeThoughTheClaimsCameInOppositeOrders() {
        Placement.Reserved both = new Placement.Reserved(Map.of("a", CORES, "b", CORES), Map.of());
        Claimant one = new Claimant("one", "t", 1, 0, both);
        Claimant other = new Claimant("other", "t", 1, 0, both);
        assertThat(one.claimAt("a", 0).rank())
                .isNotEqualTo(other.claimAt("a", 0).rank());
        assertThat(one.claimAt("a", 0).rank()).isEqualTo(one.claimAt("b", 0).rank());
    }

    @Test
    void onlyHealthyCoresAreShared() {
        world.healthyMillicores = 40_000;
        world.hold("q", "x", 1, 0, ALL_OF_A);
        world.run(SECOND);
        assertThat(world.speed("q")).isEqualTo(0.4);
    }

    @Test
    void aSilentSiteOffersOnlyTheFloorAndTheOtherSiteGivesTheRestAway() {
        world.hold("wide", "x", 1, 0.25, Map.of("a", CORES, "b", CORES));
        world.hold("local", "x", 2, 0, Map.of("b", CORES));
        world.run(SECOND);
        world.cut("x", "a1", "a2");
        world.run(TAKE_BACK + SECOND);
        assertThat(world.speed("wide")).isEqualTo(0.25);
        assertThat(world.lastAnswer("wide").limitedBy()).isEqualTo("a");
        assertThat(world.speed("local")).isEqualTo(0.75);
    }

    /** Each leaves the two holders with no common view, or leaves an agent without news of the new floor. */
    static Stream<Named<Consumer<TwoSites>>> faults() {
        return Stream.of(
                Named.of("none", world -> {}),
                Named.of("the serving agent dies", world -> world.agents.remove("a1")),
                Named.of("it is paused", world -> world.paused.add("a1")),
                Named.of("it restarts", world -> world.startAgent("a1")),
                Named.of("the holder's node is cut off", world -> world.cut("x", "a1", "a2")),
                Named.of("it is cut off with one node", world -> {
                    world.cut("a1", "a2", "y", "owner", "borrower");
                    world.cut("a2", "x");
                }),
                Named.of("likewise, but it still hears its sibling", world -> {
                    world.cutOneWay("a1", "a2");
                    world.cut("a1", "y", "owner", "borrower");
                    world.cut("a2", "x");
                }),
                Named.of("each agent hears one cell and one node", world -> {
                    world.cut("a1", "a2", "y", "borrower");
                    world.cut("a2", "x", "owner");
                }),
                Named.of("the owner has no leader", world -> world.leaderless.add("owner")));
    }

    @ParameterizedTest
    @MethodSource("faults")
    void aNewFloorHasItsCoresWithinTheBoundAndNoSpareIsGivenTwice(Consumer<TwoSites> fault) {
        world.hold("second", "x", 2, 0, ALL_OF_A);
        world.run(2 * SECOND);
        assertThat(world.speed("second")).isEqualTo(1);
        fault.accept(world);
        world.reservedBy.get("borrower").put("a", 60_000L);
        world.hold("first", "y", 1, 0, ALL_OF_A);
        world.run(TAKE_BACK);
        world.run(
                20 * SECOND,
                () -> assertThat(world.speed("first") + world.speed("second")).isLessThanOrEqualTo(0.4));
        assertThat(world.speed("first") + world.speed("second")).isEqualTo(0.4);
    }

    @Test
    void speedsNeverDipThroughAnElectionOrAnAgentsDeathAndReturn() {
        world.reservedBy.get("owner").put("a", 50_000L);
        world.hold("first", "x", 1, 0, Map.of("a", 25_000L));
        world.hold("second", "y", 2, 0, ALL_OF_A);
        world.run(2 * SECOND);
        Runnable steady = () ->
                assertThat(List.of(world.speed("first"), world.speed("second"))).containsExactly(1.0, 0.25);
        world.leaderless.addAll(List.of("owner", "borrower"));
        world.run(30 * SECOND, steady);
        world.startAgent("a1");
        world.run(10 * SECOND, steady);
        world.leaderless.clear();
        for (String agent : List.of("a1", "a2")) {
            world.run(5 * SECOND, steady);
            world.agents.remove(agent);
            world.run(10 * SECOND, steady);
            world.startAgent(agent);
        }
        world.run(5 * SECOND, steady);
        assertThat(Stream.of("a1", "a2").filter(name -> world.agents.get(name).serves(world.now)))
                .hasSize(1);
    }

    @Test
    void anAgentThatWakesFromAPauseOffersNothingOnItsOldFigures() {
        world.hold("q", "x", 1, 0, ALL_OF_A);
        world.run(SECOND + SpareTimes.ROUND);
        world.paused.add("a1");
        world.reservedBy.get("owner").put("a", 50_000L);
        world.run(5 * SECOND);
        world.paused.clear();
        world.run(5 * SECOND, () -> {
            assertThat(world.agents.get("a1").serves(world.now)).isFalse();
            assertThat(world.speed("q")).isEqualTo(0.5);
        });
    }

    @Test
    void aShareIsFreedByAnEndingOrBySilence() {
        IntStream.of(1, 2, 3).forEach(rank -> world.hold("q" + rank, "x", rank, 0, ALL_OF_A));
        world.run(SECOND);
        world.stopCalling("q1");
        world.desks.get("x").ended("q1", world.now);
        world.run(SECOND);
        assertThat(world.speed("q2")).isEqualTo(1);
        assertThat(world.speed("q3")).isZero();
        world.stopCalling("q2");
        world.run(6 * SECOND);
        assertThat(world.speed("q3")).isEqualTo(1);
        world.run(5 * SECOND);
        assertThat(world.forgotten).containsExactly("q1", "q2");
    }

    @Test
    void anotherNodeSeesTheHoldersSpeedAndClaimsNothing() {
        world.reservedBy.get("owner").put("a", 50_000L);
        world.hold("held", "x", 2, 0, ALL_OF_A);
        world.run(SECOND);
        List<Speed> seen = new ArrayList<>();
        SpeedDesk other = world.desks.get("y");
        for (String id : List.of("held", "unasked")) {
            other.keep(id, "t", 1, 0.1, new Placement.Reserved(ALL_OF_A, Map.of()), world.now + 30 * SECOND, world.now);
            other.watch(id, world.now, seen::add);
        }
        world.run(2 * SECOND, () -> assertThat(world.speed("held")).isEqualTo(0.5));
        assertThat(seen).extracting(Speed::speed).containsExactly(0.5, 0.1);
        assertThat(seen).extracting(Speed::limitedBy).containsExactly("a", null);
        assertThat(world.agents.get("a1").claims()).isEqualTo(1);
    }

    @Test
    void nothingIsClaimedPastTheLeaseWhichIsReadAgainInTime() {
        SpeedDesk desk = world.desks.get("x");
        desk.keep("q", "t", 1, 0, new Placement.Reserved(ALL_OF_A, Map.of()), world.now + 3 * SECOND, world.now);
        List<Speed> answers = new ArrayList<>();
        Runnable call = () -> desk.claim("q", world.now, answers::add);
        world.run(2 * SECOND + SpareTimes.TICK, call);
        assertThat(world.leasesRead).containsExactly("q");
        assertThat(answers.get(answers.size() - 1).speed()).isEqualTo(1);
        world.run(4 * SECOND, call);
        assertThat(desk.knows("q", world.now)).isFalse();
        assertThat(answers.get(answers.size() - 1).speed()).isZero();
        assertThat(world.agents.get("a1").claims()).isZero();
    }

    @Test
    void anAgentKeepsNoMoreClaimsThanItsBound() {
        IntStream.range(0, 150).forEach(index -> world.hold("q" + index, "x", index, 0.5, Map.of("a", 1L)));
        world.run(SECOND);
        assertThat(world.agents.get("a1").claims()).isEqualTo(100);
        assertThat(world.speed("q99")).isEqualTo(1);
        assertThat(world.speed("q100")).isEqualTo(0.5);
    }

    @Test
    void restartedAgentsDoNotGoOnSharingByALateReportOfALostOwner() {
        CellReservations late = new CellReservations(
                0, 1, world.now, Map.of(), new CellReservations.Owner(2, ALL_OF_A, Map.of(), Map.of(), Map.of()));
        world.reservedBy.get("owner").putAll(ALL_OF_A);
        world.hold("spare", "x", 1, 0, ALL_OF_A);
        world.run(SECOND);
        world.leaderless.add("owner");
        world.run(SECOND);
        world.startAgent("a1");
        world.startAgent("a2");
        world.run(2 * SECOND);

        world.agents.get("a1").hear(late, world.now);
        world.run(SpareTimes.TAKE_BACK);

        world.run(20 * SECOND, () -> assertThat(world.speed("spare")).isZero());
    }
}
