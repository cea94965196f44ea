package dev.tollgate.analysis.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.formats.Documents;
import dev.tollgate.formats.TraceReader;
import dev.tollgate.model.Estate;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadTest {
    @Test
    void everyShapeIsReadBackAsItWasMade(@TempDir Path folder) throws IOException {
        for (String name : Shapes.names()) {
            Workload workload = Workload.of(name, 5).withPerMinute(600).withSeconds(20);
            assertThat(workload.write(folder)).isBetween(140L, 260L);
            assertThat(TraceReader.readAll(folder.resolve("trace.jsonl"))).isEqualTo(lines(workload));
            assertThat(Documents.read(folder.resolve("topology.json"), Topology.class))
                    .isEqualTo(workload.topology());
        }
    }

    @Test
    void seedsDiffer() {
        assertThat(lines(Workload.of("day", 1).withSeconds(5)))
                .isNotEqualTo(lines(Workload.of("day", 2).withSeconds(5)));
    }

    @Test
    void theLoadIsKeptAtAnyRate() {
        for (double perMinute : new double[] {2000, 200_000}) {
            double seconds = 60_000 * 60 / perMinute;
            Workload workload =
                    Workload.of("day", 3).withLoad(0.5).withPerMinute(perMinute).withSeconds(seconds);
            double coreS = lines(workload).stream()
                    .mapToDouble(line -> line.runsS() * line.query().cores())
                    .sum();
            assertThat(coreS / (12 * 9600 * seconds)).isBetween(0.47, 0.53);
        }
    }

    @Test
    void someSitesSendTheirPartOfTheWhole() {
        Workload workload = Workload.of("day", 3).withPerMinute(60_000).withSeconds(60);
        Set<String> sites = Set.of("fra", "sin");
        long inWhole = lines(workload).stream()
                .filter(line -> sites.contains(QueryId.siteOf(line.query().id())))
                .count();
        assertThat(workload.sentFrom(sites))
                .hasSizeBetween((int) (0.95 * inWhole), (int) (1.05 * inWhole))
                .allMatch(line -> sites.contains(QueryId.siteOf(line.query().id())));
    }

    @Test
    void aStormComesWithinOneSecond() {
        assertThat(lines(Workload.of("storm", 3).withSeconds(610)).stream()
                        .filter(line -> line.atS() >= 600 && line.atS() < 601)
                        .count())
                .isBetween(4700L, 5400L);
    }

    @Test
    void aRaidComesFromOneTenantInOneRegion() {
        Workload workload = Workload.of("raids", 3).withSeconds(201);
        Map<String, String> regions = workload.topology().sites().stream().collect(toMap(Site::name, Site::region));
        Map<String, Long> senders = lines(workload).stream()
                .filter(line -> line.atS() >= 200)
                .collect(groupingBy(
                        line -> line.query().tenant() + regions.get(line.query().resultSite()), counting()));
        assertThat(Collections.max(senders.values()))
                .isGreaterThan(
                        senders.values().stream().mapToLong(Long::longValue).sum() * 2 / 3);
    }

    @Test
    void gustsComeAtUnevenGaps() {
        BurstSeries series =
                new BurstSeries(Shapes.named("gusts").pace().bursts().get(0), new Dice(3));
        DoubleSummaryStatistics gapsS = new DoubleSummaryStatistics();
        for (double endS = 0; gapsS.getCount() < 1000; ) {
            double startS = series.nextChangeS(endS);
            gapsS.accept(startS - endS);
            endS = series.nextChangeS(startS);
        }
        assertThat(gapsS.getMin()).isLessThan(10);
        assertThat(gapsS.getMax()).isGreaterThan(1000);
    }

    @Property(tries = 40, seed = "1")
    void anyEstateIsConnectedAndGetsQueriesForItsSites(
            @ForAll Estates.Graph graph, @ForAll @IntRange(min = 1, max = 60) int sites, @ForAll long seed) {
        Topology topology = Estates.synthetic(new Estates.Plan(graph, sites, 100, 0.8, 1), seed);
        Set<String> reached = new HashSet<>(Set.of(topology.sites().get(0).name()));
        for (int round = 0; round < sites; round++) {
            topology.links().stream()
                    .filter(link -> reached.contains(link.a()) || reached.contains(link.b()))
                    .forEach(link -> reached.addAll(List.of(link.a(), link.b())));
        }
        assertThat(reached).hasSize(sites);
        Estate estate = Estate.of(topology);
        Workload.of("storm", seed).on(topology).withSeconds(2).forEach(line -> estate.checkSites(line.query()));
    }

    @Test
    void badSettingsNameTheField() {
        assertThatThrownBy(() -> Workload.of("night", 1)).hasMessageContaining("calm, day");
        assertThatThrownBy(() -> Workload.of("day", 1).withPerMinute(0)).hasMessageContaining("per_minute");
        assertThatThrownBy(() -> Workload.of("day", 1).onSites(0)).hasMessageContaining("sites");
    }

    private static List<TraceLine> lines(Workload workload) {
        List<TraceLine> lines = new ArrayList<>();
        workload.forEach(lines::add);
        return lines;
    }
}
