package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Request;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.replay.world.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long lease on a borrowed site is pinned while it is booked. The times are virtual. */
class LongLeaseWaitTest {
    private final Regions regions = new Regions();
    private final Stage stage = regions.stage;

    @ParameterizedTest
    @ValueSource(doubles = {61, 84, 88, 92, 3600, 86_400})
    void itIsPromisedInFullAndWaitsNoLongerThanAFirstLoan(double leaseS) {
        long firstLoan = waitFor(regions.pinned(AP, "eu1", 1));
        stage.runFor(3);
        assertThat(waitFor(regions.pinned(AP, "eu1", 1).withLeaseS(leaseS)))
                .isLessThanOrEqualTo(firstLoan + 20 * Scheduler.MILLISECOND);
    }

    @Test
    void anOwnerThatFallsSilentDoesNotCostItTheAdmission() {
        regions.admit(regions.pinned(AP, "eu1", 1));
        stage.runFor(2);
        stage.world.group(EU).leader().setHearsMessages(false);
        QueryRecord record = regions.submit(regions.pinned(AP, "eu1", 1).withLeaseS(3600));
        assertThat(record.mayRun()).isTrue();
        assertThat(record.lease().remainingS()).isBetween(60.0, 90.0);
    }

    @Test
    void aBookingThatIsGivenUpLeavesNoPin() {
        regions.admit(regions.pinned(AP, "eu1", 1));
        Query query = regions.pinned(AP, "eu1", 1).withLeaseS(3600);
        stage.world.group(AP).leader().request(new Request.Submit(query, 10_000), answer -> {});
        stage.runFor(0.03);
        regions.ask(query.id(), new Request.Cancel(query.id()));
        boolean wasPinned = false;
        for (int step = 0; step < 100; step++) {
            stage.runFor(0.01);
            wasPinned |= !pinsAtOwner().isEmpty();
        }
        assertThat(wasPinned).isTrue();
        assertThat(pinsAtOwner()).isEmpty();
    }

    private long waitFor(Query query) {
        long askedAt = stage.scheduler.now();
        assertThat(regions.submit(query).lease().remainingS()).isGreaterThan(0.99 * query.leaseS());
        return stage.scheduler.now() - askedAt;
    }

    private List<TermRequest.Pin> pinsAtOwner() {
        return stage.world
                .group(EU)
                .books()
                .loans()
                .terms()
                .grantedTo(AP)
                .request()
                .pins();
    }
}
