package dev.tollgate.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.ActivityView;
import dev.tollgate.model.ActivityView.TenantUse;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergedDaysTest {
    private static final long[] SLOTS = new long[ActivityView.SLOTS];
    private static final TenantUse USE = new TenantUse("t999", 1, 5, 0, 3, Map.of(), 0, SLOTS, SLOTS, null);

    @Test
    void amongManyTenantsTheBusiestAreKeptWithTheirTotalsOverAllCells() {
        List<TenantUse> tenants = merged(USE.withoutSlots(), name -> true);
        assertThat(tenants)
                .hasSize(200)
                .allSatisfy(use -> assertThat(use.meanMillicores()).isEmpty());
        assertThat(tenants.get(0).tenant()).isEqualTo("t999");
        assertThat(tenants.get(0).admitted()).isEqualTo(6);
    }

    @Test
    void amongManyTenantsOneThatIsNamedHasItsCurves() {
        assertThat(merged(USE, "t999"::equals))
                .singleElement()
                .satisfies(use -> assertThat(use.meanMillicores()).hasSize(ActivityView.SLOTS));
    }

    private static List<TenantUse> merged(TenantUse inEachCell, Predicate<String> shown) {
        List<TenantLimit> tenants = IntStream.range(0, 2000)
                .mapToObj(number -> TenantLimit.named("t" + number).build())
                .toList();
        Estate estate =
                new Estate(ClusterConfig.found(new Topology(List.of(new Site("a", "r", 1, 8)), List.of(), tenants)));
        ActivityView day = new ActivityView(
                Instant.EPOCH, 300, Instant.EPOCH, SLOTS, SLOTS, List.of(inEachCell), List.of(), List.of());
        return MergedDays.of(estate, Instant.EPOCH, List.of(day, day), shown, List.of())
                .tenants();
    }
}
