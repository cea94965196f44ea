package dev.tollgate.cli;

import static dev.tollgate.console.Wording.number;

import dev.tollgate.analysis.advice.Copying;
import dev.tollgate.analysis.billing.Bills;
import dev.tollgate.analysis.billing.Totals;
import dev.tollgate.analysis.querylog.CatalogFile;
import dev.tollgate.analysis.querylog.Spelling;
import dev.tollgate.analysis.report.Comparison;
import dev.tollgate.analysis.report.Recording;
import dev.tollgate.analysis.report.ReportScenario;
import dev.tollgate.console.Progress;
import dev.tollgate.console.Terminal;
import dev.tollgate.console.TextTable;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.DraftFile;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Require;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replay.ReplaySummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "what-if", description = "Replays a trace on the estate as it is and on an edited one, side by side.")
final class WhatIfCommand implements Callable<Integer> {
    private static final String AS_IT_IS = "as it is";
    private static final Pattern LINK = Pattern.compile("([^,>]+)[,>]([^,>]+)");
    private static final Pattern STOCK = Pattern.compile("([^/]+)/([^/]+)");
    private static final Pattern EQUAL_RULES = Pattern.compile("lift|keep");
    private static final Pattern COPY = Pattern.compile("(.+)=([^=:]+):(\\d{1,6})");

    /**
     * One estate's results.
     *
     * @param upkeepUsdPerDay that of the catalog's copies
     * @param month null if the trace says too little of one
     */
    record Side(
            ReplaySummary summary,
            double upkeepUsdPerDay,
            long admittedAfterEnd,
            @Nullable Totals month) {}

    record Result(
            Side asItIs,
            Side edited,
            double spanS,
            @Nullable Double tracesPerMonth) {}

    @Option(names = "--topology", required = true, paramLabel = "FILE", description = "The estate as it is.")
    Path topology = Path.of("");

    @Option(names = "--trace", required = true, paramLabel = "FILE", description = "The queries, in JSON Lines.")
    Path trace = Path.of("");

    @Option(names = "--catalog", paramLabel = "FILE", description = "The tables and copies as they are.")
    @Nullable
    Path catalog;

    @Option(names = "--servers", paramLabel = "SITE=N", description = "Gives a site so many servers.")
    Map<String, Integer> servers = new LinkedHashMap<>();

    @Option(names = "--resource", paramLabel = "SITE/NAME=N", description = "Gives a site so much of a named resource.")
    Map<String, Double> resources = new LinkedHashMap<>();

    @Option(names = "--gbps", paramLabel = "A,B=N", description = "Gives a link this speed.")
    Map<String, Double> gbps = new LinkedHashMap<>();

    @Option(names = "--copy", paramLabel = "TABLE=SITE:DAYS", description = "Adds a copy of a table's newest days.")
    List<String> copies = new ArrayList<>();

    @Option(names = "--max-wait-s", paramLabel = "S", description = "Lets every query wait so long for room.")
    @Nullable
    Double maxWaitS;

    @Option(names = "--deadline", paramLabel = "N", description = "Gives every query N times its planned time to end.")
    @Nullable
    Double deadline;

    @Option(names = "--max-cores", paramLabel = "TENANT=N", description = "Sets a tenant's quota of cores.")
    Map<String, Double> maxCores = new LinkedHashMap<>();

    @Option(names = "--max-gbps", paramLabel = "TENANT=N", description = "Sets a tenant's quota of bandwidth.")
    Map<String, Double> maxGbps = new LinkedHashMap<>();

    @Option(names = "--max-running", paramLabel = "TENANT=N", description = "Sets how many queries a tenant may hold.")
    Map<String, Double> maxRunning = new LinkedHashMap<>();

    @Option(names = "--weight", paramLabel = "TENANT=N", description = "Sets a tenant's weight among its siblings.")
    Map<String, Double> weights = new LinkedHashMap<>();

    @Option(names = "--edited", paramLabel = "FILE", description = "An edited topology, for any other change.")
    @Nullable
    Path edited;

    @Option(
            names = "--edited-catalog",
            paramLabel = "FILE",
            description = "An edited catalog, as from advise. Needs --catalog.")
    @Nullable
    Path editedCatalog;

    @Option(
            names = "--equal-rules",
            paramLabel = "lift|keep",
            description =
                    "Whether a query's allowed_sites that equal those of --catalog go with an edit, or are its own.")
    @Nullable
    String equalRules;

    @Option(names = "--report", paramLabel = "FILE", description = "Gets a web page that compares the two.")
    @Nullable
    Path report;

    @Option(names = "--json", description = "Prints JSON.")
    boolean json;

