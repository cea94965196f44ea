package dev.tollgate.spare.sites;

import static dev.tollgate.spare.sites.TwoSites.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Placement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a node asks of their homes, to learn that queries on spare have ended elsewhere. */
class LeaseWatchTest {
    private static final int COUNT = 50;

    private final TwoSites world = new TwoSites();

    @Test
    void leasesAreCheckedTogetherAndReadOnlyRarely() {
        for (int query = 0; query < COUNT; query++) {
            world.hold("q" + query, "x", 1 + query, 0, Map.of("a", 10L));
        }
        world.run(11 * SECOND / 2);

        assertThat(world.leasesRead).isEmpty();
        assertThat(world.leasesChecked).hasSize(3).allMatch(ids -> ids.size() == COUNT);

        world.run(3 * SECOND);
        assertThat(world.leasesRead).hasSize(COUNT);
    }

    @Test
    void rigidWorkIsReadEachTime() {
        world.holdRigid("rigid", "x", 1, 1, Map.of("a", 10L));
        world.run(6 * SECOND);

        assertThat(world.leasesRead).isEqualTo(List.of("rigid", "rigid", "rigid"));
        assertThat(world.leasesChecked).isEmpty();
    }

    @Test
    void soIsAShortLease() {
        SpeedDesk desk = world.desks.get("x");
        Placement.Reserved needs = new Placement.Reserved(Map.of("a", 10L), Map.of());
        desk.keep("short", "t", 1, 0, needs, world.now + 4 * SECOND, world.now);
        world.run(2 * SECOND, () -> desk.claim("short", world.now, speed -> {}));

        assertThat(world.leasesRead).containsExactly("short");
        assertThat(world.leasesChecked).isEmpty();
    }
}
