package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Weights beside guarantees and preemptible work, at two sites of 100 cores. */
class WeightsTest {
    private static final double LONG_S = 1000;

    @Test
    void aWaitingSiblingKeepsNoTenantFromItsOwnGuarantee() {
        OneCell cell = cellOf(
                TenantLimit.named("dept").maxCores(100.0).build(),
                TenantLimit.named("dash")
                        .parent("dept")
                        .guaranteedCores(Map.of("a", 50.0))
                        .build(),
                TenantLimit.named("batch").parent("dept").weight(4.0).build());
        cell.submit(0, job("runs", "batch", 50, "b"), LONG_S);
        cell.submit(0, job("first", "dash", 25, "a"), LONG_S);
        cell.submit(1, job("waits", "batch", 40, "b").withMaxWaitS(600), LONG_S);
        cell.submit(3, job("second", "dash", 10, "a"), LONG_S);
        cell.runUntil(4);

        assertThat(cell.results).doesNotContainKey("waits");
        assertThat(isAdmitted(cell, "second")).isTrue();
    }

    @Test
    void noRoomIsKeptForWaitingPreemptibleWork() {
        OneCell cell = cellOf(TenantLimit.named("urgent").weight(1.0).build());
        cell.submit(0, job("first", "urgent", 55, "a"), LONG_S);
        cell.submit(1, rigid("waits", "batch", 60).withMaxWaitS(600), LONG_S);
        cell.submit(3, job("second", "urgent", 1, "a"), LONG_S);
        cell.runUntil(4);

        assertThat(cell.results).doesNotContainKey("waits");
        assertThat(isAdmitted(cell, "second")).isTrue();
    }

    @Test
    void rigidWorkCountsAgainstItsTenantsPartButNotAgainstItsOwnReplacement() {
        OneCell cell = cellOf(TenantLimit.named("heavy").weight(3.0).build());
        cell.submit(0, job("all", "heavy", 100, "a").withPreemptible(true).withValue(1e5), LONG_S);
        IntStream.range(0, 10).forEach(at -> cell.submit(1 + at, rigid("job" + at, "light", 10), LONG_S));
        cell.submit(12, rigid("larger", "light", 15).withReplaces("job0"), LONG_S);
        cell.runUntil(13);

        assertThat(IntStream.range(0, 10).filter(at -> isAdmitted(cell, "job" + at)))
                .containsExactly(0, 1);
        assertThat(isAdmitted(cell, "larger")).isTrue();
    }

    private static boolean isAdmitted(OneCell cell, String id) {
        return cell.results.get(id).decision() instanceof Decision.Admission;
    }

    private static OneCell cellOf(TenantLimit... tenants) {
        return new OneCell(
                new Topology(
                        List.of(new Site("a", "r", 1, 100), new Site("b", "r", 1, 100)),
                        List.of(new Link("a", "b", 100, 1, 10)),
                        List.of(tenants)),
                LearnedPricing.policy());
    }

    private static Query rigid(String id, String tenant, double cores) {
        return job(id, tenant, cores, "a").withValue(1).withPreemptible(true).withCanSlow(false);
    }

    private static Query job(String id, String tenant, double cores, String site) {
        return Query.of(id, LONG_S, List.of(new Input("", List.of(site), 0, cores, 0, false, null, List.of(site))))
                .withTenant(tenant)
                .withValue(1000);
    }
}
