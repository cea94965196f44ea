package dev.tollgate.benchmarks.scale;

import static dev.tollgate.benchmarks.scale.StandInSettings.MS;
import static dev.tollgate.benchmarks.scale.StandInSettings.NEVER;
import static dev.tollgate.benchmarks.scale.StandInSettings.S;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.tollgate.admission.Tracer.Phase;
import dev.tollgate.admission.Tracer.Step;
import dev.tollgate.benchmarks.scale.Tally.Life;
import dev.tollgate.model.Estate;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Prints the stand-in's tables. */
final class StandInReport {
    private static final double TARGET_MS = 500;

    private final StandInSettings settings;
    private final Estate estate;
    private final List<StandInCell> cells;
    private final double seconds;
    private final Tally busiest;
    private final Tally quietest;
    final Tally all = new Tally();

    StandInReport(StandInSettings settings, Estate estate, List<StandInCell> cells) {
        this.settings = settings;
        this.estate = estate;
        this.cells = cells;
        seconds = settings.seconds();
        busiest = cells.get(settings.busiest()).tally;
        quietest = cells.get(settings.quietest()).tally;
        cells.forEach(cell -> all.add(cell.tally));
    }

    void print() {
        line("%nLeader's thread       busiest: ms/s  us/decision | quietest: ms/s | mean: ms/s  us/decision");
        for (Phase phase : Phase.values()) {
            timeOf(phase.name().toLowerCase(Locale.ROOT).replace("_", ": "), tally -> tally.nanos.of(phase));
        }
        timeOf("ALL", tally -> tally.leaderNanos);
        timeOf("(planner threads)", tally -> tally.plannerNanos);
        timeOf("(the ledger's thread)", tally -> tally.ledgerNanos);
        counts();
        waits("the busiest cell", busiest.lives);
        waits("the estate", all.lives);
        distances();
        if (settings.lossAt != NEVER) {
            recovery();
        }
        totals();
    }

    private void timeOf(String name, ToDoubleFunction<Tally> nanos) {
        line(
                "  %-26s %7.1f %12.1f | %14.1f | %10.1f %12.1f",
                name,
                nanos.applyAsDouble(busiest) / 1e6 / seconds,
                nanos.applyAsDouble(busiest) / 1e3 / busiest.lives.size(),
                nanos.applyAsDouble(quietest) / 1e6 / seconds,
                nanos.applyAsDouble(all) / 1e6 / seconds / cells.size(),
                nanos.applyAsDouble(all) / 1e3 / all.lives.size());
    }

    private void counts() {
        line("%nEach second                  busiest  per decision | estate, per decision");
        for (String what : new TreeSet<>(all.counts.keySet())) {
            boolean everywhere = !what.endsWith("bytes") && !what.endsWith("lines");
            line(
                    "  %-24s %10.0f %12.3f | %10s",
                    what,
                    busiest.of(what) / seconds,
                    busiest.of(what) / busiest.lives.size(),
                    everywhere ? String.format(Locale.ROOT, "%.3f", all.of(what) / all.lives.size()) : "");
        }
    }

    private void waits(String where, List<Life> lives) {
        line("%nWaits in %s, by what a query met: share, p50 and p99 ms, share of the slowest 1%%", where);
        double p99 = waitMs(lives, 0.99) * MS;
        lives.stream()
                .collect(groupingBy(Life::cause, TreeMap::new, toList()))
                .forEach((cause, met) -> line(
                        "  %-40s %6.2f%% %7.0f %7.0f %5.0f%%",
                        cause,
                        100.0 * met.size() / lives.size(),
                        waitMs(met, 0.5),
                        waitMs(met, 0.99),
                        1e4 * met.stream().filter(life -> life.wait >= p99).count() / lives.size()));
        List<Long> queued = lives.stream()
                .filter(life -> life.firstBookedAt > 0)
                .map(life -> life.firstBookedAt - life.sentAt)
                .toList();
        line(
                "  waited for a loan: %.2f%%; before the first booking: p50 %.1f, p99 %.1f ms",
                100.0 * lives.stream().filter(life -> life.awaitedLoan).count() / lives.size(),
                ms(queued, 0.5),
                ms(queued, 0.99));
    }

    private void distances() {
        line(
                "%nAdmissions that met only probes, by their quickest proof in ms: share, and the wait beyond it: mean, p50, p99");
        all.lives.stream()
                .filter(life -> life.quickestProof > 0 && life.worst == Step.BOOKED)
                .collect(groupingBy(
                        life -> life.quickestProof <= 3 * settings.hop ? 0 : life.quickestProof / (10 * MS) * 10 + 10,
                        TreeMap::new,
                        toList()))
                .forEach((band, lives) -> {
                    List<Long> beyond = lives.stream()
                            .map(life -> life.wait - life.quickestProof)
                            .toList();
                    line(
                            "  %-9s %6.2f%% %7.1f %7.1f %7.1f",
                            band == 0 ? "own cell" : "under " + band,
                            100.0 * lives.size() / all.lives.size(),
                            beyond.stream().mapToLong(Long::longValue).average().orElse(0) / MS,
                            ms(beyond, 0.5),
                            ms(beyond, 0.99));
                });
        line(
                "PROBES each second: %.0f from leaders, %.0f between agents, %.0f echoes; the estate's p50 %.1f, p99 %.1f ms",
                all.of("probes out") / seconds,
                all.of("between agents") / seconds,
                all.of("echoes in") / seconds,
                waitMs(all.lives, 0.5),
                waitMs(all.lives, 0.99));
    }

