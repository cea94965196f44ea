package dev.tollgate.replica.raft.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.replica.raft.health.VirtualCell.Machine;
import dev.tollgate.replica.raft.peers.Vitals;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CheckupTest {
    private static final long GIB = 1L << 30;

    static Stream<Named<VirtualCell>> cells() {
        return IntStream.range(0, 10).mapToObj(seed -> {
            VirtualCell cell = new VirtualCell(seed % 2 == 0 ? 3 : 5, seed);
            cell.pass(5 + seed * 0.13);
            return Named.of("seed " + seed, cell);
        });
    }

    @ParameterizedTest
    @MethodSource("cells")
    void aLeaderWithASlowDiskHandsOverInFourSecondsAndLeadsAgainOnlyOnceWell(VirtualCell cell) {
        Machine sick = cell.leader;
        for (int syncMs : new int[] {150, 1000, 2900}) {
            cell.handovers = 0;
            sick.syncMs = syncMs;
            cell.pass(4);
            assertThat(cell.leader).isNotSameAs(sick);
            cell.pass(200);
            assertThat(sick.ailments()).containsExactly(ReplicaView.SLOW_DISK);
            assertThat(cell.handovers).isOne();
            sick.syncMs = 0;
            cell.pass(150);
            assertThat(cell.leader).isSameAs(sick);
        }
    }

    @Test
    void aHandoverThatFailsIsTriedWithTheNextFollowerAfterTwiceTheWait() {
        Vitals well = new Vitals(1, 1, 1, List.of(), false, null);
        Map<String, Vitals> followers = new TreeMap<>(Map.of("one", well, "two", well));
        Checkup checkup = new Checkup(0);
        Map<Long, String> triesBySecond = new TreeMap<>();

        for (long second = 0; second < 70; second++) {
            if (second == 60) {
                checkup.follows();
            }
            checkup.review(
                    new Checkup.Reading(1, 1, 1, true, true, null, Traffic.NONE), followers.values(), second * 1000);
            String successor = checkup.successor(followers, some -> true).orElse(null);
            if (successor != null) {
                triesBySecond.put(second, successor);
                checkup.handedOver();
            }
        }

        assertThat(triesBySecond).hasToString("{0=one, 6=two, 18=one, 42=two, 60=one, 66=two}");
    }

    @ParameterizedTest
    @MethodSource("cells")
    void aStarvedLeaderHandsOverInFourSecondsAndStaysAFollower(VirtualCell cell) {
        Machine sick = cell.leader;
        sick.lateMs = 80;
        sick.syncMs = 600; // Its writer waits for several turns.
        sick.cores = 0.03;
        cell.pass(4);
        assertThat(cell.leader).isNotSameAs(sick);
        cell.pass(200);
        assertThat(sick.ailments()).containsExactly(ReplicaView.SHORT_OF_CPU);
        assertThat(cell.handovers).isOne();
    }

    @ParameterizedTest
    @MethodSource("cells")
    void aSlowDiskIsNotTakenForWellBecauseItIsIdle(VirtualCell cell) {
        Machine sick = cell.leader;
        sick.syncMs = 500;
        cell.pass(5);
        cell.idle = true;
        cell.pass(200);
        assertThat(cell.leader).isNotSameAs(sick);
    }

    @ParameterizedTest
    @MethodSource("cells")
    void theLeadStaysWhileAllGrowSlowAndRecoverTogether(VirtualCell cell) {
        for (int meanMs : new int[] {30, 0, 1000, 0, 60, 300, 0, 100}) {
            for (Machine machine : cell.machines) {
                machine.syncMs = meanMs / 2.0;
                machine.syncNoiseMs = meanMs / 2.0;
                machine.lateNoiseMs = meanMs / 2.0;
                machine.cores = 0.1;
            }
            cell.pass(120);
        }
        assertThat(cell.handovers).isZero();
    }

    @ParameterizedTest
    @MethodSource("cells")
    void aLeaderThatIsLateBecauseItWorksHardKeepsTheLead(VirtualCell cell) {
        cell.machines.forEach(machine -> machine.cores = 4);
        cell.leader.cores = 1;
        cell.leader.lateMs = 200;
        cell.pass(60);
        assertThat(cell.handovers).isZero();
    }

    @Test
    void aLeaderKeepsTheLeadIfAllHaveTheSameSmallQuota() {
        VirtualCell cell = new VirtualCell(3, 1);
        for (Machine machine : cell.machines) {
            machine.cores = 0.3;
            machine.lateWhileLeadingMs = 70;
        }
        cell.pass(60);
        assertThat(cell.handovers).isZero();
    }

    @ParameterizedTest
    @MethodSource("cells")
    void hiccupsOfTheLeadersDiskDoNotAddUp(VirtualCell cell) {
        for (int hiccup = 0; hiccup < 20; hiccup++) {
            cell.leader.hung = true;
            cell.pass(1.5);
            cell.leader.hung = false;
            cell.pass(2.1);
        }
        assertThat(cell.handovers).isZero();
    }

    @Test
    void slownessThatFollowsTheLeadMovesItEverMoreSeldom() {
        VirtualCell cell = new VirtualCell(3, 1);
        cell.machines.forEach(machine -> machine.syncWhileLeadingMs = 300);
        cell.pass(3600);
        assertThat(cell.handovers).isLessThan(30);
        cell.handovers = 0;
        cell.pass(3600);
        assertThat(cell.handovers).isLessThan(6);
    }

    @ParameterizedTest
    @MethodSource("cells")
    void aSlowFollowerIsNeverTheSuccessorAndAQuickMajorityIsNeeded(VirtualCell cell) {
        cell.machines.subList(0, 2).forEach(machine -> machine.syncMs = 500);
        cell.pass(60);
        boolean quickMajority = cell.machines.size() == 5;
        assertThat(cell.leader).isSameAs(cell.machines.get(quickMajority ? 2 : 0));
        assertThat(cell.handovers).isEqualTo(quickMajority ? 1 : 0);
    }

    @ParameterizedTest
    @MethodSource("cells")
    void aFullLeaderHandsOverOnlyToAReplicaWithRoom(VirtualCell cell) {
        cell.machines.forEach(machine -> machine.full = !machine.equals(cell.leader));
        cell.pass(2);
        cell.leader.full = true;
        cell.pass(60);
        assertThat(cell.handovers).isZero();
        cell.machines.get(2).full = false;
        cell.pass(60);
        assertThat(cell.leader).isSameAs(cell.machines.get(2));
        assertThat(cell.handovers).isOne();
    }

    @Test
    void aDiskIsNearlyFullBelowItsReserveAndMendedOnlyWellAboveIt() {
        assertThat(Sensors.isNearlyFull(2 * GIB, 500 * GIB, false)).isFalse();
        assertThat(Sensors.isNearlyFull(2 * GIB - 1, 500 * GIB, false)).isTrue();
        assertThat(Sensors.isNearlyFull(2 * GIB, 500 * GIB, true)).isTrue();
        assertThat(Sensors.isNearlyFull(3 * GIB, 500 * GIB, true)).isFalse();
        assertThat(Sensors.isNearlyFull(GIB / 5, GIB, false)).isFalse();
        assertThat(Sensors.isNearlyFull(GIB / 20, GIB, false)).isTrue();
    }
}
