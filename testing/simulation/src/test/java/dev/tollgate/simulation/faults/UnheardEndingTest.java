package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Request;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder goes on with its query for as long as it has not heard that another has ended it. NA owns the site. */
class UnheardEndingTest {
    private final Regions regions = new Regions();

    @ParameterizedTest
    @ValueSource(ints = {NA, AP})
    void theRoomIsKeptThroughARestartUntilThePromiseRunsOut(int home) {
        cancelledByAnother(home);
        regions.stage.runFor(60);
        regions.stage.world.group(home).restore();
        regions.stage.world.group(home).elect(1, 0);
        regions.stage.runFor(525);
        assertThat(regions.fits(regions.pinned(EU, "na2", 1))).isFalse();
        regions.stage.runFor(20);
        assertThat(regions.fits(regions.pinned(EU, "na2", 320))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, AP})
    void aWaiterGetsTheRoomAsSoonAsTheHolderHasStopped(int home) {
        String id = cancelledByAnother(home);
        Query waiter = regions.pinned(EU, "na2", 320).withMaxWaitS(60);
        regions.ask(waiter.id(), new Request.Submit(waiter, 1000));
        assertThat(regions.stage.world.group(EU).find(waiter.id())).isNull();

        regions.ask(id, new Request.Complete(id, null, "first"));
        regions.admit(waiter);
        assertThat(regions.read(id).lease().state()).isEqualTo(Lease.State.CANCELLED);
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, AP})
    void theOwnerLeavesTheRoomOutThoughTheHoldersCellIsCutOff(int asker) {
        cancelledByAnother(EU);
        regions.cutOff(EU);
        regions.stage.runFor(500);
        assertThat(regions.fits(regions.pinned(asker, "na2", 1))).isFalse();
    }

    private String cancelledByAnother(int home) {
        String id = regions.admit(Holder.named(regions.pinned(home, "na2", 320).withLeaseS(600), "first"));
        regions.ask(id, new Request.Cancel(id));
        assertThat(regions.read(id).lease().state()).isEqualTo(Lease.State.CANCELLED);
        return id;
    }
}
