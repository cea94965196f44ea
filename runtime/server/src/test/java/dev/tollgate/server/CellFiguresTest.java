package dev.tollgate.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.status.CellReport;
import dev.tollgate.ledger.Tally;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CellFiguresTest {
    @Test
    void manyQuotasGiveBoundedSeriesThatKeepTheSitesAndWhatIsInUse() {
        List<TenantLimit> tenants = IntStream.range(0, 1000)
                .mapToObj(number -> new TenantLimit("t" + number, 1.0, 1.0, null))
                .toList();
        Estate estate =
                new Estate(ClusterConfig.found(new Topology(List.of(new Site("a", "r", 1, 8)), List.of(), tenants)));
        int count = estate.resourceCount();
        long[] none = new long[count];
        long[] reserved = new long[count];
        reserved[estate.resourceIndex("cores:t999")] = 1;
        CellReport report = new CellReport(
                0,
                "leader",
                new Tally(0, 0, 0),
                1,
                0,
                List.of(),
                reserved,
                none,
                none,
                new double[count],
                new boolean[count],
                List.of(),
                none,
                none,
                none,
                List.of(),
                List.of(),
                null,
                0,
                0,
                List.of(),
                null,
                none);

        List<MetricSnapshot> metrics = new CellFigures(estate, report).all();

        assertThat(metrics)
                .filteredOn(metric -> metric.getMetadata().getName().matches("tollgate_resource_(?!lent).*"))
                .hasSize(7)
                .allSatisfy(metric -> assertThat(metric.getDataPoints())
                        .extracting(point -> point.getLabels().get("resource"))
                        .hasSize(1001)
                        .contains("a", "cores:t999"));
    }
}
