package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.replay.world.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One side of a loan is lost. Each site has 320 cores, and the stage checks the promises at every step. */
class LapseTest {
    private static final int NA = 0;
    private static final int EU = 1;
    private static final int AP = 2;
    private static final List<String> REGIONS = List.of("na", "eu", "ap");

    private final Stage stage = new Stage(3, 1);
    private int ids;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLostBorrowerKeepsOnlyWhatALongLeaseHoldsAndOnlyUntilItsEnd(boolean crashes) {
        String usual = submit(AP, pinned(AP, "eu1", 280)).id();
        QueryRecord brief = submit(AP, pinned(AP, "eu1", 20).withLeaseS(200));
        QueryRecord lasting = submit(AP, pinned(AP, "eu1", 10).withLeaseS(3600));
        assertThat(brief.lease().remainingS()).isGreaterThan(199);
        assertThat(lasting.lease().remainingS()).isGreaterThan(3580);
        stage.runFor(10);
        setLost(AP, true, crashes);
        stage.runFor(80);
        assertThat(lentToAp()).isGreaterThanOrEqualTo(310_000);
        stage.runFor(15);
        assertThat(lentToAp()).isEqualTo(30_000);
        stage.runFor(115);
        assertThat(lentToAp()).isEqualTo(10_000);
        String heir = submit(EU, pinned(EU, "eu1", 310)).id();
        assertThat(ask(EU, new Request.Complete(heir, null))).isInstanceOf(Answer.Recorded.class);

        setLost(AP, false, crashes);
        for (String id : List.of(usual, brief.id())) {
            assertThat(settled(AP, new Request.Renew(id)))
                    .isInstanceOfSatisfying(
                            Answer.Conflict.class,
                            ended -> assertThat(ended.record().lease().state()).isEqualTo(Lease.State.EXPIRED));
        }
        stage.runFor(2);
        assertThat(renew(AP, lasting.id())).isGreaterThan(3580);
        submit(AP, pinned(AP, "eu1", 310));
        ask(AP, new Request.Complete(lasting.id(), null));
        stage.checkRecovery();
    }

    @Test
    void aLeaseOutlivesItsOwnersAbsenceForLessThanTheTerm() {
        String id = submit(AP, pinned(AP, "eu1", 100)).id();
        setLost(EU, true, true);
        for (int renewals = 0; renewals < 7; renewals++) {
            stage.runFor(10);
            assertThat(renew(AP, id)).isGreaterThan(12);
        }
        setLost(EU, false, true);
        stage.runFor(8);
        assertThat(renew(AP, id)).isGreaterThan(29);
    }

    @Test
    void aLeaseOnALostOwnersRoomEndsWithTheTermHoweverOftenItIsRenewed() {
        String id = submit(AP, pinned(AP, "eu1", 100)).id();
        setLost(EU, true, true);
        long lostAt = stage.scheduler.now();
        while (!(ask(AP, new Request.Renew(id)) instanceof Answer.Conflict)
                && stage.scheduler.now() < 200 * Scheduler.SECOND) {
            stage.runFor(1);
        }
        assertThat(Scheduler.seconds(stage.scheduler.now() - lostAt)).isBetween(85.0, 95.0);
    }

    @Test
    void aBorrowerThatCannotHearLosesItsLoansToo() {
        submit(AP, pinned(AP, "eu1", 300));
        stage.world.group(AP).leader().setHearsMessages(false);
        stage.runFor(100);
        assertThat(lentToAp()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, EU, AP})
    void halfOfAQuotaOutlivesAnyOneCell(int lost) {
        setQuota(200);
        setLost(lost, true, true);
        int[] survivors = IntStream.range(0, 3).filter(cell -> cell != lost).toArray();
        stage.runFor(3);
        String running = submit(survivors[0], ofTenant(survivors[0], 1)).id();
        for (int round = 0; round < 12; round++) {
            stage.world.group(survivors[round % 2]).elect(round % 3, 0);
            for (int cell : survivors) {
                ask(cell, new Request.Complete(submit(cell, ofTenant(cell, 98)).id(), null));
                stage.runFor(1);
            }
            assertThat(renew(survivors[0], running)).isGreaterThan(29);
            stage.runFor(15);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, EU, AP})
    void oneCellCanTakeAWholeQuotaAndKeepsAtMostHalfWhenItIsLost(int taker) {
        setQuota(200);
        submit(taker, ofTenant(taker, 200));
        int quota = stage.world.group(NA).books().estate().resourceIndex("cores:t");
        int owner = stage.world.group(NA).books().estate().resource(quota).owner();
        if (taker != owner) {
            setLost(taker, true, true);
            stage.runFor(100);
            submit(owner, ofTenant(owner, 100));
        }
    }

