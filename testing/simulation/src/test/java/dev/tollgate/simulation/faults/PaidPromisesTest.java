package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.SpareNote;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.simulation.invariants.CoreHoursStayInBudget;
import dev.tollgate.simulation.invariants.Violation;
import dev.tollgate.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tenant t has 360 core-seconds a day, and tries to get more. */
class PaidPromisesTest {
    private static final String BUDGET = "core-hours-day:t";
    private static final Lease.Preempted SPENT = new Lease.Preempted("over_budget", BUDGET);
    private static final TenantLimit METERED =
            TenantLimit.named("t").maxDailyCoreHours(0.1).build();

    private Regions regions = new Regions(METERED);

    /** Each passed the budget without bound under the rules of feature level 5. */
    enum Trick {
        LONG_LEASE(test -> test.runUntilStopped(test.query(NA, 100, 1).withLeaseS(86_400))),
        GROWING_FROM_NOTHING(PaidPromisesTest::growFromNothing),
        KEPT_FOR_A_REPLACED_QUERY(test -> test.keepRoom(true)),
        KEPT_FOR_AN_ENDED_QUERY(test -> test.keepRoom(false)),
        SILENT_OWNER(PaidPromisesTest::outliveTheOwner),
        SLOW_COMMITS(PaidPromisesTest::runOnSlowCommits);

        @SuppressWarnings("ImmutableEnumChecker")
        final Consumer<PaidPromisesTest> script;

        Trick(Consumer<PaidPromisesTest> script) {
            this.script = script;
        }
    }

    @ParameterizedTest
    @EnumSource
    void noTrickPassesTheBudgetAndItsMargin(Trick trick) {
        trick.script.accept(this);

        assertThat(regions.stage.admitted).isNotEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void theCheckCatchesEachTrickUnderTheOldRules(Trick trick) {
        regions = Regions.atLevel(FeatureLevel.FIVE, TenantLimit.named("t").build());
        regions.stage.watch(new CoreHoursStayInBudget(regions.stage.world, FeatureLevel.FIVE));
        regions.setTenants(METERED);

        assertThatThrownBy(() -> trick.script.accept(this))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("the use of " + BUDGET);
    }

    @Test
    void aLeaderThatLogsOnlyLeaseTimeIsCaught() {
        regions.stage.world.setTampering(new Tampering() {
            @Override
            public Batch logged(Batch batch) {
                List<Entry> entries = batch.entries().stream()
                        .map(entry -> entry instanceof Entry.Tick tick
                                ? new Entry.Tick(Math.min(Ledger.MAX_TICK_MS, tick.elapsedMs()))
                                : entry)
                        .toList();
                return new Batch(batch.epoch(), batch.seq(), batch.timeMs(), entries, batch.leadersLevel());
            }
        });

        assertThatThrownBy(this::runOnSlowCommits).hasMessageContaining("the use of " + BUDGET);
    }

    @Test
    void aLongLeaseIsPromisedLittleMoreThanIsPaidButLastsWhileTheBudgetDoes() {
        QueryRecord record = regions.submit(query(NA, 1, 10).withLeaseS(1000));
        regions.stage.runFor(320);
        QueryRecord later = regions.read(record.id());
        regions.stage.runFor(125);

        assertThat(record.lease().remainingS()).isBetween(105.0, 111.0);
        assertThat(later.lease().remainingS()).isBetween(105.0, 111.0);
        assertThat(regions.read(record.id()).lease().state()).isEqualTo(Lease.State.EXPIRED);
        assertThat(regions.read(record.id()).lease().preempted()).isEqualTo(SPENT);
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, EU})
    void anAmpleBudgetPaysForAllOfAKubernetesJobsLease(int home) {
        regions = new Regions(TenantLimit.named("t").maxDailyCoreHours(100.0).build());
        QueryRecord first = regions.submit(query(home, 10, 5).withLeaseS(1043));
        regions.keeps(first.id(), 200);
        QueryRecord later = regions.renew(first.id());
        regions.complete(first.id());

        assertThat(List.of(first, later)).allMatch(record -> record.lease().remainingS() > 1030);
        regions.admit(query(AP, 10, 36_000 - 210));
    }

