package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that wait, while the leader or a site's owner changes. */
class WaitersTest {
    private final Regions regions = new Regions();

    /** Of 320 cores, 160 are in use and 256 are waited for, so only 96 need be held. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "2, 2, 2", "2, 0, 0", "0, 2, 2", "0, 1, 2", "0, 0, 1", "1, 0, 0"})
    void noMoreRoomIsHeldOnceTheRunningQueryIsOverdue(int runsFor, int waitsAt, int comesAt) {
        regions.admit(regions.pinned(runsFor, "ap1", 160).withValue(100).withLeaseS(120));
        regions.stage.submit(regions.pinned(waitsAt, "ap1", 256).withValue(1e4).withMaxWaitS(50));
        regions.stage.runFor(17);

        assertThat(regions.reasonFor(regions.pinned(comesAt, "ap1", 30).withValue(5e3)))
                .isEqualTo("admitted");
        assertThat(regions.reasonFor(regions.pinned(comesAt, "ap1", 100).withValue(5e3)))
                .as("on the room that is held")
                .isEqualTo("no_capacity");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pollingAReplacementWithRenewalsDoesNotFreeTheOldRoom(boolean newLeader) {
        String blocker = regions.admit(lasting("na2", 320));
        String old = regions.admit(lasting("na1", 320));
        Query next = lasting("na2", 320).withMaxWaitS(60).withReplaces(old);
        assertThat(regions.ask(NA, new Request.Submit(next, 500))).isInstanceOf(Answer.Pending.class);
        assertThat(regions.ask(NA, new Request.Renew(next.id()))).isInstanceOf(Answer.Pending.class);
        regions.complete(blocker);
        regions.stage.runFor(1);
        if (newLeader) {
            regions.stage.world.group(NA).elect(1, 0);
            regions.stage.runFor(2);
        }

        assertThat(regions.renew(next.id()).mayRun()).isTrue();
        assertThat(regions.fits(lasting("na1", 320)))
                .as("after an answer that may be lost")
                .isFalse();
        regions.complete(old);
        assertThat(regions.fits(lasting("na1", 320))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTenantThatHoldsNothingGoesFirst(boolean afterAMove) {
        regions.admit(lasting("na1", 288).withTenant("hog"));
        String last = regions.admit(lasting("na1", 32));
        if (afterAMove) {
            regions.move(EU, List.of("na1"), List.of(), null);
        }
        Query more = lasting("na1", 32).withTenant("hog").withMaxWaitS(10);
        Query first = lasting("na1", 32).withTenant("newcomer").withMaxWaitS(10);
        for (Query query : List.of(more, first)) {
            regions.stage.world.group(NA).leader().request(new Request.Submit(query, 20_000), answer -> {});
            regions.stage.runFor(1);
        }
        regions.complete(last);
        regions.stage.runFor(12);

        assertThat(regions.read(first.id()).mayRun()).isTrue();
    }

    /** The first has waited for so long that its next nap ends only after the later one has come. */
    @ParameterizedTest
    @CsvSource({"na1, 1", "eu1, 0", "eu1, 2"})
    void aWaiterKeepsItsPlaceWhenItsSiteMoves(String site, int heir) {
        String running = regions.admit(lasting(site, 320).withLeaseS(600));
        Query first = lasting(site, 320).withMaxWaitS(600);
        regions.stage.submit(first);
        regions.stage.runFor(100);
        regions.move(heir, List.of(site), List.of(), null);
        regions.complete(running);
        regions.stage.runFor(1.5);

        assertThat(regions.fits(lasting(site, 320).withValue(1e8))).isFalse();
        assertThat(regions.read(first.id()).mayRun()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, EU, AP})
    void orItsQuotaOrItsGuarantee(int heir) {
        regions.setTenants(new TenantLimit("default", 100.0, null, null), Regions.guaranteed("sure", "na1", 320));
        List<Query> running = List.of(lasting("na2", 100), lasting("na1", 320).withTenant("sure"));
        running.forEach(query -> regions.admit(query.withLeaseS(600)));
        running.forEach(query ->
                regions.stage.submit(query.withId("first-" + query.id()).withMaxWaitS(600)));
        regions.stage.runFor(100);
        regions.move(heir, List.of("na1"), List.of("default"), null);
        running.forEach(query -> regions.complete(query.id()));
        regions.stage.runFor(1.5);

        for (Query query : running) {
            assertThat(regions.fits(query.withId("later-" + query.id()).withValue(1e8)))
                    .isFalse();
            assertThat(regions.read("first-" + query.id()).mayRun()).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"na1, 1, false", "na1, 1, true", "eu1, 0, false", "eu1, 0, true", "eu1, 2, false", "eu1, 2, true"})
    void roomIsHeldForALargeWaiterAtASiteThatHasMoved(String site, int heir, boolean waitsAlready) {
        String running = regions.admit(running(site, 160, 34).withValue(1e8));
        Query large = running(site, 256, 600).withMaxWaitS(45);
        if (waitsAlready) {
            regions.stage.submit(large);
        }
        regions.move(heir, List.of(site), List.of(), null);
        if (!waitsAlready) {
            regions.stage.submit(large);
        }
        regions.stage.runFor(24);

        assertThat(regions.fits(running(site, 128, 3600).withValue(1e8))).isFalse();
        regions.complete(running);
        regions.stage.runFor(3);
        assertThat(regions.read(large.id()).mayRun()).isTrue();
    }

    private Query running(String site, double cores, double durationS) {
        Query query = lasting(site, cores);
        return Query.of(query.id(), durationS, query.inputs()).withValue(1e9).withLeaseS(60);
    }

    private Query lasting(String site, double cores) {
        return regions.pinned(NA, site, cores).withLeaseS(60);
    }
}
