package dev.tollgate.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SizeLimitsTest {
    @Test
    void theMostTenantsWithFourLimitsEachFitThreeHundredSitesInTwentyFourCells() {
        Estate estate = new Estate(ClusterConfig.found(topology(24, 0)).amend(topology(24, Topology.MAX_TENANTS)));
        assertThat(estate.cellCount()).isEqualTo(24);
        assertThat(estate.resourceCount()).isEqualTo(300 + 4 * Topology.MAX_TENANTS);
    }

    @Test
    void oneTenantTooManyIsRefusedWithTheLimit() {
        assertThatThrownBy(() -> topology(24, Topology.MAX_TENANTS + 1)).hasMessageContaining("20000");
    }

    @Test
    void moreTenantsThanTheLastReleaseReadsAreRefusedDuringAnUpgrade() {
        ClusterConfig old = ClusterConfig.found(topology(3, 1000)).foundedAt(FeatureLevel.LAST_RELEASE);
        assertThatThrownBy(() -> old.amend(topology(3, 1001))).hasMessageContaining("at most 1000 until every replica");
    }

    @Test
    void oneCellTooManyIsRefusedAtTheFoundingAndLater() {
        assertThatThrownBy(() -> ClusterConfig.found(topology(101, 0))).hasMessageContaining("at most 100");
        Amendment full = new Amendment(ClusterConfig.found(topology(100, 0)), List.of());
        assertThatThrownBy(() -> full.assign("more", new Assignment(true, List.of("s0"), List.of(), null, null)))
                .hasMessageContaining("at most 100");
    }

    private static Topology topology(int regions, int tenants) {
        return new Topology(
                IntStream.range(0, 300)
                        .mapToObj(site -> new Site("s" + site, "r" + site % regions, 1, 32))
                        .toList(),
                List.of(),
                IntStream.range(0, tenants)
                        .mapToObj(tenant -> new TenantLimit(
                                "tenant-" + tenant, 8.0, 1.0, null, null, null, null, 5.0, 50.0, Map.of()))
                        .toList());
    }
}
