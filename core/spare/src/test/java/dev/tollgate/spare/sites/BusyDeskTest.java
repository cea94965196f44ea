package dev.tollgate.spare.sites;

import static dev.tollgate.spare.sites.TwoSites.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a node with many queries on spare sends for them. */
class BusyDeskTest {
    private static final int COUNT = SpeedDesk.MANY_QUERIES;

    private final TwoSites world = new TwoSites(10 * COUNT);

    @Test
    void leasesAreCheckedTogetherAndReadOnlyRarely() {
        holdMany("a", 10);
        world.run(6 * SECOND);

        assertThat(world.leasesRead).isEmpty();
        assertThat(world.leasesChecked).hasSize(3).allMatch(ids -> ids.size() == COUNT);

        world.run(3 * SECOND);
        assertThat(world.leasesRead).hasSize(COUNT);
    }

    @Test
    void rigidWorkIsStillReadEachTime() {
        world.holdRigid("rigid", "x", 1, 1, Map.of("a", 10L));
        world.run(6 * SECOND);

        assertThat(world.leasesRead).isEqualTo(List.of("rigid", "rigid", "rigid"));
        assertThat(world.leasesChecked).isEmpty();
    }

    @Test
    void onlyASiteThatGrantsEverythingIsAskedHalfAsOften() {
        holdMany("a", 10);
        holdMany("b", 1000);
        world.run(2 * SECOND);
        world.claimsSentTo.clear();

        world.run(10 * SECOND, () -> {
            assertThat(world.speed("a7")).isEqualTo(1);
            assertThat(world.lastAnswer("a7").validS()).isGreaterThanOrEqualTo(1.9);
        });

        assertThat(world.claimsSentTo).isEqualTo(Map.of("a", 20 * COUNT, "b", 40 * COUNT));
    }

    @Test
    void spareIsStillTakenBackInTime() {
        holdMany("a", 10);
        world.run(2 * SECOND);

        world.reservedBy.get("owner").put("a", TwoSites.CORES);
        world.run(3 * SECOND / 2);

        for (int query = 0; query < COUNT; query++) {
            assertThat(world.speed("a" + query)).isZero();
        }
    }

    private void holdMany(String site, long millicores) {
        for (int query = 0; query < COUNT; query++) {
            world.hold(site + query, "x", 1 + query, 0, Map.of(site, millicores));
        }
    }
}