    @Test
    void aQueryIsNotStoppedWhileItsDepositLasts() {
        String id = regions.admit(query(NA, 1, 360).withLeaseS(1000));
        regions.keeps(id, 355);

        assertThat(regions.read(id).lease().preempted()).isNull();
    }

    @Test
    void aGroupOfTheLongestLeasesIsRenewedWhileItsQueriesArePaidFor() {
        String id = regions.admit(query(EU, 1, 1).withLeaseS(GroupRound.LONGEST_LEASE_S));
        int round = 1;
        for (List<String> add = List.of(id); round < 100 && renewsInGroup(round, add); add = List.of()) {
            regions.stage.runFor(10);
            round++;
        }

        assertThat(10 * round).isBetween(360, 390);
    }

    @Test
    void anOwnerThatIsSilentForAWhileStopsNobody() {
        int owner = owner();
        String id = regions.admit(query(owner == AP ? EU : AP, 2, 1));
        regions.stage.world.setMuted(owner, true);
        boolean kept = regions.keeps(id, 45);
        regions.stage.world.setMuted(owner, false);

        assertThat(kept).isTrue();
        assertThat(regions.keeps(id, 100)).isTrue();
    }

    @Test
    void aLargerReplacementPaysWhatACancelAndASubmitWould() {
        String old = regions.admit(query(NA, 1, 360));
        regions.keeps(old, 20);

        assertThat(regions.reasonFor(query(NA, 10, 35).withReplaces(old))).isEqualTo("over_budget");
        regions.admit(query(NA, 10, 33).withReplaces(old));
    }

    @Test
    void aLargerReplacementCannotSpendWhatALongPromiseRestsOn() {
        String old = regions.admit(query(NA, 1, 300).withLeaseS(1000));

        assertThat(regions.reasonFor(query(NA, 10, 30).withReplaces(old))).isEqualTo("over_budget");
        String next = regions.admit(query(NA, 10, 5).withReplaces(old));
        regions.complete(old);
        regions.complete(next);
        regions.admit(query(EU, 10, 35));
    }

    @Test
    void aReplacementOfAStoppedQuerySaysWhyItEnds() {
        String old = regions.admit(query(NA, 100, 1));
        regions.keeps(old, 10);
        String next = regions.admit(query(NA, 50, 1).withReplaces(old));

        assertThat(regions.keeps(next, 40)).isFalse();
        assertThat(regions.read(next).lease().preempted()).isEqualTo(SPENT);
    }

    @Test
    void aQueryThatIsOlderThanTheBudgetMayShrinkButNotGrow() {
        regions = new Regions(TenantLimit.named("t").build());
        String old = regions.admit(query(NA, 80, 3600));
        regions.setTenants(METERED);
        String next = regions.admit(query(NA, 40, 3600).withReplaces(old));

        assertThat(regions.keeps(next, 100)).isTrue();
        assertThat(regions.reasonFor(query(NA, 80, 3600).withReplaces(next))).isEqualTo("over_budget");
    }

    @Test
    void aQueryPastItsBudgetIsToldSoThoughItsSiteIsFull() {
        regions.admit(regions.pinned(NA, "na0", 300));

        Decision.Rejection refusal = (Decision.Rejection)
                regions.submit(query(NA, 50, 60).withMaxWaitS(8)).decision();

        assertThat(refusal.reason()).isEqualTo("over_budget");
        assertThat(refusal.retryable()).isFalse();
    }

    @Test
    void maxRunHoldsThoughCommitsAreSlow() {
        regions = new Regions(TenantLimit.named("t").maxRunS(50.0).build());
        slowCommits(NA);
        String id = regions.admit(query(NA, 1, 1000).withLeaseS(10));
        long start = regions.stage.scheduler.now();
        double promisedS = 0;
        for (boolean held = true; held; regions.stage.runFor(1)) {
            double askedS = (double) (regions.stage.scheduler.now() - start) / Scheduler.SECOND;
            QueryRecord record = regions.renew(id);
            held = record.held();
            promisedS = record.mayRun()
                    ? Math.max(promisedS, askedS + record.lease().remainingS())
                    : promisedS;
        }

        assertThat(promisedS).isBetween(47.0, 51.0);
    }

