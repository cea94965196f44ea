package dev.tollgate.spare.sites;

import static dev.tollgate.spare.sites.TwoSites.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One node claims for 4,000 queries of 10 millicores, and one rigid job. */
class CrowdedDeskTest {
    private static final int QUERIES = 4000;

    private final TwoSites world = new TwoSites(2 * QUERIES);

    CrowdedDeskTest() {
        world.holdRigid("rigid", "x", 1, 1, Map.of("a", 1000L));
        IntStream.range(0, QUERIES).forEach(at -> world.hold("q" + at, "x", 2 + at, 0, Map.of("a", 10L)));
        world.run(2 * SECOND);
    }

    @Test
    void steadyClaimsSkipEveryOtherRoundAndNoHolderNotices() {
        world.claimsSent.clear();

        world.run(5 * SECOND, () -> assertThat(running()).isEqualTo(QUERIES));

        assertThat(world.claimsSent).hasSize(QUERIES + 1).containsEntry("rigid", 20);
        world.claimsSent.remove("rigid");
        assertThat(world.claimsSent.values()).containsOnly(10);
    }

    @Test
    void aReservationStillSlowsThemWithinTheBound() {
        world.reservedBy.get("owner").put("a", 89_000L);
        world.run(SpareTimes.TAKE_BACK / 2);
        assertThat(running()).isEqualTo(1000);

        world.reservedBy.get("owner").clear();
        world.run(SpareTimes.TAKE_BACK / 2);
        assertThat(running()).isEqualTo(QUERIES);
    }

    private long running() {
        return IntStream.range(0, QUERIES)
                .filter(at -> world.speed("q" + at) > 0)
                .count();
    }
}
