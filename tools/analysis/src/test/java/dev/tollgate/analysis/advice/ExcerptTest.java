package dev.tollgate.analysis.advice;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExcerptTest {
    private static final int DAY_S = 86_400;
    private static final TenantLimit PLAIN = TenantLimit.named("t").build();
    private static final Query QUERY =
            Query.of("q", 60, List.of(Input.of(List.of("a"), 0, 1))).withTenant("t");

    @Test
    void aLullIsCutOnlyIfNothingCanLastThroughIt() {
        assertThat(secondArrivalS(PLAIN, QUERY)).isEqualTo(15);
        assertThat(secondArrivalS(PLAIN.toBuilder().maxDailyCoreHours(4.0).build(), QUERY))
                .isEqualTo(DAY_S);
        assertThat(secondArrivalS(PLAIN.toBuilder().preemptible(true).build(), QUERY))
                .isEqualTo(DAY_S);
        assertThat(secondArrivalS(PLAIN, QUERY.withPreemptible(true))).isEqualTo(DAY_S);
        assertThat(secondArrivalS(PLAIN, QUERY.withFinishWithinS(600.0).withMaxWaitS(1)))
                .isEqualTo(605);
    }

    private static double secondArrivalS(TenantLimit tenant, Query query) {
        Excerpt excerpt =
                new Excerpt(Estate.of(new Topology(List.of(new Site("a", "r", 1, 8)), List.of(), List.of(tenant))));
        excerpt.add(new TraceLine(0, 10, query));
        excerpt.add(new TraceLine(DAY_S, 10, query.withId("next")));
        return excerpt.lines().get(1).atS();
    }
}