    @Test
    void aQueryFromBeforeTheUpgradeKeepsItsPromiseAndItsPlan() {
        regions = Regions.atLevel(FeatureLevel.FIVE, METERED);
        String longLease = regions.admit(query(NA, 2, 1).withLeaseS(400));
        String planned = regions.admit(query(NA, 1, 300));
        regions.ask(NA, new Request.RaiseFeatureLevel(FeatureLevel.SIX));

        assertThat(regions.keeps(planned, 290)).isTrue();
        assertThat(regions.renew(longLease).held()).isTrue();
        assertThat(regions.keeps(planned, 60)).isFalse();
        assertThat(regions.read(longLease).held()).isTrue();
        regions.stage.runFor(90);
        assertThat(regions.read(longLease).lease().preempted()).isEqualTo(SPENT);
        assertThat(regions.read(longLease).held()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keptRoomIsChargedAndIsInTheHistory(boolean replaces) {
        List<Event> events = watchEvents(Event.Keep.class);
        String old = regions.admit(named(query(NA, 10, 30)));
        String latest = endForItsHolder(old, replaces);
        regions.stage.runFor(20);
        regions.ask(old, new Request.Complete(old, null, "me"));

        assertThat(regions.reasonFor(query(EU, 1, 165))).isEqualTo("over_budget");
        regions.admit(query(EU, 1, 150));
        assertThat(events.stream().map(Event.Keep.class::cast))
                .allMatch(keep -> keep.id().equals(latest))
                .map(keep -> keep.change().get("na0"))
                .isEqualTo(replaces ? List.of(9000L, 1000L, -10_000L) : List.of(10_000L, -10_000L));
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, EU})
    void anOverrunOfAnAmpleBudgetMovesNoLoans(int home) {
        regions = new Regions(TenantLimit.named("t").maxDailyCoreHours(100.0).build());
        regions.fits(query(EU, 1, 1));
        regions.fits(query(AP, 1, 1));
        String id = regions.admit(query(home, 1, 1));
        regions.keeps(id, 10);
        List<Event> loans = watchEvents(Event.Loan.class);
        regions.keeps(id, 40);

        assertThat(loans.stream().filter(loan -> ((Event.Loan) loan).resource().equals(BUDGET)))
                .hasSizeLessThan(6);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "1, 1", "1, 0", "1, 2"})
    void aQueryThatWaitsForMidnightComesAfterTheDebt(int debtorPastOwner, int waiterPastOwner) {
        int home = (owner() + waiterPastOwner) % 3;
        regions.admit(query(home, 10, 10).withLeaseS(10));
        regions.admit(query((owner() + debtorPastOwner) % 3, 100, 1).withLeaseS(15));
        regions.stage.runFor(25);
        long toMidnightMs = Regions.DAY_MS - regions.stage.world.wallMs() % Regions.DAY_MS;
        regions.stage.world.moveDateOn(Duration.ofMillis(toMidnightMs - 20_000));
        regions.stage.runFor(10);
        Query waiter = query(home, 10, 5).withMaxWaitS(90);
        regions.stage.submit(waiter);
        regions.stage.runFor(100);

        assertThat(regions.read(waiter.id()).decision())
                .isInstanceOfSatisfying(
                        Decision.Rejection.class,
                        refusal -> assertThat(refusal.reason()).isEqualTo("over_budget"));
    }

