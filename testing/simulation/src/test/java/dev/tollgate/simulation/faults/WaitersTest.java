package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Query;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that wait, while the leader or a site's owner changes. */
class WaitersTest {
    private final Regions regions = new Regions();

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

    private Query lasting(String site, double cores) {
        return regions.pinned(NA, site, cores).withLeaseS(60);
    }
}
