package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.placement.Policy;
import dev.tollgate.placement.Pricing;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.Watchers;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.ThreeContinents;
import dev.tollgate.simulation.invariants.DatesAreTrue;
import dev.tollgate.simulation.invariants.Invariant;
import dev.tollgate.simulation.invariants.LoansAgree;
import dev.tollgate.simulation.invariants.NeverOverbooked;
import dev.tollgate.simulation.invariants.OneConfigPerVersion;
import dev.tollgate.simulation.invariants.PlansNeverFail;
import dev.tollgate.simulation.invariants.ReleasedOnce;
import dev.tollgate.simulation.invariants.ShrinksGiveBack;
import dev.tollgate.simulation.invariants.Violation;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults that are planted by hand, just either side of a check's limit where it has one. */
class LimitsOfChecksTest {
    private static final Tampering DEAF_TO_COMPLETIONS = PlantedBugs.inEntries(
            entry -> entry instanceof Entry.Complete complete ? new Entry.Read(complete.id()) : entry);

    @Test
    void aPlanThatThrows() {
        Stage stage = new Stage(3, 1);
        Policy failing = (estate, cell) -> {
            Pricing sound = Policies.named(Policies.DEFAULT).start(estate, cell);
            return (Pricing) Proxy.newProxyInstance(
                    Pricing.class.getClassLoader(), new Class<?>[] {Pricing.class}, (proxy, method, arguments) -> {
                        if (method.getName().equals("advance")) {
                            throw new IllegalStateException("planted");
                        }
                        return method.invoke(sound, arguments);
                    });
        };
        World world = new World(stage.estate, failing);
        assertCaught(PlansNeverFail.class, () -> {
            world.found(stage.estate.charter(), new Watchers(Invariant.all(world)));
            world.ask(0, 0, new Request.Submit(RandomQueries.pinned("q@na0", "na0", 1), 1000), answer -> {});
            world.scheduler().runUntil(5 * Scheduler.SECOND);
        });
    }

    @Test
    void anOwnerThatTakesALoanBackWithinAMinuteOfAFence() {
        takeALoanBackAfter(61);
        assertCaught(LoansAgree.class, () -> takeALoanBackAfter(59));
    }

    @Test
    void aRequestThatIsNotSettledWithinFortySeconds() {
        withholdAnswersFor(38);
        assertCaught(EveryQueryEnds.class, () -> withholdAnswersFor(42));
    }

    @Test
    void aQueryThatIsNotDecidedWithinFortySeconds() {
        keepAQueryWaitingFor(36);
        assertCaught(EveryQueryEnds.class, () -> keepAQueryWaitingFor(44));
    }

    @Test
    void anAbandonedQueryThatIsKeptForOverFortySecondsAndItsLease() {
        keepAnAbandonedQueryFor(57);
        assertCaught(EveryQueryEnds.class, () -> keepAnAbandonedQueryFor(63));
    }

    @Test
    void aCellThatMakesAVersionAfterItsOwnFence() {
        Stage stage = new Stage(3, 1);
        Watcher check = only(OneConfigPerVersion.class, stage);
        check.recorded(0, new Event.Fence(2, Instant.EPOCH, "na"));
        ClusterConfig next = stage.estate.charter().amend(stage.estate.topology());
        assertCaught(OneConfigPerVersion.class, () -> check.recorded(0, new Event.Amend(3, Instant.EPOCH, next)));
    }

    /** Every agent seems to be two days ahead. */
    @Test
    void aWrongDateThatGetsIntoTheLog() {
        Regions regions = new Regions();
        regions.admit(regions.pinned(0, "na1", 1));
        regions.stage.world.setTampering(PlantedBugs.inEchoes(echo -> List.of(new Message.Echo(
                echo.epoch(),
                echo.nonce(),
                echo.from(),
                echo.to(),
                echo.healthyMillicores(),
                new ClockReading(0, 0, 2 * Regions.DAY_MS)))));
        assertCaught(DatesAreTrue.class, () -> regions.stage.runFor(3));
    }

    @Test
    void aLedgerThatKeepsAReplacedQuerysRoomAfterItsHolderHasLeftIt() {
        Regions regions = new Regions();
        String large = regions.admit(regions.pinned(0, "na1", 40).withLeaseS(600));
        regions.admit(regions.pinned(0, "na1", 10).withLeaseS(600).withReplaces(large));
        regions.stage.world.setTampering(DEAF_TO_COMPLETIONS);
        assertCaught(ReleasedOnce.class, () -> regions.complete(large));
    }

    @Test
    void aQueryThatGrowsBackAboveALoweredQuotaAfterItsHolderHasLeftTheOldRoom() {
        growBack(false);
        assertCaught(NeverOverbooked.class, () -> growBack(true));
    }