    @Test
    void aLoweredQuotaClosesTheSharesThatWereAgreedUnderTheOldOne() {
        setQuota(200);
        int quota = stage.world.group(NA).books().estate().resourceIndex("cores:t");
        int owner = stage.world.group(NA).books().estate().resource(quota).owner();
        int borrower = (owner + 1) % 3;
        submit(owner, ofTenant(owner, 60).withLeaseS(60));
        stage.world.setNewsLateness(Scheduler.SECOND);
        setQuota(70, 1.5);
        setLost(owner, true, true);
        stage.world.group(borrower).elect(1, 0);
        stage.runFor(2);
        assertThat(stage.world.group(borrower).books().estate().resource(quota).capacity())
                .isEqualTo(70_000);
        Answer answer = settled(borrower, new Request.Submit(ofTenant(borrower, 30), 10_000));
        assertThat(((Answer.Recorded) answer).record().mayRun()).isFalse();
    }

    private void setQuota(double cores) {
        setQuota(cores, 2);
    }

    private void setQuota(double cores, double thenS) {
        Topology before = stage.estate.topology();
        Topology limited =
                new Topology(before.sites(), before.links(), List.of(new TenantLimit("t", cores, null, null)));
        stage.runFor(1);
        ask(
                NA,
                new Request.Amend(
                        limited,
                        stage.world.group(NA).books().estate().charter().version()));
        stage.runFor(thenS);
    }

    private long lentToAp() {
        return stage.world.group(EU).books().loans().outstanding(stage.estate.resourceIndex("eu1"), AP);
    }

    private void setLost(int cell, boolean lost, boolean crashes) {
        int[] sites = IntStream.range(4 * cell, 4 * cell + 4).toArray();
        if (crashes) {
            IntStream.of(sites).forEach(site -> stage.world.setSiteDown(site, lost));
        } else if (lost) {
            stage.world.network().isolate(sites);
        } else {
            stage.world.network().heal();
        }
    }

    private Query ofTenant(int cell, double cores) {
        return pinned(cell, REGIONS.get(cell) + 0, cores).withTenant("t");
    }

    private Query pinned(int cell, String site, double cores) {
        Input input = new Input("", List.of(site), 0, cores, 0, false, null, List.of(site));
        return Query.of("q" + ids++ + "@" + REGIONS.get(cell) + 0, 8, List.of(input))
                .withValue(1e9);
    }

    private QueryRecord submit(int cell, Query query) {
        QueryRecord record = ((Answer.Recorded) settled(cell, new Request.Submit(query, 10_000))).record();
        assertThat(record.mayRun()).as(record.toString()).isTrue();
        return record;
    }

    private double renew(int cell, String id) {
        return ((Answer.Recorded) settled(cell, new Request.Renew(id)))
                .record()
                .lease()
                .remainingS();
    }

    /** Asks again while the cell has no answer, for up to 20 s. */
    private Answer settled(int cell, Request request) {
        long until = stage.scheduler.now() + 20 * Scheduler.SECOND;
        Answer answer = ask(cell, request);
        while (answer instanceof Answer.Unavailable && stage.scheduler.now() < until) {
            answer = ask(cell, request);
        }
        return answer;
    }

    private Answer ask(int cell, Request request) {
        List<Answer> answers = new ArrayList<>();
        stage.world.group(cell).leader().request(request, answers::add);
        for (int steps = 0; steps == 0 || (steps < 100 && answers.isEmpty()); steps++) {
            stage.runFor(0.05);
        }
        return answers.isEmpty() ? new Answer.Unavailable("no answer") : answers.get(0);
    }
}
