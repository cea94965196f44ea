package dev.tollgate.analysis.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the report blames, and what it tries, when a limit of the tenant {@code team} or its department is in the way. */
class TenantLimitsReportTest {
    private static final Query TEN_CORES = Query.builder("q", 50, List.of(Input.of(List.of("a"), 0, 10)))
            .tenant("team")
            .computeSites(List.of("a"))
            .build();

    @Test
    void aDepartmentsQuotaCountsWhatItKeepsForGuarantees() {
        Report report = report(
                "{name: dept, max_cores: 100}, {name: team, parent: dept}, {name: dash, parent: dept, guaranteed_cores: {b: 80}}",
                every(20, 12, TEN_CORES));

        assertThat(report.changes().best())
                .extracting(Report.Change::description)
                .containsExactlyInAnyOrder(
                        "Raise the max_cores of the tenant dept from 100 to 138",
                        "Lower the guaranteed_cores at b of the tenant dash from 80 to 0");
    }

    @Test
    void coreHoursAreNamedAndNotSizedOnMinutes() {
        Report report = report("{name: team, max_daily_core_hours: 0.5}", every(20, 12, TEN_CORES));

        assertThat(report.runs().get(0).causes())
                .extracting(Obstacles.Cause::name)
                .containsExactly("core_hours");
        assertThat(report.changes().tooShortForBudget()).isTrue();
        assertThat(report.changes().tried()).noneMatch(change -> change.contains("max_daily_core_hours"));
    }

    @Test
    void theWantedCoreHoursAreThoseOfAdmittedAndRefusedQueries() {
        Obstacle budget = report("{name: team, max_daily_core_hours: 1.1}", every(60, 18, TEN_CORES))
                .runs()
                .get(0)
                .obstacles()
                .get(0);

        assertThat(budget.wanted()).isEqualTo(18 * 10 * 50 / 3600.0);
    }

    @Test
    void anInheritedCapIsLiftedWhereItIsSet() {
        Report report = report("{name: dept, max_lease_s: 5}, {name: team, parent: dept}", every(20, 3, TEN_CORES));

        assertThat(report.changes().best())
                .extracting(Report.Change::description)
                .containsExactly("Remove the max_lease_s of the tenant dept");
    }

    @Test
    void aQueryThatIsCutShortIsBlamedOnItsLimit() {
        Report report = report("{name: dept, max_run_s: 10}, {name: team, parent: dept}", every(20, 3, TEN_CORES));

        assertThat(report.totals().get(0).refusedPercent()).isEqualTo(100);
        assertThat(report.runs().get(0).causes())
                .extracting(Obstacles.Cause::name)
                .containsExactly("max_run_s");
        assertThat(report.changes().best())
                .extracting(Report.Change::description)
                .containsExactly("Remove the max_run_s of the tenant dept");
    }

    private static List<TraceLine> every(int gapS, int count, Query query) {
        return IntStream.range(0, count)
                .mapToObj(n -> new TraceLine(n * gapS, query.durationS(), query.withId("q" + n)))
                .toList();
    }

    private static Report report(String tenants, List<TraceLine> trace) {
        String yaml = """
                sites:
                  - {name: a, region: r, servers: 1, cores_per_server: 100}
                  - {name: b, region: r, servers: 1, cores_per_server: 100}
                links: [{a: a, b: b, gbps: 10, usd_per_gb: 0.02, rtt_ms: 2}]
                tenants: [%s]
                """.formatted(tenants);
        ReportScenario now = ReportScenario.of(
                Documents.parse(yaml.getBytes(StandardCharsets.UTF_8), Topology.class),
                ReplayOptions.named("tollgate"));
        Comparison comparison = new Comparison(trace, line -> {});
        return comparison.report(
                "", now, false, comparison.record(Map.of("now", now), ReplayObserver.NONE), null, null);
    }
}