    /** The old query has 40 cores, a bill of $6 and a lease of 30 s, and its tenant's cap is then 20 s. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the same size, 40000, 6, 30",
        "more room, 40001, 6, 30",
        "a larger bill, 39999, 6.00001, 30",
        "a longer lease, 39999, 6, 30.01"
    })
    void aReplacementThatIsFalselyCalledAShrink(String name, long millicores, double usd, double leaseS) {
        shrinkTo(39_999, 6, 30);
        assertCaught(ShrinksGiveBack.class, () -> shrinkTo(millicores, usd, leaseS));
    }

    private static void shrinkTo(long millicores, double usd, double leaseS) {
        Regions regions =
                new Regions(new TenantLimit("default", null, null, null, null, 20.0, null, null, null, Map.of()));
        Watcher check = new ShrinksGiveBack();
        check.recorded(0, new Event.Amend(1, Instant.EPOCH, regions.estate().charter()));
        Query old = regions.pinned(0, "na1", 40).withLeaseS(30);
        check.recorded(0, admission(old, 40_000, 6));
        check.recorded(0, admission(old.withId("next").withLeaseS(leaseS).withReplaces(old.id()), millicores, usd));
    }

    private static Event admission(Query query, long millicores, double usd) {
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "na1", List.of("na1"), List.of("na1"))),
                new Placement.Reserved(Map.of("na1", millicores), Map.of()),
                usd);
        Decision.Admission decision = new Decision.Admission(query.id(), placement, 0, 1);
        return new Event.Admit(2, Instant.EPOCH, query.id(), query, decision, null, query.replaces() != null, null);
    }

    private static void growBack(boolean heard) {
        Regions regions = new Regions(NeverOverbooked.class, new TenantLimit("default", 80.0, null, null));
        int owner = regions.ownerOf("cores:default");
        String large = regions.admit(regions.pinned(owner, "na1", 40).withLeaseS(600));
        regions.setTenants(new TenantLimit("default", 5.0, null, null));
        String small =
                regions.admit(regions.pinned(owner, "na1", 10).withLeaseS(600).withReplaces(large));
        regions.stage.world.setTampering(DEAF_TO_COMPLETIONS);
        if (heard) {
            regions.complete(large);
        }
        // No leader plans such a growth, so it is planted in the log.
        regions.stage.world.setTampering(PlantedBugs.inEntries(entry -> entry instanceof Entry.Admit admit
                ? new Entry.Admit(admit.query(), ((Event.Admit) admission(admit.query(), 40_000, 0)).decision())
                : entry));
        regions.admit(regions.pinned(owner, "na1", 10).withReplaces(small));
    }

    private static void takeALoanBackAfter(double seconds) {
        Stage stage = new Stage(3, 1);
        Watcher check = only(LoansAgree.class, stage);
        check.recorded(0, new Event.Fence(2, Instant.EPOCH, "eu"));
        stage.runFor(seconds);
        check.recorded(0, new Event.Loan(3, Instant.EPOCH, "na0", "na", "eu", 1000, 1000));
    }

    private static void withholdAnswersFor(double seconds) {
        Stage stage = new Stage(3, 1);
        stage.world.setTampering(PlantedBugs.inAnswers(answer -> List.of(
                stage.scheduler.now() < Scheduler.micros(seconds) ? new Answer.Unavailable("planted") : answer)));
        stage.submit(RandomQueries.pinned("q@na0", "na0", 1).withLeaseS(1));
        new EveryQueryEnds(stage.world, stage.calls).await();
    }

    private static void keepAQueryWaitingFor(double seconds) {
        Stage stage = new Stage(3, 1);
        stage.submit(RandomQueries.pinned("full@na0", "na0", 320).withValue(1e9).withLeaseS(60));
        stage.runFor(2);
        Query waiting = RandomQueries.pinned("q@na0", "na0", 1).withMaxWaitS(seconds);
        stage.world.ask(0, 0, new Request.Submit(waiting, 1), answer -> {});
        new EveryQueryEnds(stage.world, stage.calls).await();
    }

    /** It may wait for 12 s, and is then kept for its lease of 20 s. A leader whose clock is slow stretches both. */
    private static void keepAnAbandonedQueryFor(double seconds) {
        Stage stage = new Stage(ThreeContinents.TOPOLOGY, 1, 1, EveryQueryEnds.class);
        stage.world.setClockRates(() -> 32 / seconds);
        stage.world.group(0).elect(1, 0);
        stage.runFor(5);
        stage.submit(RandomQueries.pinned("full@na0", "na0", 320).withValue(1e9).withLeaseS(9));
        stage.runFor(2);
        Query left = RandomQueries.pinned("q@na0", "na0", 1).withMaxWaitS(12).withLeaseS(20);
        stage.world.ask(0, 0, new Request.Submit(left, 1), answer -> {});
        new EveryQueryEnds(stage.world, stage.calls).await();
    }

    /** One that has heard of the founding, and is told of nothing else but by the test. */
    private static Watcher only(Class<?> checker, Stage stage) {
        Watcher check = new Watchers(Invariant.all(stage.world).stream()
                .filter(one -> checker.isInstance(one) || one instanceof Invariant.Bookkeeper)
                .toList());
        check.recorded(0, new Event.Amend(1, Instant.EPOCH, stage.estate.charter()));
        return check;
    }

    static void assertCaught(Class<?> checker, ThrowingCallable fault) {
        assertThatThrownBy(fault)
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.checker()).isEqualTo(checker));
    }
}
