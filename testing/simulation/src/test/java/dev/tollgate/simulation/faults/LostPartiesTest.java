package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The loss of a cell that no longer has a part in a loan should cost the others nothing. */
class LostPartiesTest {
    private final Regions regions = new Regions();

    @Test
    @KnownBug("KN27")
    void aLeaseOutlivesTheOldOwnerOfItsSite() {
        String id = regions.admit(regions.pinned(NA, "eu1", 10).withLeaseS(30));
        regions.move(AP, List.of("eu1"), List.of(), null);
        regions.stage.world.group(EU).stop();

        assertThat(regions.keeps(id, 150)).as("the lease goes on").isTrue();
    }

    @Test
    @KnownBug("KN39")
    void theRoomComesBackIfItsBorrowerIsLostJustAfterTheRelease() {
        String id = regions.admit(regions.pinned(EU, "na1", 320).withLeaseS(86_400));
        regions.stage.runFor(10);
        regions.complete(id);
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(200);

        assertThat(regions.fits(regions.pinned(NA, "na1", 320)))
                .as("the room is back")
                .isTrue();
    }
}
