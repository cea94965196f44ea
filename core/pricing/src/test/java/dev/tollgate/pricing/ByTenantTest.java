package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ByTenantTest {

    @Test
    void aFloodOfNewNamesPushesOutOnlyTenantsThatHaveGoneQuiet() {
        ByTenant<int[]> counts = new ByTenant<>(() -> new int[1]);
        counts.forUpdate("quiet")[0]++;
        for (int name = 0; name < 50_000; name++) {
            counts.forUpdate(name % 1000 == 0 ? "busy" : "once" + name)[0]++;
        }
        assertThat(counts.get("quiet")).isNull();
        assertThat(counts.get("busy")).containsExactly(50);
    }
}
