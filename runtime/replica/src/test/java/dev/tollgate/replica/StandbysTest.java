package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.replica.raft.peers.Duty;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbysTest {
    @TempDir
    Path root;

    @Test
    void aCellOutlivesAllItsFoundersAndThenARestartOfEveryVoter() throws IOException {
        try (TestCell cell = start(3, 3)) {
            cell.admitUntilPurged(cell.leader(), 1);
            for (int founder = 0; founder < 3; founder++) {
                cell.stop(founder);
                int dead = founder + 1;
                swapUntil(
                        cell,
                        () -> IntStream.of(3, 4, 5)
                                        .filter(one -> cell.get(one).duty() == Duty.VOTER)
                                        .count()
                                >= dead);
                cell.awaitAgreement();
                cell.admit("after" + founder + "-", 10);
            }
            cell.stop(3, 4, 5);
            cell.empty(4);
            cell.start(3, 4, 5);

            cell.assertKeeps(cell.admitted());
            cell.awaitAgreement();
            assertThat(voters(cell)).containsExactly("r3", "r4", "r5");
        }
    }

    @Test
    void twoOfFiveAreReplacedInTurnWithTheLeaderRestartedInBetween() throws IOException {
        try (TestCell cell = start(5, 2)) {
            cell.stop(0, 1, 6);
            awaitPromotion(cell, 5);
            int leader = cell.leader();
            TestCell.awaitTrue(() -> anyHas(cell, ReplicaView.NO_STANDBY));
            cell.stop(leader);
            cell.start(leader, 6);
            cell.awaitAgreement();
            awaitPromotion(cell, 6);

            assertThat(voters(cell)).containsExactly("r2", "r3", "r4", "r5", "r6");
            cell.stop(2, 3);
            cell.assertKeeps(cell.admitted());
        }
    }

    @Test
    void aStandbyThatDiesWhileItCatchesUpGivesWayToTheNext() throws IOException {
        try (TestCell cell =
                new TestCell(root, 5, TestCell.SMALL, 100).withVoters(3).startAll()) {
            cell.admit("first", 20);
            cell.awaitAgreement();
            cell.stop(2);
            // The long round trip leaves time to catch it in the middle.
            swapUntil(
                    cell,
                    () -> IntStream.of(3, 4)
                            .anyMatch(one ->
                                    isBeingFed(cell, one) || cell.get(one).duty() == Duty.VOTER));
            int first = isBeingFed(cell, 4) || cell.get(4).duty() == Duty.VOTER ? 4 : 3;
            cell.setCut(first, true);
            cell.stop(first);

            awaitPromotion(cell, 7 - first);
            cell.assertKeeps(cell.admitted());
        }
    }

    private static boolean isBeingFed(TestCell cell, int standby) {
        return IntStream.of(0, 1)
                .anyMatch(voter -> cell.get(voter)
                        .replicas()
                        .contains(new ReplicaView("r" + standby, ReplicaView.State.BEHIND, List.of(), true)));
    }

    @Test
    void aReplacedVoterStandsByOnlyOnceItsFolderIsEmptied() throws IOException {
        try (TestCell cell = start(3, 1)) {
            cell.setCut(0, true);
            swapUntil(cell, () -> cell.get(3).duty() == Duty.VOTER);
            cell.setCut(0, false);
            TestCell.awaitTrue(() -> cell.get(0).duty() == Duty.REPLACED && anyHas(cell, ReplicaView.REPLACED));

            // Two of the three founders, but one of today's voters.
            cell.decideWithout(List.of(0, 1), "cut");
            cell.cutOff(List.of(1));
            TestCell.awaitTrue(() -> anyHas(cell, ReplicaView.REPLACED) && anyHas(cell, ReplicaView.NO_STANDBY));
            cell.cutOff(List.of());

            cell.stop(0);
            cell.empty(0);
            cell.start(0);
            TestCell.awaitTrue(() -> cell.get(0).duty() == Duty.STANDBY);
            cell.awaitAgreement();
            cell.stop(1);
            awaitPromotion(cell, 0);
            cell.stop(2);
            cell.assertKeeps(cell.admitted());
        }
    }

    /** The three founders all answer, and none of them has the records. */
    @Test
    void anEmptiedFounderWaitsForThePromotedStandbyAndNotForTheReplacedVoter() throws IOException {
        try (TestCell cell = start(3, 1)) {
            cell.stop(2);
            awaitPromotion(cell, 3);
            cell.stop(1);
            cell.admit("few", 10);
            cell.stop(0, 3);
            cell.empty(0);
            cell.start(0, 1, 2);

            cell.awaitObstacle(0, "r3 fails");
            cell.assertNobodyLeads();
            cell.stop(2);
            cell.start(3);
            cell.assertKeeps(cell.admitted());
        }
    }

    @Test
    void noVoterIsReplacedUntilTheFeatureLevelHasRisen() throws IOException {
        try (TestCell cell =
                new TestCell(root, 4, TestCell.SMALL, 0).withVoters(3).foundedAt(FeatureLevel.FOUR)) {
            cell.startAll().awaitAgreement();
            cell.stop(2);
            cell.replaceAfter(1);
            long until = System.nanoTime() + 6_000_000_000L;
            for (int round = 0; System.nanoTime() < until; round++) {
                cell.admit("q" + round + "-", 1);
                assertThat(voters(cell)).containsExactly("r0", "r1", "r2");
            }

            TestCell.awaitTrue(() -> {
                cell.raiseFeatureLevel();
                return cell.get(3).duty() == Duty.VOTER;
            });
        }
    }

    private TestCell start(int voters, int standbys) throws IOException {
        TestCell cell = new TestCell(root, voters + standbys, TestCell.SMALL, 0)
                .withVoters(voters)
                .startAll();
        cell.admit("first", 20);
        cell.awaitAgreement();
        return cell;
    }

    private static void awaitPromotion(TestCell cell, int standby) {
        swapUntil(cell, () -> cell.get(standby).duty() == Duty.VOTER);
        cell.awaitAgreement();
    }

    /** The short wait holds only meanwhile, so that a stall of the machine replaces nobody else. */
    private static void swapUntil(TestCell cell, BooleanSupplier done) {
        cell.replaceAfter(2);
        TestCell.awaitTrue(done);
        cell.replaceAfter(Integer.MAX_VALUE);
    }

    private static List<ReplicaView> views(TestCell cell) {
        return TestCell.await(() ->
                cell.findLeader().map(leader -> cell.get(leader).replicas()).filter(all -> !all.isEmpty()));
    }

    private static List<String> voters(TestCell cell) {
        return views(cell).stream()
                .filter(one -> !one.standby())
                .map(ReplicaView::name)
                .toList();
    }

    private static boolean anyHas(TestCell cell, String ailment) {
        return views(cell).stream().anyMatch(one -> one.ailments().contains(ailment));
    }
}