    @Override
    public Integer call() throws IOException {
        if (report != null) {
            OutputFiles.checkApart(
                    "--report",
                    report,
                    Stream.of(topology, trace, catalog, edited, editedCatalog)
                            .filter(Objects::nonNull)
                            .toList());
        }
        if (editedCatalog != null && catalog == null) {
            throw new InvalidInputException(
                    "--edited-catalog", "needs --catalog, which says what copies and rules there are today.");
        }
        ReportScenario before = ReportScenario.of(
                Documents.read(topology, Topology.class), ReplayOptions.of(Policies.named(Policies.DEFAULT)));
        before = catalog == null ? before : withCatalog(before, catalog);
        if (Stream.of(edited, editedCatalog, maxWaitS, deadline).allMatch(Objects::isNull)
                && Stream.of(servers, resources, gbps, maxCores, maxGbps, maxRunning, weights)
                        .allMatch(Map::isEmpty)
                && copies.isEmpty()) {
            throw new InvalidInputException("", "Nothing is changed. Give an edit, such as --servers SITE=N.");
        }
        List<TraceLine> lines = Replay.read(trace, Estate.of(before.topology()));
        Comparison comparison = new Comparison(lines, Progress::say);
        ReportScenario after = edit(before, lines);
        before.checkFeeds();
        after.checkFeeds();
        if (!before.unsizedCopies().equals(after.unsizedCopies())) {
            Progress.say(
                    "The edit changes copies of a table with no gb_per_day. Their upkeep is unknown, and is left out.");
        }
        if (after.equals(before)) {
            Progress.say("The edits give what the estate has already.");
        }
        long stricter = editedCatalog == null ? 0 : after.stricterQueries(lines);
        if (stricter > 0) {
            Progress.say(("%,d queries keep their own allowed_sites, which are stricter than the edited catalog's."
                            + " To lift a catalog's rule, give as --catalog the one that the trace was made with.")
                    .formatted(stricter));
        }
        Map<String, ReportScenario> scenarios = new LinkedHashMap<>(Map.of("edited", after));
        scenarios.put(AS_IT_IS, before);
        List<Recording.Run> runs = comparison.record(scenarios, ReplayObserver.NONE);
        Double perMonth = comparison.tracesPerMonth(runs);
        Result result = new Result(
                side(runs.get(1), comparison, perMonth),
                side(runs.get(0), comparison, perMonth),
                comparison.periods().spanS(),
                perMonth);
        (json ? List.of(Json.text(result)) : describe(result)).forEach(System.out::println);
        if (report != null) {
            String title = String.valueOf(trace.getFileName());
            DraftFile.write(
                    report,
                    comparison.report(title, after, true, runs, AS_IT_IS, null).html());
            Progress.say("The report is in " + report);
        }
        return 0;
    }

    private ReportScenario edit(ReportScenario before, List<TraceLine> lines) throws IOException {
        ReportScenario after = edited == null ? before : before.withTopology(Documents.read(edited, Topology.class));
        after = editedCatalog == null ? after : withEqualRules(withCatalog(after, editedCatalog), lines);
        after = maxWaitS == null ? after : after.withMaxWaitS(Require.between("--max-wait-s", maxWaitS, 0, 86_400));
        after = deadline == null ? after : after.withDeadline(Require.between("--deadline", deadline, 1, 1000));
        for (var site : servers.entrySet()) {
            after = after.withServers(site.getKey(), site.getValue());
        }
        for (var stock : resources.entrySet()) {
            Matcher names = match("--resource", stock.getKey(), STOCK, "fra/memory_gb=512");
            after = after.withResource(names.group(1), knownResource(names.group(2), after), stock.getValue());
        }
        for (var link : gbps.entrySet()) {
            Matcher ends = match("--gbps", link.getKey(), LINK, "fra,ams=80");
            after = after.withGbps(ends.group(1), ends.group(2), link.getValue());
        }
        after = withLimits(after, "max_cores", maxCores, lines);
        after = withLimits(after, "max_gbps", maxGbps, lines);
        after = withLimits(after, "max_running", maxRunning, lines);
        after = withLimits(after, "weight", weights, lines);
        for (String text : copies) {
            Matcher copy = match("--copy", text, COPY, "hive.sales.orders=lon:7");
            Catalog tables = after.catalog();
            if (tables == null) {
                throw new InvalidInputException("--copy", "needs --catalog, which says where the table is.");
            }
            int days = Integer.parseInt(copy.group(3));
            after = after.withCatalog(
                    Copying.withCopy(tables, Estate.of(after.topology()), copy.group(1), copy.group(2), days));
            Progress.say("The copy %s can serve %,d reads. One that gives no days needs all the table's days."
                    .formatted(Terminal.safe(text), Copying.readsServed(lines, tables, copy.group(1), days)));
        }
        return after;
    }

    /** A trace does not say whether a rule came from the catalog, and a guess either way would misstate the gain. */
    private ReportScenario withEqualRules(ReportScenario lifting, List<TraceLine> lines) {
        if (equalRules != null) {
            return match("--equal-rules", equalRules, EQUAL_RULES, "lift, or keep")
                            .group()
                            .equals("lift")
                    ? lifting
                    : lifting.keepingEveryRule();
        }
        long lifted = lifting.liftedQueries(lines);
        if (lifted > 0) {
            throw new InvalidInputException(
                    "--equal-rules",
                    ("is needed, since %,d queries have allowed_sites that the edit lifts from the catalog. Give lift if they"
                                    + " have them only from the catalog, as after import, or keep if they are their own.")
                            .formatted(lifted));
        }
        return lifting;
    }

