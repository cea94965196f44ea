package dev.tollgate.analysis.advice;

import static dev.tollgate.analysis.billing.Bills.MONTH_DAYS;

import dev.tollgate.analysis.advice.Selection.Chosen;
import dev.tollgate.analysis.billing.Bills;
import dev.tollgate.analysis.billing.Totals;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Copy;
import dev.tollgate.model.Input;
import dev.tollgate.model.TraceLine;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes up the chosen copies and their trials as {@link Advice}. */
record AdviceFindings(
        Graph graph,
        Catalog catalog,
        Excerpt excerpt,
        List<TraceLine> trace,
        double spanS,
        double usdWeight,
        double diskGb) {
    private static final MathContext DIGITS = new MathContext(4);
    private static final int NAMES_SHOWN = 5;

    /** Below this many refusals, chance moves their count by over a tenth. */
    private static final int ENOUGH_REFUSALS = 100;

    /** The spared copies are the catalog's, and stay beside the chosen ones. */
    Advice advice(
            List<Chosen> chosen, List<Copy> spared, CopiesTrial today, CopiesTrial fitted, CopiesTrial predicted) {
        List<String> notes = notes();
        if (spanS >= Advice.WHOLE_DAY_S && !bearsMonth(today)) {
            notes.add("One transfer or one pause is over a tenth of the trace, so it cannot bear a figure for a month."
                    + " The copies pay for themselves only if such traffic recurs. Use a longer trace.");
        }
        if (today.summary.timeliness() != null) {
            notes.add("Queries have deadlines, so one that gives up or ends late counts as refused, not as admitted.");
        }
        List<Copy> unsized = Copying.unsized(catalog);
        boolean afresh = unsized.size() == catalog.copies().size();
        if (!unsized.isEmpty()) {
            notes.add(
                    "The copies of tables with no gb_per_day stay as they are. Their disk and upkeep are not counted.");
        }
        if (afresh && loss(fitted) >= loss(today)) {
            notes.add("No copy was found that fits the disk and gains more than it costs.");
            return advice(List.of(), unsized, today, today, today, notes);
        }
        List<Copy> kept = Stream.concat(unsized.stream(), spared.stream()).toList();
        // The check on unseen traffic would judge copies that are there anyway by how the estate does without them.
        if (Stream.concat(chosen.stream().map(Chosen::copy), kept.stream())
                .collect(Collectors.toSet())
                .equals(Set.copyOf(catalog.copies()))) {
            notes.add("The catalog's copies are the best that were found.");
            return advice(chosen, kept, today, today, today, notes);
        }
        if (isWorse(fitted, today)) {
            if (fits(catalog, diskGb)) {
                notes.add("No copies were found that do better than the catalog's, so those stay as they are.");
                return advice(List.of(), catalog.copies(), today, today, today, notes);
            }
            notes.add("The advice does worse than the catalog's copies, which take more disk than --disk-gb.");
        } else if (afresh ? loss(predicted) >= loss(today) : isWorse(predicted, today)) {
            notes.add("The gain did not hold on traffic that the copies were not chosen for. Use a longer trace.");
        }
        long refusals = predicted.summary.missed();
        if (refusals > 0 && refusals < ENOUGH_REFUSALS) {
            notes.add(
                    "The predicted refusals rest on only " + refusals + " queries. A longer trace would firm them up.");
        }
        return advice(chosen, kept, today, fitted, predicted, notes);
    }

    boolean isWorse(CopiesTrial trial, CopiesTrial today) {
        return loss(trial) > loss(today);
    }

    private boolean bearsMonth(CopiesTrial today) {
        return spanS >= Advice.WHOLE_DAY_S
                && excerpt.arrivals().bearAMonth(today.summary.paidUsd(), today.bills.largestUsd());
    }

    static boolean fits(Catalog tables, double diskGb) {
        return diskGbBySite(tables).values().stream().allMatch(gb -> gb <= diskGb);
    }

    private static Map<String, Double> diskGbBySite(Catalog tables) {
        Map<String, Double> disks = new TreeMap<>();
        tables.copies()
                .forEach(copy -> disks.merge(copy.site(), copy.days() * Copying.gbPerDay(tables, copy), Double::sum));
        return disks;
    }

    private Advice advice(
            List<Chosen> chosen,
            List<Copy> kept,
            CopiesTrial today,
            CopiesTrial fitted,
            CopiesTrial predicted,
            List<String> notes) {
        double gain = chosen.stream().mapToDouble(Chosen::gain).sum();
        List<Advice.Entry> entries = new ArrayList<>();
        for (Chosen one : chosen) {
            Copy copy = one.copy();
            Advice.Effect effect = effect(copy, fillRoute(one), one.gain() / gain, today, fitted, predicted);
            entries.add(new Advice.Entry(copy.table(), copy.site(), copy.days(), copy.route(), effect));
        }
        for (Copy copy : kept) {
            Advice.Effect effect = effect(copy, List.of(), 0, today, fitted, predicted);
            entries.add(new Advice.Entry(copy.table(), copy.site(), copy.days(), copy.route(), effect));
        }
        Catalog advised =
                catalog.withCopies(entries.stream().map(Advice.Entry::copy).toList());
        Map<String, Double> feeds = Copying.gbPerDayByLink(graph.estate, advised);
        feeds.replaceAll((link, gbPerDay) -> rounded(Copying.gbps(gbPerDay)));
        List<Copy> dropped = catalog.copies().stream()
                .filter(copy -> Copying.daysAt(advised, copy.table(), copy.site()) == 0)
                .toList();
        return new Advice(
                entries,
                dropped,
                outcome(today, today),
                outcome(predicted, today),
                outcome(fitted, today),
                diskGbBySite(advised),
                feeds,
                trace.size(),
                spanS,
                bearsMonth(today),
                notes);
    }

    private List<String> fillRoute(Chosen chosen) {
        Dataset dataset = chosen.dataset();
        return graph.cheapestRoute(dataset.entry.sites(), chosen.copy().site(), dataset.allowedSites);
    }

    private Advice.Effect effect(
            Copy copy,
            List<String> fillRoute,
            double share,
            CopiesTrial today,
            CopiesTrial fitted,
            CopiesTrial predicted) {
        double gbPerDay = Copying.gbPerDay(catalog, copy);
        double fillGb = Math.max(0, copy.days() - Copying.daysAt(catalog, copy.table(), copy.site())) * gbPerDay;
        return new Advice.Effect(
                rounded(100 * share),
                rounded(share * perDay(refusedValue(today) - refusedValue(predicted))),
                rounded(share * (month(today).usd() - month(predicted).usd())),
                rounded(perDay(fitted.gbRead(copy.table(), copy.site()))),
                copy.days() * gbPerDay,
                rounded(Copying.gbps(gbPerDay)),
                rounded(MONTH_DAYS
                        * gbPerDay
                        * Copying.usdPerGb(graph.estate, Copying.feedRoute(graph, catalog, copy))),
                fillRoute,
                fillGb,
                rounded(fillGb * Copying.usdPerGb(graph.estate, fillRoute)));
    }

    private Advice.Outcome outcome(CopiesTrial trial, CopiesTrial today) {
        Totals month = month(trial);
        Totals own = Bills.overTrace(trial.summary, spanS, trial.upkeepUsdPerDay);
        Totals shares = bearsMonth(today) ? month : own;
        return new Advice.Outcome(
                rounded(shares.refusedPercent()),
                rounded(shares.refusedQueriesPercent()),
                rounded(shares.workPercent()),
                rounded(own.usd()),
                rounded(month.usd() + MONTH_DAYS * trial.upkeepUsdPerDay),
                rounded(MONTH_DAYS * trial.upkeepUsdPerDay));
    }

    /** What the advice could not use. */
    private List<String> notes() {
        Set<String> unsized = new TreeSet<>();
        Set<String> endless = new TreeSet<>();
        long reads = 0;
        long undated = 0;
        for (TraceLine line : trace) {
            for (Input input : line.query().inputs()) {
                String table = TableNames.of(line.query(), input);
                if (table.isEmpty()) {
                    continue;
                }
                Catalog.Table entry = catalog.entryOf(table);
                reads++;
                undated += input.days() == null ? 1 : 0;
                if (entry == null || entry.gbPerDay() == null) {
                    unsized.add(table);
                } else if (entry.days() == null && input.days() == null) {
                    endless.add(table);
                }
            }
        }
        List<String> notes = new ArrayList<>();
        if (spanS < Advice.WHOLE_DAY_S) {
            notes.add(("The queries stand for only %,.0f s. The choice of copies, and each figure for a day or a month,"
                            + " assume that such traffic goes on day and night.")
                    .formatted(spanS));
        }
        if (excerpt.isSample()) {
            notes.add(
                    "The trace is too long to replay whole, so the figures are estimates from slices of ten minutes.");
        }
        Set<String> missed = excerpt.missedTables();
        if (!missed.isEmpty()) {
            notes.add("The slices miss some kinds of read of these tables, whose copies therefore stay if they fit: "
                    + some(missed));
        }
        if (!unsized.isEmpty()) {
            notes.add("These tables have no gb_per_day in the catalog, and so get no new copy: " + some(unsized));
        }
        if (!endless.isEmpty()) {
            notes.add("These tables have no days in the catalog, and so get no whole copy: " + some(endless));
        }
        if (undated > 0) {
            notes.add("%,d of %,d reads give no days, so only a copy of the whole table serves them."
                    .formatted(undated, reads));
        }
        return notes;
    }

    private static String some(Set<String> names) {
        return names.stream().limit(NAMES_SHOWN).collect(Collectors.joining(", "))
                + (names.size() > NAMES_SHOWN ? " and %,d more.".formatted(names.size() - NAMES_SHOWN) : ".");
    }

    private double loss(CopiesTrial trial) {
        return perDay(refusedValue(trial)) + usdWeight * (month(trial).usd() / MONTH_DAYS + trial.upkeepUsdPerDay);
    }

    /** With the value that budgets would refuse later in the month. */
    private double refusedValue(CopiesTrial trial) {
        return trial.refusedValue
                + month(trial).overruns().stream()
                        .mapToDouble(Totals.Overrun::refusedValue)
                        .sum();
    }

    /** Without the upkeep of the copies. */
    private Totals month(CopiesTrial trial) {
        return trial.bills.overMonth(trial.summary, Bills.MONTH_S / spanS, 0);
    }

    private double perDay(double amount) {
        return amount * 86_400 / spanS;
    }

    private static double rounded(double value) {
        return new BigDecimal(value, DIGITS).doubleValue();
    }
}
