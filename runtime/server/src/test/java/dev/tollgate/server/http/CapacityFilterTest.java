package dev.tollgate.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.status.CellReport;
import dev.tollgate.formats.Json;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.CapacityView.LoanView;
import dev.tollgate.model.CapacityView.ResourceView;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapacityFilterTest {
    private static final long ALL = Long.MAX_VALUE;
    private static final String TOPOLOGY = """
            {"sites": [{"name": "a", "region": "r", "servers": 1, "cores_per_server": 8},
                       {"name": "b", "region": "r", "servers": 1, "cores_per_server": 8}],
             "links": [{"a": "a", "b": "b", "gbps": 1, "usd_per_gb": 0, "rtt_ms": 1}],
             "tenants": [{"name": "a", "max_cores": 1}, {"name": "x:a", "max_cores": 2, "guaranteed_cores": {"a": 1}}]}""";

    private final Estate estate;
    private final CapacityView view;

    CapacityFilterTest() throws IOException {
        estate = new Estate(ClusterConfig.found(Json.STRICT.readValue(TOPOLOGY, Topology.class)));
        CapacityView idle = CellReport.merge(estate, List.of());
        view = new CapacityView(
                idle.resources().stream()
                        .map(one -> one.name().equals("cores:x:a")
                                ? new ResourceView(one.name(), 2000, 2000, 1, 0, 0, "r", true)
                                : one)
                        .toList(),
                idle.cells(),
                List.of(LoanView.fromOwner("b", "r", "s", 1, null)));
    }

    @Test
    void eachFilterKeepsItsOwnResources() {
        assertThat(names(new CapacityFilter(Resource.Kind.LINK, null, null, ALL, ALL, 0)))
                .containsExactly("a>b", "b>a");
        assertThat(names(new CapacityFilter(null, "b", null, ALL, ALL, 0))).containsExactly("b", "a>b", "b>a");
        assertThat(names(new CapacityFilter(null, null, "a", ALL, ALL, 0))).containsExactly("cores:a");
        assertThat(names(new CapacityFilter(null, null, "x:a", ALL, ALL, 0)))
                .containsExactlyInAnyOrder("cores:x:a", "guaranteed:a:x:a");
        assertThat(names(new CapacityFilter(null, null, null, 1, ALL, 0)))
                .containsExactly("a", "b", "a>b", "b>a", "cores:x:a");
        assertThatThrownBy(() -> names(new CapacityFilter(null, "fra", null, ALL, ALL, 0)))
                .hasMessageContaining("fra");
    }

    @Test
    void pagesOfAnySizeHaveEachResourceAndLoanOnce() {
        for (int limit = 1; limit <= view.resources().size() + 1; limit++) {
            List<ResourceView> resources = new ArrayList<>();
            List<LoanView> loans = new ArrayList<>();
            for (String cursor = "0"; cursor != null; ) {
                CapacityFilter.Page page =
                        new CapacityFilter(null, null, null, ALL, limit, Long.parseLong(cursor)).apply(view, estate);
                assertThat(page.view().resources()).hasSizeBetween(1, limit);
                resources.addAll(page.view().resources());
                loans.addAll(page.view().loans());
                cursor = page.next();
            }
            assertThat(resources).isEqualTo(view.resources());
            assertThat(loans).isEqualTo(view.loans());
        }
    }

    @Test
    void withNoFilterTheBodyIsTheWholeView() {
        assertThat(Json.text(new CapacityFilter(null, null, null, ALL, ALL, 0).apply(view, estate)))
                .isEqualTo(Json.text(view));
    }

    private List<String> names(CapacityFilter filter) {
        return filter.apply(view, estate).view().resources().stream()
                .map(ResourceView::name)
                .toList();
    }
}