    private static ReportScenario withLimits(
            ReportScenario before, String field, Map<String, Double> byTenant, List<TraceLine> lines) {
        ReportScenario after = before;
        for (var tenant : byTenant.entrySet()) {
            after = after.withLimit(
                    known("--" + field.replace('_', '-'), tenant.getKey(), after, lines), field, tenant.getValue());
        }
        return after;
    }

    private static String knownResource(String name, ReportScenario scenario) {
        if (scenario.topology().sites().stream()
                .noneMatch(site -> site.resources().containsKey(name))) {
            throw new InvalidInputException(
                    "--resource",
                    "names '" + name + "', which no site has. Check it, or add it in a file for --edited.");
        }
        return name;
    }

    /** A misspelt name would seem to show that the quota does not matter. */
    private static String known(String option, String tenant, ReportScenario scenario, List<TraceLine> lines) {
        if (!tenant.equals(TenantLimit.OTHERS)
                && scenario.topology().tenants().stream()
                        .noneMatch(limit -> limit.name().equals(tenant))
                && lines.stream().noneMatch(line -> line.query().tenant().equals(tenant))) {
            throw new InvalidInputException(
                    option, "names '" + tenant + "', who is no tenant of the topology or the trace.");
        }
        return tenant;
    }

    private static ReportScenario withCatalog(ReportScenario scenario, Path file) throws IOException {
        Catalog tables = CatalogFile.read(file, Spelling.LEARNED);
        Copying.checkSites(tables, Estate.of(scenario.topology()));
        return scenario.withCatalog(tables);
    }

    private static Matcher match(String option, String text, Pattern form, String example) {
        Matcher parts = form.matcher(text);
        if (!parts.matches()) {
            throw new InvalidInputException(option, "has '" + text + "'. Give it in the form " + example + ".");
        }
        return parts;
    }

    private static Side side(Recording.Run run, Comparison comparison, @Nullable Double tracesPerMonth) {
        Totals month = tracesPerMonth == null ? null : comparison.totals(run, tracesPerMonth);
        return new Side(run.summary(), run.upkeepUsdPerDay(), run.admittedAfterEnd(), month);
    }

    private static double billOf(Side side, Result result) {
        return Bills.overTrace(side.summary(), result.spanS(), side.upkeepUsdPerDay())
                .usd();
    }

    private static List<String> describe(Result result) {
        TextTable table = new TextTable("", AS_IT_IS + ">", "edited>", "change>");
        if (result.asItIs().summary().timeliness() != null
                || result.edited().summary().timeliness() != null) {
            row(table, result, "missed, % of queries", side -> side.summary().missedQueriesPercent());
            row(table, result, "missed, % of value", side -> side.summary().missedPercent());
            row(table, result, "work on time, %", side -> side.summary().workOnTimePercent());
        }
        row(table, result, "refused, % of queries", side -> side.summary().refusedQueriesPercent());
        row(table, result, "refused, % of value", side -> side.summary().refusedPercent());
        Stream.of(result.asItIs(), result.edited())
                .flatMap(side -> side.summary().reasons().keySet().stream())
                .distinct()
                .forEach(reason -> row(
                        table,
                        result,
                        "  queries, " + reason,
                        side -> side.summary().reasons().getOrDefault(reason, 0L)));
        row(table, result, "work admitted, %", side -> side.summary().workPercent());
        row(table, result, "bill for the trace, $", side -> billOf(side, result));
        Totals before = result.asItIs().month();
        Totals after = result.edited().month();
        if (before != null && after != null) {
            row(table, "bill a month, $", before.usd(), after.usd());
            if (!before.overruns().isEmpty() || !after.overruns().isEmpty()) {
                row(
                        table,
                        "  budgets that run out",
                        before.overruns().size(),
                        after.overruns().size());
                row(
                        table,
                        "  then refused, % of queries",
                        before.refusedQueriesPercent(),
                        after.refusedQueriesPercent());
            }
        }
        row(table, result, "queries delayed over 2 s", side -> side.summary().delayed());
        row(table, result, "  their mean wait, s", side -> side.summary().meanDelayS());
        row(table, result, "p99 wait, s", side -> side.summary().p99WaitS());
        if (result.asItIs().admittedAfterEnd() + result.edited().admittedAfterEnd() == 0) {
            return table.lines();
        }
        row(table, result, "admitted after the last arrival", Side::admittedAfterEnd);
        List<String> lines = new ArrayList<>(table.lines());
        lines.add("Those got in only once the traffic had stopped. If it went on, as many more might be refused.");
        return lines;
    }

    private static void row(TextTable table, Result result, String name, ToDoubleFunction<Side> figure) {
        row(table, name, figure.applyAsDouble(result.asItIs()), figure.applyAsDouble(result.edited()));
    }

    private static void row(TextTable table, String name, double before, double after) {
        table.row(name, number(before), number(after), (after > before ? "+" : "") + number(after - before));
    }
}
