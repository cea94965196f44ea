package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Lineage;
import dev.tollgate.ledger.LogProgress;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Recipient;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.NeverOverbooked;
import dev.tollgate.testing.KnownBug;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cell that gossip of release 0.3.0 has stopped serves again if, and only if, its log is whole. */
class StoppedCellTest {
    /** More than a lineage keeps. */
    private static final int MANY_ELECTIONS = 12;

    private final Regions regions = new Regions();
    private final World world = regions.stage.world;
    private IntPredicate runsLastRelease = cell -> true;
    private boolean uncheckedAddresses;

    @BeforeEach
    void runTheLastRelease() {
        world.setTampering(new Tampering() {
            @Override
            public boolean accepts(Recipient to, Recipient receiver) {
                return uncheckedAddresses;
            }

            @Override
            public Message.Gossip said(Message.Gossip gossip) {
                return runsLastRelease.test(gossip.cell())
                        ? PlantedBugs.inStatus(StoppedCellTest::ofLastRelease).said(gossip)
                        : gossip;
            }
        });
        // Cells that were founded in the same millisecond have logs that look alike.
        for (int cell : List.of(NA, EU, AP)) {
            elect(cell, 1);
        }
    }

    @Test
    void aCellThatStrayGossipStoppedServesAgainOnceEveryOtherIsUpgraded() {
        String id = regions.admit(regions.pinned(EU, "eu0", 10));
        stopByStrayGossip(Set.of(EU));
        elect(EU, MANY_ELECTIONS);

        runsLastRelease = cell -> cell == AP;
        regions.stage.runFor(5);
        assertThat(serves(EU)).isFalse();

        upgradeAll();
        assertThat(regions.read(id).id()).isEqualTo(id);
        assertThat(progressOf(EU).wentBack()).isFalse();
        regions.stage.checkRecovery();
    }

    @Test
    void twoCellsThatStrayGossipStoppedVouchForEachOther() {
        stopByStrayGossip(Set.of(EU, AP));

        upgradeAll();

        assertThat(List.of(serves(EU), serves(AP))).containsOnly(true);
        regions.stage.checkRecovery();
    }

    @Test
    void aCellThatWasFencedBeforeTheStopNeedNotVouch() {
        regions.loseAndFence(AP);
        world.setTampering(PlantedBugs.inStatus(
                status -> status == null ? null : with(status, status.lineage().latest(), null)));
        regions.stage.runFor(1);
        assertThat(serves(EU)).isFalse();

        world.setTampering(Tampering.NONE);
        regions.stage.runFor(5);

        assertThat(serves(EU)).isTrue();
    }

    @Test
    @KnownBug("KN15")
    void aSoundCellServesAgainThoughAnotherWasFencedAfterItsStop() {
        stopByStrayGossip(Set.of(EU));
        regions.loseAndFence(AP);

        upgradeAll();

        assertThat(serves(EU)).as("the sound cell serves").isTrue();
    }

    @Test
    void aCellThatHasGoneBackStaysStoppedHoweverManyElectionsPass() {
        goBack(EU, () -> {});
        elect(EU, MANY_ELECTIONS);

        upgradeAll();

        assertThat(serves(EU)).isFalse();
    }

    @Test
    void aCellThatHasGoneBackStaysStoppedAfterTheOnlyCellThatKnewIsFenced() {
        goBack(EU, () -> regions.cutOff(NA));
        regions.loseAndFence(AP);

        upgradeAll();

        assertThat(serves(EU)).isFalse();
    }

    @Test
    void aStopByAddressedGossipIsForGood() {
        upgradeAll();

        goBack(EU, () -> {});

        assertThat(progressOf(EU).wentBack()).isTrue();
        assertThat(progressOf(EU).mayResume()).isFalse();
    }

    /** The checks of the loans' books are off, since the damage breaks them. */
    @ParameterizedTest
    @CsvSource({"1, false", "5000, false", "100000, false", "1, true", "5000, true", "100000, true"})
    void aReturnThatStrayGossipMadeUpIsMadeGoodWhileTheLoanIsInUse(long millicores, boolean sparse) {
        Regions damaged =
                Regions.atLevel(sparse ? FeatureLevel.LATEST : FeatureLevel.LAST_RELEASE, NeverOverbooked.class);
        World its = damaged.stage.world;
        int site = damaged.estate().resourceIndex("eu0");
        int line = Arrays.binarySearch(damaged.estate().ownedBy(EU), site);
        String id = damaged.admit(damaged.pinned(NA, "eu0", 100));
        damaged.stage.runFor(2);
        long madeUp = its.group(NA).books().loans().returned(site, NA) + millicores;
        its.setTampering(new Tampering() {
            @Override
            public Message.Gossip said(Message.Gossip gossip) {
                if (gossip.cell() == NA && gossip.since() == null) {
                    gossip.asBorrower().returned()[line] = madeUp;
                }
                return gossip;
            }
        });
        // Only a new leader is sent every line of sparse gossip, whether made up or true.
        Runnable hearEveryLine = sparse ? () -> its.group(EU).elect(0, 0) : () -> {};
        hearEveryLine.run();
        damaged.stage.runFor(1);
        assertThat(its.group(EU).books().loans().returned(site, NA)).isEqualTo(madeUp);

        its.setTampering(Tampering.NONE);
        hearEveryLine.run();

        assertThat(damaged.keeps(id, 5)).isTrue();
        assertThat(its.group(NA).books().loans().outstanding(site, NA))
                .as("what the borrower believes that it holds")
                .isEqualTo(its.group(EU).books().loans().outstanding(site, NA))
                .as("with its float")
                .isGreaterThan(100_000);
    }

    private void stopByStrayGossip(Set<Integer> cells) {
        uncheckedAddresses = true;
        for (int cell : cells) {
            world.strays().set(() -> !progressOf(cell).wentBack(), choices -> cell);
            regions.stage.runFor(1);
            assertThat(serves(cell)).isFalse();
        }
        uncheckedAddresses = false;
    }

    /** What the cell commits after {@code beforeTheLoss} is lost. */
    private void goBack(int cell, Runnable beforeTheLoss) {
        ReplicaGroup group = world.group(cell);
        beforeTheLoss.run();
        regions.stage.runFor(1);
        Snapshot backup = group.backup();
        regions.fits(regions.pinned(cell, "eu0", 10));
        regions.stage.runFor(3);
        group.goBackTo(backup);
        world.network().heal();
        regions.stage.runFor(5);
        assertThat(serves(cell)).isFalse();
    }

    private void upgradeAll() {
        runsLastRelease = cell -> false;
        regions.stage.runFor(5);
    }

    private void elect(int cell, int times) {
        for (int election = 0; election < times; election++) {
            world.group(cell).restore();
            world.group(cell).elect(0, 0);
            regions.stage.runFor(1);
        }
    }

    private boolean serves(int cell) {
        return regions.ask(cell, new Request.Report()) instanceof Answer.Reported;
    }

    private LogProgress progressOf(int cell) {
        return world.group(cell).books().progress();
    }

    private static Message.Status ofLastRelease(Message.Status status) {
        return status == null ? null : with(status, status.seen(), null);
    }

    private static Message.Status with(Message.Status status, Lineage.Mark seen, Integer cellCount) {
        return new Message.Status(
                status.lineage(),
                status.events(),
                seen,
                status.formerUse(),
                status.bounds(),
                status.formerReserved(),
                status.hears(),
                status.day(),
                cellCount,
                status.signedOver());
    }
}
