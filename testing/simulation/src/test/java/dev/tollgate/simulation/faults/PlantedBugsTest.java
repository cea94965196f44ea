package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.PlantedBugs.inAnswers;
import static dev.tollgate.simulation.faults.PlantedBugs.inCounters;
import static dev.tollgate.simulation.faults.PlantedBugs.inEchoes;
import static dev.tollgate.simulation.faults.PlantedBugs.inEntries;
import static dev.tollgate.simulation.faults.PlantedBugs.inRestoredLeases;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.liveness.Agent;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Recipient;
import dev.tollgate.model.Topology;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.AnsweredOnce;
import dev.tollgate.simulation.invariants.DecisionsNeverChange;
import dev.tollgate.simulation.invariants.GossipAddsUp;
import dev.tollgate.simulation.invariants.GossipHidesNoRoom;
import dev.tollgate.simulation.invariants.HoldersFit;
import dev.tollgate.simulation.invariants.LeasesHonoured;
import dev.tollgate.simulation.invariants.LoansAgree;
import dev.tollgate.simulation.invariants.LoansCoverPromises;
import dev.tollgate.simulation.invariants.NeverOverbooked;
import dev.tollgate.simulation.invariants.NoGuessing;
import dev.tollgate.simulation.invariants.OneConfigPerVersion;
import dev.tollgate.simulation.invariants.ReadsAreFresh;
import dev.tollgate.simulation.invariants.ReleasedOnce;
import dev.tollgate.simulation.invariants.ReplicasAgree;
import dev.tollgate.simulation.invariants.TenantPromisesKept;
import dev.tollgate.simulation.invariants.Violation;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each check, with the other invariants off, finds a planted bug within the seeds that pass without it. */
class PlantedBugsTest {
    @Test
    void aBorrowerThatIsToldOfTwiceItsLoan() {
        assertCaught(
                NeverOverbooked.class, inCounters(gossip -> gossip.asOwner().lent(), 2));
        assertCaught(LoansAgree.class, inCounters(gossip -> gossip.asOwner().lent(), 2));
    }

    @Test
    void anOwnerThatIsToldOfTwiceTheReturn() {
        assertCaught(LoansAgree.class, inCounters(gossip -> gossip.asBorrower().returned(), 2));
    }

    @Test
    void aRestoreThatChangesTheOrderInWhichLeasesExpire() {
        assertCaught(
                ReplicasAgree.class,
                PlantedBugs.inRestoredLeases(leases -> leases.stream()
                        .sorted(Comparator.comparing(Snapshot.HeldLease::id))
                        .toList()));
    }

    @Test
    void changesThatAreTakenForHeardOnceTheyAreSent() {
        assertCaught(GossipAddsUp.class, PlantedBugs.confirmingAhead());
    }

    @Test
    void useThatIsToldTooHighOrFarTooLow() {
        for (int factor : List.of(2, 0)) {
            assertCaught(
                    GossipHidesNoRoom.class,
                    inCounters(gossip -> gossip.asOwner().usedByOthers(), factor));
            assertCaught(
                    GossipHidesNoRoom.class,
                    inCounters(gossip -> gossip.asBorrower().need(), factor));
        }
    }

    @Test
    void anOwnerThatForgetsPins() {
        assertCaughtInALongOutage(LoansCoverPromises.class, inEntries(entry -> inRequest(entry, 0, false)));
        assertCaughtInALongOutage(NeverOverbooked.class, inEntries(entry -> inRequest(entry, 0, false)));
    }

    @Test
    void anOwnerThatEndsPinsEarly() {
        assertCaughtInALongOutage(LoansCoverPromises.class, inEntries(entry -> inRequest(entry, 10_000, true)));
    }

    @Test
    void aBorrowerThatEndsItsPinnedLeasesToo() {
        assertCaughtInALongOutage(
                LeasesHonoured.class,
                inEntries(entry -> entry instanceof Entry.TermOver over
                        ? new Entry.TermOver(over.owner(), Long.MAX_VALUE)
                        : entry));
    }

    private static Entry inRequest(Entry entry, long earlyMs, boolean keepsPins) {
        if (!(entry instanceof Entry.GrantTerm grant)) {
            return entry;
        }
        TermRequest asked = grant.request();
        List<TermRequest.Pin> pins = asked.pins().stream()
                .filter(pin -> keepsPins)
                .map(pin -> new TermRequest.Pin(pin.resource(), pin.amount(), pin.untilMs() - earlyMs))
                .toList();
        return new Entry.GrantTerm(
                grant.borrower(),
                new TermRequest(
                        asked.leader(),
                        asked.stamp(),
                        asked.lapses(),
                        asked.version(),
                        asked.clockMs(),
                        pins,
                        asked.dateMs()));
    }