    private void recovery() {
        line("%nThe busiest cell, by when a query was sent: s after the loss, decided, p50, p99");
        busiest.lives.stream()
                .collect(groupingBy(life -> life.sentAt / (S / 2), TreeMap::new, toList()))
                .forEach((half, lives) -> line(
                        "  %5.1f %7d %7.0f %7.0f",
                        (half * (S / 2) - settings.lossAt) / 1e6,
                        lives.size(),
                        waitMs(lives, 0.5),
                        waitMs(lives, 0.99)));
    }

    private void totals() {
        StringBuilder byCell = new StringBuilder();
        double worst = 0;
        int met = 0;
        double live = 0;
        long undecided = 0;
        long millicores = 0;
        for (StandInCell cell : cells) {
            double p99 = p99Ms(cell);
            byCell.append(String.format(
                    Locale.ROOT, " %.0f/%.0f", settings.slow * cell.tally.leaderNanos / 1e7 / seconds, p99));
            worst = Math.max(worst, p99);
            met += p99 < TARGET_MS ? 1 : 0;
            for (String id : cell.history.ids()) {
                live += id.startsWith(StandInClients.OLD) ? cell.clients.merged() : 1;
            }
            undecided += cell.clients.undecided();
            for (int site = 0; site < settings.sites; site++) {
                millicores += cell.ledger.books().reserved(estate.compute(site));
            }
        }
        double records = busiest.counts.keySet().stream()
                .filter(what -> what.startsWith("record"))
                .mapToDouble(busiest::of)
                .sum();
        slowest();
        line("%nBy cell, busy %% and p99 ms:%s", byCell);
        line(
                "BUSIEST offered %.0f/s, decided %.0f/s, thread %.0f ms/s, p50 %.0f, p99 %.0f ms, renewals' p99 %.0f ms,"
                        + " %.2f records a decision",
                busiest.of("offered") / seconds,
                busiest.lives.size() / seconds,
                busiest.leaderNanos / 1e6 / seconds,
                waitMs(busiest.lives, 0.5),
                waitMs(busiest.lives, 0.99),
                ms(busiest.renewalWaits, 0.99),
                records / busiest.lives.size());
        line(
                "ESTATE decided %.0f/s, undecided %d, live %.0f, cores %.0f%% full, %d cells under 500 ms, worst p99 %.0f ms,"
                        + " refused value %.3f%% and work %.2f%%, usd per 1000 core-s %.4f",
                all.lives.size() / seconds,
                undecided,
                live,
                millicores / (96_000.0 * settings.sites),
                met,
                worst,
                100 * all.refusedValue / all.value,
                100 - 100 * all.admittedWork / all.work,
                1000 * all.usd / all.admittedWork);
    }

    /** A cell that falls behind may answer most of its queries quickly, so this goes by those that are still open. */
    private void slowest() {
        StandInCell cell = Collections.max(
                cells, Comparator.comparingDouble(one -> one.clients.undecided() / one.tally.of("offered")));
        line(
                "%nFURTHEST BEHIND is cell %d: offered %.0f/s, decided %.0f/s, undecided %d, plans %.0f/s, planning %.0f ms/s"
                        + " and %.0f on planner threads",
                cell.index,
                cell.tally.of("offered") / seconds,
                cell.tally.lives.size() / seconds,
                cell.clients.undecided(),
                cell.tally.of("plans") / seconds,
                cell.tally.nanos.of(Phase.PLANNING) / 1e6 / seconds,
                cell.tally.plannerNanos / 1e6 / seconds);
    }

    /** A query that is still open counts too, once it has waited for longer than the target. */
    private double p99Ms(StandInCell cell) {
        Stream<Long> overdue = cell.clients.openWaits().filter(wait -> wait > TARGET_MS * MS);
        return ms(
                Stream.concat(cell.tally.lives.stream().map(life -> life.wait), overdue)
                        .toList(),
                0.99);
    }

    private static double waitMs(List<Life> lives, double quantile) {
        return ms(lives.stream().map(life -> life.wait).toList(), quantile);
    }

    private static double ms(List<Long> micros, double quantile) {
        long[] sorted = micros.stream().mapToLong(Long::longValue).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(int) (quantile * sorted.length)] / 1e3;
    }

    private static void line(String format, Object... figures) {
        System.out.println(String.format(Locale.ROOT, format, figures));
    }
}