    @Test
    void aSmallerReplacementBesideKeptRoomStaysInTheBudget() {
        regions = new Regions(TenantLimit.named("t").maxDailyCoreHours(0.5).build());
        String old = regions.admit(named(query(NA, 4, 450).withLeaseS(600)));
        String next = regions.admit(named(query(NA, 1, 450).withLeaseS(600)).withReplaces(old));

        assertThatCode(() -> regions.keeps(next, 2000)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({"30, 4", "600, 4", "30, 4.5", "600, 4.5"})
    void movingThroughSitesWhileTheirRoomIsKeptStaysInTheBudget(int leaseS, double cores) {
        regions = new Regions(TenantLimit.named("t").maxDailyCoreHours(2.0).build());
        String id = regions.admit(named(query(NA, 4, 900).withLeaseS(leaseS)));
        List<String> sites = List.of("na1", "eu0", "eu1", "ap0", "ap1", "na0");
        for (int move = 0; move < 500 && regions.keeps(id, 4); move++) {
            Query next = named(queryAt(sites.get(move % sites.size()), cores, 700))
                    .withLeaseS(leaseS)
                    .withReplaces(id);
            id = regions.submit(next).mayRun() ? next.id() : id;
        }
        regions.stage.runFor(leaseS);

        assertThat(regions.read(id).lease().preempted()).isEqualTo(SPENT);
    }

    @Test
    void aMovedQueryHasItsLongLeaseAndItsDepositBackOnceTheOldIdIsCompleted() {
        regions = new Regions(TenantLimit.named("t").maxDailyCoreHours(100.0).build());
        String old = regions.admit(named(query(NA, 4, 10).withLeaseS(600)));
        QueryRecord moved =
                regions.submit(named(queryAt("na1", 4, 10)).withLeaseS(600).withReplaces(old));
        regions.ask(old, new Request.Complete(old, null, "me"));
        QueryRecord alone = regions.renew(moved.id());
        regions.keeps(moved.id(), 700);

        assertThat(moved.lease().remainingS()).isBetween(70.0, 90.0);
        assertThat(List.of(alone, regions.renew(moved.id())))
                .allMatch(record -> record.lease().remainingS() > 590);
    }

    @Test
    void whatAMoveSetAsidePaysTheDebtThatTheMoveMade() {
        regions = new Regions(TenantLimit.named("t").maxDailyCoreHours(1.0).build());
        String old = regions.admit(named(query(owner(), 10, 360).withLeaseS(1000)));
        String site = List.of("na1", "eu1", "ap1").get(owner());
        Query next = named(query(owner(), 10, 360).withLeaseS(1000)).withReplaces(old);
        String moved = regions.admit(
                next.toBuilder().inputs(queryAt(site, 10, 360).inputs()).build());
        regions.stage.runFor(30);
        regions.ask(old, new Request.Complete(old, null, "me"));
        regions.ask(moved, new Request.Complete(moved, null, "me"));

        assertThat(regions.reasonFor(query(owner(), 10, 305))).isEqualTo("over_budget");
        regions.admit(query(owner(), 10, 295));
    }

    @Test
    void aLargerReplacementUnderANewBudgetCannotSpendWhatALongPromiseRestsOn() {
        TenantLimit child =
                TenantLimit.named("t").parent("dept").maxDailyCoreHours(1.0).build();
        regions = new Regions(TenantLimit.named("dept").build(), child);
        String old = regions.admit(named(query(NA, 10, 300).withLeaseS(300)));
        regions.setTenants(TenantLimit.named("dept").maxDailyCoreHours(100.0).build(), child);
        String next = regions.admit(named(query(NA, 11, 1)).withReplaces(old));
        regions.ask(next, new Request.Complete(next, null, "me"));

        assertThat(regions.reasonFor(query(NA, 10, 300))).isEqualTo("over_budget");
        regions.ask(old, new Request.Complete(old, null, "me"));
        regions.admit(query(NA, 10, 350));
    }

    @Test
    @KnownBug("NEW5000")
    void timeInWhichACellCommitsNothingIsCharged() {
        String id = regions.admit(query(owner(), 1, 300).withLeaseS(1000));
        for (long delayS : List.of(100, 0)) {
            for (int replica = 0; replica < 3; replica++) {
                regions.stage.world.group(owner()).setDiskDelay(replica, delayS * Scheduler.SECOND);
            }
            regions.stage.runFor(90);
        }
        regions.complete(id);

        assertThat(regions.reasonFor(query(owner(), 1, 200))).isEqualTo("over_budget");
    }

    @Test
    @KnownBug("NEW5001")
    void anAmpleBudgetPaysForALeaseOfHours() {
        regions = new Regions(TenantLimit.named("t").maxDailyCoreHours(1000.0).build());

        assertThat(regions.submit(query(NA, 1, 60).withLeaseS(6400)).lease().remainingS())
                .isGreaterThan(6000);
    }

    @Test
    @KnownBug("MA48")
    void theLastNoteOfAQueryThatIsOlderThanTheBudgetIsNotChargedToIt() {
        regions = new Regions(TenantLimit.named("t").build());
        String id = regions.admit(query(NA, 2, 10).withPreemptible(true));
        regions.setTenants(METERED);
        regions.complete(id);
        regions.ask(id, new Request.NoteSpare(id, 7, 1, List.of(SpareNote.granted(id, "t", "na0", 100_000))));
        regions.stage.runFor(3);

        regions.admit(query(NA, 1, 360));
    }

    private void growFromNothing() {
        runUntilStopped(query(NA, 100, 3));
        for (int round = 0; round < 5; round++) {
            String old = regions.admit(query(NA, 0, 3));
            runUntilStopped(query(NA, 100, 3).withReplaces(old));
            regions.complete(old);
        }
    }

    private void keepRoom(boolean replaces) {
        for (int round = 0; round < 5; round++) {
            QueryRecord record = regions.submit(named(query(NA, 100, 1)));
            if (record.mayRun()) {
                endForItsHolder(record.id(), replaces);
            }
            regions.stage.runFor(31);
        }
    }

    private void outliveTheOwner() {
        int owner = owner();
        String id = regions.admit(query(owner == AP ? EU : AP, 100, 1));
        regions.stage.world.group(owner).stop();

        assertThat(regions.keeps(id, 150)).isFalse();
        assertThat(regions.read(id).lease().preempted()).isEqualTo(SPENT);
    }

    private void runOnSlowCommits() {
        int owner = owner();
        slowCommits(owner);
        runUntilStopped(query(owner, 1, 360));
    }

    private int owner() {
        return regions.estate().resource(regions.estate().resourceIndex(BUDGET)).owner();
    }

    private void slowCommits(int cell) {
        for (int replica = 0; replica < 3; replica++) {
            regions.stage.world.group(cell).setDiskDelay(replica, 400 * Scheduler.MILLISECOND);
        }
    }

    private void runUntilStopped(Query query) {
        if (regions.submit(query).mayRun()) {
            assertThat(regions.keeps(query.id(), 1000)).isFalse();
        }
    }

    /** Returns the latest query of its line. */
    private String endForItsHolder(String id, boolean replaces) {
        if (!replaces) {
            regions.ask(id, new Request.Cancel(id));
            return id;
        }
        String next = regions.admit(named(query(NA, 1, 1)).withReplaces(id));
        regions.ask(next, new Request.Complete(next, null, "me"));
        return next;
    }

    private boolean renewsInGroup(int round, List<String> add) {
        Answer answer = regions.ask(EU, new Request.RenewGroup("g@eu0", new GroupRound(round, add, List.of())));
        return answer instanceof Answer.GroupRenewed renewed
                && renewed.renewal().notRenewed().isEmpty();
    }

    private List<Event> watchEvents(Class<? extends Event> type) {
        List<Event> events = new ArrayList<>();
        regions.stage.watch(new Watcher() {
            @Override
            public void recorded(int cell, Event event) {
                if (type.isInstance(event)) {
                    events.add(event);
                }
            }
        });
        return events;
    }

    private static Query named(Query query) {
        return query.toBuilder().labels(Map.of(Holder.LABEL, "me")).build();
    }

    private Query queryAt(String site, double cores, double durationS) {
        return regions.pinned(NA, site, cores).toBuilder()
                .tenant("t")
                .durationS(durationS)
                .build();
    }

    private Query query(int home, double cores, double durationS) {
        return regions.pinned(home, List.of("na0", "eu0", "ap0").get(home), cores).toBuilder()
                .tenant("t")
                .durationS(durationS)
                .build();
    }
}
