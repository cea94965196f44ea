package dev.tollgate.replica.raft.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.replica.raft.health.VirtualCell.Machine;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Machines of six cores, whose leader needs 2.5. */
class StarvationTest {
    static Stream<Named<VirtualCell>> cells() {
        return CheckupTest.cells().peek(named -> {
            named.getPayload().leadersNeed = 2.5;
            named.getPayload().pass(20);
        });
    }

    @ParameterizedTest
    @MethodSource("cells")
    void aLeaderOnAStarvedMachineHandsOverOnceAndGetsTheLeadBackOnlyWhenThatEnds(VirtualCell cell) {
        Machine starved = cell.leader;
        starved.stolenShare = 0.5;
        cell.pass(5);
        assertThat(cell.leader).isSameAs(cell.machines.get(1));
        starved.syncMs = 400;
        cell.pass(1.5);
        starved.syncMs = 0;
        cell.pass(600);
        assertThat(starved.ailments()).containsExactly(ReplicaView.SHORT_OF_CPU);
        assertThat(cell.handovers + cell.handbacks).isOne();
        starved.stolenShare = 0;
        cell.pass(60);
        assertThat(cell.leader).isSameAs(starved);
    }

    @ParameterizedTest
    @MethodSource("cells")
    void aBetterPlacedFollowerIsPassedOverIfItCanGetFarLess(VirtualCell cell) {
        cell.machines.get(1).stolenShare = 0.3;
        cell.leader.stolenShare = 0.6;
        cell.pass(5);
        assertThat(cell.leader).isSameAs(cell.machines.get(2));
    }

    @ParameterizedTest
    @MethodSource("cells")
    void aSuccessorThatIsStarvedLaterHandsOverInTurn(VirtualCell cell) {
        cell.leader.stolenShare = 0.5;
        cell.pass(25);
        cell.leader.stolenShare = 0.5;
        cell.pass(5);
        assertThat(cell.leader).isSameAs(cell.machines.get(2));
    }

    @ParameterizedTest
    @MethodSource("cells")
    void theLeadStaysInAnOverloadAndWhenAllAreStarvedAlike(VirtualCell cell) {
        for (double need : new double[] {2.5, 20, 4, 1, 8}) {
            for (double stolen : new double[] {0, 0.5, 0.2, 0.7, 0}) {
                cell.leadersNeed = need;
                cell.machines.forEach(machine -> machine.stolenShare = stolen);
                cell.pass(30);
            }
        }
        assertThat(cell.handovers).isZero();
    }

    @ParameterizedTest
    @MethodSource("cells")
    void aLeaderWithLittleToDoStaysOnAStarvedMachine(VirtualCell cell) {
        cell.leadersNeed = 0.7;
        cell.leader.stolenShare = 0.5;
        cell.pass(300);
        assertThat(cell.handovers).isZero();
    }

    @ParameterizedTest
    @MethodSource("cells")
    void aLeaderThatWaitsForItsCoreAndYetAnswersQuicklyStays(VirtualCell cell) {
        cell.leadersNeed = 1.8;
        cell.leader.stolenShare = 0.5;
        cell.pass(300);
        assertThat(cell.handovers).isZero();
        cell.leadersNeed = 2.5;
        cell.pass(5);
        assertThat(cell.handovers).isOne();
    }

    @ParameterizedTest
    @MethodSource("cells")
    void withinARegionTheLeadIsHandedBackOnlyOnceHeavyTrafficHasEnded(VirtualCell cell) {
        cell.decisionsPerSecond = 4000;
        cell.leader = cell.machines.get(1);
        cell.pass(600);
        assertThat(cell.handbacks).isZero();
        cell.decisionsPerSecond = 200;
        cell.pass(30);
        assertThat(cell.handbacks).isOne();
    }

    @ParameterizedTest
    @MethodSource("cells")
    void aLeaderInAnotherRegionHandsBackInAnyTraffic(VirtualCell cell) {
        cell.decisionsPerSecond = 4000;
        cell.inOneRegion = false;
        cell.leader = cell.machines.get(1);
        cell.pass(20);
        assertThat(cell.handbacks).isOne();
    }

    @ParameterizedTest
    @MethodSource("cells")
    void shortSpellsDoNotMoveIt(VirtualCell cell) {
        for (int spell = 0; spell < 30; spell++) {
            cell.leader.stolenShare = 0.7;
            cell.pass(2);
            cell.leader.stolenShare = 0;
            cell.pass(2);
        }
        assertThat(cell.handovers).isZero();
    }

    @ParameterizedTest
    @MethodSource("cells")
    void replicasOnTheSameCoresNeverOutdoEachOther(VirtualCell cell) {
        cell.machines.forEach(machine -> machine.place = 1);
        cell.leader.stolenShare = 0.6;
        cell.pass(60);
        assertThat(cell.handovers).isZero();
    }

    @ParameterizedTest
    @MethodSource("cells")
    void aShortageThatFollowsTheLeadMovesItOnceInFiveMinutes(VirtualCell cell) {
        cell.machines.forEach(machine -> machine.hostsCap = 1.5);
        cell.pass(290);
        assertThat(cell.handovers + cell.handbacks).isOne();
        cell.pass(3300);
        assertThat(cell.handovers + cell.handbacks).isLessThanOrEqualTo(12);
    }

    @ParameterizedTest
    @MethodSource("cells")
    void theLeadIsNotHandedToAPreferredReplicaThatItWouldStarve(VirtualCell cell) {
        cell.machines.get(0).stolenShare = 0.5;
        cell.leader = cell.machines.get(1);
        cell.pass(120);
        assertThat(cell.handbacks).isZero();
        cell.leadersNeed = 0.5;
        cell.pass(20);
        assertThat(cell.handbacks).isOne();
    }
}