    @Test
    void returnsThatAreNeverTold() {
        assertCaught(
                AllCapacityReturns.class,
                inCounters(gossip -> gossip.asBorrower().returned(), 0));
    }

    @Test
    void anAmendmentThatCellsLogDifferently() {
        assertCaught(OneConfigPerVersion.class, PlantedBugs.forkingAmendments());
    }

    @Test
    void aSuccessorThatUsesALostVersionsNumberAgain() {
        assertCaught(OneConfigPerVersion.class, PlantedBugs.reusingVersions());
    }

    @Test
    void aNewSiteWhoseIdsAreDecidedBeforeEveryCellKnowsOfIt() {
        assertCaughtIn(
                Simulation::losingAVersion,
                DecisionsNeverChange.class,
                inEntries(entry -> entry instanceof Entry.Seen first
                                && first.marks().values().stream()
                                        .allMatch(mark -> mark.epoch() == 1 && mark.batch() == 0)
                        ? new Entry.Settle(Topology.MAX_SITES, 0)
                        : entry));
    }

    @Test
    void aCellThatIsNotToldThatItHasGoneBack() {
        assertCaught(
                DecisionsNeverChange.class,
                PlantedBugs.inStatus(status -> new Message.Status(
                        status.lineage(),
                        status.events(),
                        null,
                        status.formerUse(),
                        status.bounds(),
                        status.formerReserved(),
                        status.hears(),
                        status.day(),
                        status.cellCount(),
                        status.signedOver())));
    }

    @Test
    void aNodeThatTakesMessagesForOthers() {
        Tampering takingAll = new Tampering() {
            @Override
            public boolean accepts(Recipient to, Recipient receiver) {
                return true;
            }
        };
        assertCaughtIn(Simulation::misdelivering, EveryQueryEnds.class, takingAll);
    }

    @Test
    void aLoanThatIsRefilledAboveALoweredCapacity() {
        assertCaughtIn(Simulation::squeezing, NeverOverbooked.class, PlantedBugs.hidingWhatDrains());
    }

    @Test
    void aFormerOwnerThatSaysThatNothingIsInUse() {
        assertCaught(NeverOverbooked.class, inCounters(gossip -> gossip.status().formerUse(), 0));
    }

    @Test
    void aReplacementThatFindsNoRoomBesideTheOldQuery() {
        assertCaughtIn(Simulation::handingOver, ShrinkingIsAdmitted.class, inEntries(entry -> {
            if (entry instanceof Entry.Admit admit && admit.carried() != null) {
                String id = admit.query().id();
                return new Entry.Reject(
                        admit.query(), new Decision.Rejection(id, Reasons.NO_CAPACITY, true, null, List.of(), ""));
            }
            return entry;
        }));
    }

    @Test
    void aTimeoutThatIsAnsweredAsARejection() {
        assertCaught(DecisionsNeverChange.class, inAnswers(answer -> {
            if (answer instanceof Answer.Pending pending) {
                Decision no = new Decision.Rejection(pending.id(), Reasons.UNREACHABLE, true, null, List.of(), "");
                return List.of(new Answer.Recorded(new QueryRecord(no, null)));
            }
            return List.of(answer);
        }));
    }

    @Test
    void aRenewalOfALeaseThatHasEnded() {
        assertCaught(ReadsAreFresh.class, inAnswers(answer -> {
            if (answer instanceof Answer.Conflict conflict && conflict.record().lease() != null) {
                Lease held = new Lease(Lease.State.HELD, 1);
                return List.of(
                        new Answer.Recorded(new QueryRecord(conflict.record().decision(), held)));
            }
            return List.of(answer);
        }));
    }

    @Test
    void aRequestThatIsAnsweredTwiceOrNever() {
        assertCaught(AnsweredOnce.class, inAnswers(answer -> List.of(answer, answer)));
        assertCaught(
                AnsweredOnce.class,
                inAnswers(answer -> answer instanceof Answer.Unavailable ? List.of() : List.of(answer)));
    }

    @Test
    void aSnapshotThatLosesItsLeases() {
        assertCaught(ReleasedOnce.class, inRestoredLeases(leases -> List.of()));
    }

