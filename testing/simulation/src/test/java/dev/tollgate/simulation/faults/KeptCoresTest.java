package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A department has 10 cores. Its dashboards are guaranteed 3 at na0, and its reports 2 at eu0. */
class KeptCoresTest {
    private final Regions regions = new Regions(
            TenantLimit.named("dept").maxCores(10.0).build(),
            TenantLimit.named("dashboards")
                    .parent("dept")
                    .guaranteedCores(Map.of("na0", 3.0))
                    .build(),
            TenantLimit.named("reports")
                    .parent("dept")
                    .guaranteedCores(Map.of("eu0", 2.0))
                    .build(),
            TenantLimit.named("batch").parent("dept").build());

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noBatchShutsASiblingOutOfItsGuarantee(boolean preemptible) {
        int admitted = 0;
        for (int count = 0; count < 12; count++) {
            admitted += regions.submit(query("batch", count % 3, 1).withPreemptible(preemptible))
                            .mayRun()
                    ? 1
                    : 0;
        }

        assertThat(admitted).isEqualTo(5);
        regions.admit(query("dashboards", NA, 3));
        regions.admit(query("reports", EU, 2));
        assertThat(regions.reasonFor(query("dashboards", NA, 1))).isEqualTo("over_quota");
    }

    @Test
    void aGuaranteedTenantHasTheRestTooButNotItsSiblingsPart() {
        Decision.Rejection tooLarge =
                (Decision.Rejection) regions.submit(query("dashboards", AP, 9)).decision();
        assertThat(tooLarge.retryable()).isFalse();
        assertThat(tooLarge.message()).contains("less the guarantees");

        regions.admit(query("dashboards", AP, 8));
        regions.admit(query("reports", EU, 2));
    }

    @Test
    void aQueryThatWaitsBesideAFullBatchIsAdmittedAsItsOwnTenantMakesRoom() {
        regions.admit(query("batch", AP, 5));
        regions.admit(query("dashboards", NA, 3).withLeaseS(2));
        long before = regions.stage.world.scheduler().now();

        regions.admit(query("dashboards", NA, 3).withMaxWaitS(9));
        assertThat(regions.stage.world.scheduler().now() - before).isLessThan(3_000_000);
    }

    @Test
    void aShrinkGivesBackTheRestFirst() {
        String old = regions.admit(query("dashboards", NA, 8));
        regions.editSite("na0", 1, Site.State.DRAINING);
        regions.admit(query("dashboards", NA, 4).withReplaces(old));
        regions.complete(old);

        assertThat(regions.reasonFor(query("batch", AP, 5))).isEqualTo("over_quota");
        regions.admit(query("batch", AP, 4));
    }

    private Query query(String tenant, int home, double cores) {
        return regions.pinned(home, List.of("na0", "eu0", "ap0").get(home), cores)
                .withTenant(tenant)
                .withLeaseS(60);
    }
}
