package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;
import static dev.tollgate.console.Wording.number;

import dev.tollgate.analysis.advice.Advice;
import dev.tollgate.analysis.advice.Advisor;
import dev.tollgate.analysis.advice.Copying;
import dev.tollgate.analysis.advice.Excerpt;
import dev.tollgate.analysis.querylog.CatalogFile;
import dev.tollgate.analysis.querylog.Spelling;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.Progress;
import dev.tollgate.console.TextTable;
import dev.tollgate.console.Wording;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Require;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "advise", description = "Says which newest days of which tables to copy where. See docs/advice.md.")
final class AdviseCommand extends ClientCommand {
    private static final int COPIES_SHOWN = 10;

    @Option(names = "--topology", paramLabel = "FILE", description = "The estate. Default: the running cluster's.")
    @Nullable
    Path topology;

    @Option(names = "--catalog", required = true, paramLabel = "FILE", description = "The tables, with gb_per_day.")
    Path catalog = Path.of("");

    @Option(names = "--trace", paramLabel = "FILE", description = "The queries. Default: the cluster's last day.")
    @Nullable
    Path trace;

    @Option(names = "--disk-gb", required = true, paramLabel = "N", description = "The disk for copies, at each site.")
    double diskGb;

    @Option(names = "--out", required = true, paramLabel = "FILE", description = "Gets the advice, as JSON.")
    Path out = Path.of("");

    @Option(names = "--catalog-out", paramLabel = "FILE", description = "Gets the catalog with the advised copies.")
    @Nullable
    Path catalogOut;

    @Mixin
    private final TimeRange range = new TimeRange();

    AdviseCommand() {
        super(30);
    }

    @Override
    protected int execute() throws IOException {
        checkOptions();
        Catalog tables = CatalogFile.read(catalog, Spelling.LEARNED);
        Estate estate = Estate.of(topology());
        Copying.checkSites(tables, estate);
        Excerpt excerpt = excerpt(estate);
        ReplayOptions options = ReplayOptions.of(Policies.named(Policies.DEFAULT));
        Advice advice = new Advisor(estate.topology(), tables, excerpt, diskGb, options, err()::line).advise();
        Documents.replace(out, advice);
        if (catalogOut != null) {
            CatalogFile.write(
                    catalogOut,
                    tables.withCopies(
                            advice.copies().stream().map(Advice.Entry::copy).toList()));
        }
        out().lines(describe(advice, excerpt.queries()));
        return 0;
    }

    private void checkOptions() throws IOException {
        Require.between("--disk-gb", diskGb, 0, 1e15);
        if (trace == null && cluster.dir == null && cluster.urls == null) {
            throw new InvalidInputException("--trace", "is required, or else --url or --dir for a cluster's history.");
        }
        if (topology == null && cluster.dir == null && cluster.urls == null) {
            throw new InvalidInputException("--topology", "is required, or else --url or --dir for a cluster's own.");
        }
        if (trace != null && (range.from != null || range.to != null)) {
            throw new InvalidInputException(
                    "--trace", "cannot go with --from or --to, which are for a cluster's history.");
        }
        OutputFiles.checkApart(
                "--out",
                out,
                Stream.of(topology, catalog, trace).filter(Objects::nonNull).toList());
        if (catalogOut != null) {
            CatalogFile.checkWritable(catalogOut);
            OutputFiles.checkApart(
                    "--catalog-out",
                    catalogOut,
                    Stream.of(topology, catalog, trace, out)
                            .filter(Objects::nonNull)
                            .toList());
        }
    }

    private Topology topology() throws IOException {
        if (topology != null) {
            return Documents.read(topology, Topology.class);
        }
        try (TollgateClient client = connect()) {
            return await(client.topology()).topology();
        }
    }

    private Excerpt excerpt(Estate estate) throws IOException {
        Excerpt excerpt = new Excerpt(estate);
        Path file = trace != null ? trace : Files.createTempFile(OutputFiles.scratchFor(out), ".tollgate-history", "");
        if (trace == null) {
            file.toFile().deleteOnExit();
            try (TollgateClient client = connect()) {
                HistoryCommand.write(client, range, file, err());
            }
        }
        Progress progress = new Progress();
        Replay.forEach(file, estate, line -> {
            excerpt.add(line);
            if (progress.isDue()) {
                err().line("%,d queries read".formatted(excerpt.queries()));
            }
        });
        if (excerpt.queries() == 0) {
            throw new InvalidInputException("--trace", "has no queries.");
        }
        return excerpt;
    }

    private List<String> describe(Advice advice, long queries) {
        List<String> lines = new ArrayList<>(
                List.of("%,d copies, on %s GB in all, from %,d of %,d queries. The first fill moves %s GB, for $%s."
                        .formatted(
                                advice.copies().size(),
                                total(advice, Advice.Effect::diskGb),
                                advice.queries(),
                                queries,
                                total(advice, Advice.Effect::firstFillGb),
                                total(advice, Advice.Effect::firstFillUsd))));
        boolean monthly = advice.bearsMonth();

        TextTable outcomes = new TextTable(
                "",
                "queries refused>",
                "value refused>",
                "work admitted>",
                monthly ? "bill a month>" : "bill for " + Wording.duration(advice.spanS()) + ">",
                "of it, upkeep>");
        row(outcomes, "today", advice.today(), advice);
        row(outcomes, "predicted", advice.predicted(), advice);
        lines.addAll(outcomes.lines());
        TextTable best = new TextTable("table", "site", "days>", "fed by", "share of gain>", "upkeep a month>");
        advice.copies().stream()
                .sorted((a, b) ->
                        Double.compare(b.effect().gainPercent(), a.effect().gainPercent()))
                .limit(COPIES_SHOWN)
                .forEach(copy -> best.row(
                        copy.table(),
                        copy.site(),
                        String.valueOf(copy.days()),
                        String.join(" > ", copy.route()),
                        number(copy.effect().gainPercent()) + "%",
                        "$" + number(copy.effect().upkeepUsdPerMonth())));
        lines.addAll(best.lines());
        lines.add("");
        if (!advice.dropped().isEmpty()) {
            lines.add("%,d of the catalog's copies are no longer worth their disk."
                    .formatted(advice.dropped().size()));
        }
        lines.addAll(advice.notes());
        lines.add("All of it is in " + out);
        return lines;
    }

    private static void row(TextTable table, String name, Advice.Outcome outcome, Advice advice) {
        double months = advice.bearsMonth() ? 1 : advice.spanS() / (30 * 86_400);
        table.row(
                name,
                number(outcome.refusedQueriesPercent()) + "%",
                number(outcome.refusedPercent()) + "%",
                number(outcome.workPercent()) + "%",
                "$" + number(advice.bearsMonth() ? outcome.usdPerMonth() : outcome.usdOverTrace()),
                "$" + number(months * outcome.upkeepUsdPerMonth()));
    }

    private static String total(Advice advice, ToDoubleFunction<Advice.Effect> figure) {
        return number(advice.copies().stream()
                .map(Advice.Entry::effect)
                .mapToDouble(figure)
                .sum());
    }
}
