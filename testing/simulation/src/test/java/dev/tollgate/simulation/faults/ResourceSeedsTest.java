package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Placement;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.HoldersFit;
import dev.tollgate.simulation.invariants.NeverOverbooked;
import dev.tollgate.simulation.invariants.ResourcesAreHeld;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The seeds that have named resources, and bugs that are planted in them. */
class ResourceSeedsTest {
    @Test
    void memoryAndGpusHoldThroughFaults() {
        assertThat(Campaign.run(RandomResources.FIRST_SEED, 40, 2, done -> {}).failures())
                .isEmpty();
    }

    @Test
    void aLeaderThatReservesNoResourcesBelowAFullFloorIsCaught() {
        assertCaught(placement -> placement.floor() == 1
                ? placement
                : placement.withReserved(new Placement.Reserved(
                        placement.reserved().millicores(), placement.reserved().kbps())));
    }

    @Test
    void aLeaderThatHalvesAGpuIsCaught() {
        assertCaught(placement -> new Placement(
                placement.parts().stream()
                        .map(part -> new Placement.Part(
                                part.input(), part.share() / 2, part.site(), part.route(), part.resultRoute()))
                        .flatMap(half -> Stream.of(half, half))
                        .toList(),
                placement.reserved(),
                placement.usd(),
                placement.floor(),
                placement.deadline(),
                placement.preemptible()));
    }

    @ParameterizedTest
    @ValueSource(classes = {NeverOverbooked.class, HoldersFit.class})
    void aRestartedLedgerThatHasTooMuchMemoryIsCaught(Class<?> checker) {
        assertCaught(
                checker,
                PlantedBugs.inRestoredTopology(was -> was.withSites(was.sites().stream()
                        .map(site -> site.withResources(RandomResources.partOf(site.resources(), 4)))
                        .toList())));
    }

    private static void assertCaught(UnaryOperator<Placement> bug) {
        assertCaught(
                ResourcesAreHeld.class,
                PlantedBugs.inEntries(entry -> entry instanceof Entry.Admit admit
                        ? new Entry.Admit(
                                admit.query(),
                                new Decision.Admission(
                                        admit.query().id(),
                                        bug.apply(admit.decision().placement()),
                                        0,
                                        1),
                                admit.guaranteed(),
                                admit.carried(),
                                admit.paidMicroUsd(),
                                admit.shrinks(),
                                admit.expectedS(),
                                admit.mayBePolled())
                        : entry));
    }

    private static void assertCaught(Class<?> checker, Tampering bug) {
        assertThat(LongStream.range(0, 500)
                        .anyMatch(seed -> PlantedBugsTest.catches(
                                new Simulation(RandomResources.FIRST_SEED + seed, 0), checker, bug)))
                .isTrue();
    }
}
