package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.sparktrial.MarkedTables.Table;
import dev.tollgate.sparktrial.RowTap.Sighting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that no row of a restricted table was seen at another site, or routed through one. */
final class ResidencyAudit {
    /** The first is the planted leak. The second has rows that must take the dearer route. */
    static final List<String> PROBES = List.of(
            "SELECT /*+ BROADCAST(u) */ sum(a.id), max(u.s) FROM archive a JOIN unguarded u ON a.k = u.k",
            "SELECT s FROM claims");

    private final Checks checks;
    private final Estate estate;
    private final Path log;
    private final Map<String, String> sitesByHost;
    private final String homeHost;
    private final List<Sighting> inResults = new CopyOnWriteArrayList<>();

    /** The labels of the statements that read no other table. All their routes carry its rows. */
    private final Map<Table, List<String>> readAlone = MarkedTables.RESTRICTED.stream()
            .collect(Collectors.toMap(table -> table, table -> new CopyOnWriteArrayList<>()));

    ResidencyAudit(Processes processes, Checks checks, Estate estate, SparkCluster spark) throws IOException {
        this.checks = checks;
        this.estate = estate;
        log = Files.createFile(processes.folder.resolve("sightings"));
        sitesByHost = Lake.SITES.stream().collect(Collectors.toMap(spark::host, site -> site));
        homeHost = spark.host(Lake.HOME);
    }

    Map<String, String> settings() {
        return RowTap.settings(
                log,
                sitesByHost.keySet().stream()
                        .collect(Collectors.toMap(host -> host, host -> estate.scratch(sitesByHost.get(host)))));
    }

    void add(Outcome outcome) {
        RowTap.tablesIn(outcome.rows().toString())
                .forEach(table -> inResults.add(new Sighting(table, homeHost, "a result", outcome.label())));
        List<Table> read = MarkedTables.all().stream()
                .filter(table -> outcome.text().contains(table.name()))
                .toList();
        if (read.size() == 1 && readAlone.containsKey(read.get(0))) {
            readAlone.get(read.get(0)).add(outcome.label());
        }
    }

    /** Once the application has ended. */
    void report() throws IOException {
        List<Sighting> all = new ArrayList<>(RowTap.sightings(log));
        all.addAll(inResults);
        List<JsonNode> events = estate.events();
        int linksSeen = 0;
        System.out.println("\n== Residency");
        for (Table table : MarkedTables.RESTRICTED) {
            List<Sighting> strays = strays(table, all);
            long seen =
                    all.stream().filter(one -> one.table().equals(table.name())).count();
            System.out.printf(
                    "%7d sightings of %s, %d outside %s%n", seen, table.name(), strays.size(), table.allowedSites());
            strays.stream()
                    .distinct()
                    .limit(10)
                    .forEach(stray -> checks.that(
                            false,
                            table.name() + " was in " + stray.where() + " at " + sitesByHost.get(stray.host())
                                    + ", during " + stray.label()));
            for (String label : readAlone.get(table)) {
                for (String link : new Bill(events, label).measuredBytes().keySet()) {
                    linksSeen++;
                    checks.that(
                            table.allowedSites().containsAll(List.of(link.split(">"))),
                            label + " sent " + table.name() + " over " + link);
                }
            }
        }
        checks.that(linksSeen > 0, "no restricted rows were seen on a link");
        checks.that(!strays(MarkedTables.UNGUARDED, all).isEmpty(), "the planted leak was not seen");
        Set<String> taps = all.stream().map(Sighting::where).collect(Collectors.toCollection(TreeSet::new));
        checks.that(taps.size() == 4, "rows were seen only in " + taps);
        for (String site : Lake.SITES) {
            try (Stream<Path> files = Files.walk(estate.scratch(site))) {
                List<Path> left = files.filter(Files::isRegularFile)
                        .filter(file -> !file.toString().contains("learned-sizes"))
                        .toList();
                checks.that(left.isEmpty(), left.size() + " scratch files are left at " + site);
            }
        }
    }

    private List<Sighting> strays(Table table, List<Sighting> all) {
        return all.stream()
                .filter(one -> one.table().equals(table.name())
                        && !table.allowedSites().contains(sitesByHost.get(one.host())))
                .toList();
    }
}