    @Test
    void aSnapshotThatLosesWhatItsLeasesTookOfGuaranteedCores() {
        assertCaught(ReleasedOnce.class, PlantedBugs.forgettingPools());
    }

    @Test
    void aSnapshotThatCountsSharedCoresAgainstAGuarantee() {
        assertCaughtIn(Simulation::squeezing, TenantPromisesKept.class, PlantedBugs.confusingPools());
    }

    @Test
    void billsThatAreForgottenWithinTheirPeriod() {
        assertCaught(ReleasedOnce.class, PlantedBugs.forgettingBills());
        assertCaught(TenantPromisesKept.class, PlantedBugs.forgettingBills());
    }

    @Test
    void aHolderThatIsPromisedMoreTimeThanTheLedgerKeeps() {
        assertCaught(HoldersFit.class, inAnswers(answer -> {
            if (answer instanceof Answer.Recorded recorded && recorded.record().mayRun()) {
                Lease longer = new Lease(Lease.State.HELD, 60);
                return List.of(
                        new Answer.Recorded(new QueryRecord(recorded.record().decision(), longer)));
            }
            return List.of(answer);
        }));
    }

    /** In some seeds an earlier trial renews leases too, and rightly fails first. Without the bug, those seeds must pass. */
    @Test
    void aLeaseThatIsNotRenewed() {
        Tampering bug = inEntries(entry -> entry instanceof Entry.Renew renew ? new Entry.Read(renew.id()) : entry);
        long seed = LongStream.rangeClosed(1, 20)
                .filter(each -> catches(Simulation.silencing(each), LeasesOutliveASilence.class, bug))
                .findFirst()
                .orElseThrow();

        LongStream.rangeClosed(1, seed)
                .forEach(each -> Simulation.silencing(each).run(null));
    }

    @Test
    void anHeirThatGoesOnWithholding() {
        assertCaughtIn(
                Simulation::handingOver,
                EveryQueryEnds.class,
                inEntries(entry -> entry instanceof Entry.Withhold less
                        ? new Entry.Withhold(less.resource(), less.amount() + 1)
                        : entry));
    }

    @Test
    void aLeaseClockThatRunsFast() {
        assertCaught(
                LeasesHonoured.class,
                inEntries(entry -> entry instanceof Entry.Tick ? new Entry.Tick(Ledger.MAX_TICK_MS) : entry));
    }

    @Test
    void aCompletionThatNobodyAskedFor() {
        assertCaught(
                LeasesHonoured.class,
                inEntries(entry -> entry instanceof Entry.Renew renew ? new Entry.Complete(renew.id(), null) : entry));
    }

    @Test
    void aLeaseClockThatStands() {
        assertCaught(EveryQueryEnds.class, inEntries(entry -> entry instanceof Entry.Tick ? new Entry.Tick(0) : entry));
    }

    @Test
    void anEchoThatCountsForBothDirections() {
        assertCaught(
                NoGuessing.class,
                inEchoes(echo -> List.of(
                        echo,
                        new Message.Echo(
                                echo.epoch(), echo.nonce(), echo.to(), echo.from(), echo.healthyMillicores()))));
    }

    @Test
    void aSiteWhoseHealthIsIgnored() {
        assertCaught(
                NoGuessing.class,
                inEchoes(echo -> List.of(
                        new Message.Echo(echo.epoch(), echo.nonce(), echo.from(), echo.to(), Agent.FULLY_HEALTHY))));
    }

    private static void assertCaughtIn(LongFunction<Simulation> seeds, Class<?> checker, Tampering bug) {
        assertThatThrownBy(() -> LongStream.rangeClosed(1, 2000)
                        .forEach(seed -> seeds.apply(seed).runWith(bug, checker)))
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.checker()).isEqualTo(checker));
    }

    private static void assertCaught(Class<?> checker, Tampering bug) {
        assertThat(LongStream.rangeClosed(1, 200).anyMatch(seed -> catches(new Simulation(seed), checker, bug)))
                .as(checker.getSimpleName())
                .isTrue();
    }

    private static void assertCaughtInALongOutage(Class<?> checker, Tampering bug) {
        assertThat(LongStream.rangeClosed(1, 200).anyMatch(seed -> catches(new Simulation(seed, 1), checker, bug)))
                .as(checker.getSimpleName())
                .isTrue();
    }

    static boolean catches(Simulation simulation, Class<?> checker, Tampering bug) {
        try {
            simulation.runWith(bug, checker);
            return false;
        } catch (Violation violation) {
            return violation.checker() == checker;
        }
    }
}
