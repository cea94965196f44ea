package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.RunTime;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * No tenant uses more core-hours than its budgets of the days so far, and {@link CoreHours#MARGIN_S} of the most cores that it has
 * held at once in each cell. Use is by the world's clock: at each site, a holder has the largest reservation of its line that it
 * has been promised and has not ended. It also has the spare that sites tell of. Time in which its cell commits nothing is left out.
 */
public final class CoreHoursStayInBudget implements Invariant {
    private static final long LONGEST_STEP = RunTime.MAX_TICK_MS * Scheduler.MILLISECOND;

    private static final class Budget {
        final String name;
        final long firstDay;
        double dailyCoreS;
        double usedCoreS;
        final Map<Integer, Double> marginByCell = new HashMap<>();

        Budget(String name, long firstDay) {
            this.name = name;
            this.firstDay = firstDay;
        }
    }

    private static final class Admitted {
        final String line;
        final double cores;
        final Map<String, Long> millicoresBySite;

        /** What its margin is above that of its reserved cores. */
        final double spareMarginCoreS;

        final List<Budget> budgets;
        long promisedUntil;

        Admitted(Event.Admit admit, String line, List<Budget> budgets) {
            this.line = line;
            this.budgets = budgets;
            cores = admit.query().cores();
            millicoresBySite = admit.decision().placement().reserved().millicores();
            double reservedCores = millicoresBySite.values().stream()
                            .mapToLong(Long::longValue)
                            .sum()
                    / 1e3;
            spareMarginCoreS = Math.max(cores, reservedCores)
                            * (admit.decision().placement().paced() ? CoreHours.SPARE_MARGIN_S : CoreHours.MARGIN_S)
                    - reservedCores * CoreHours.MARGIN_S;
        }
    }

    /** @param site null for the line's spare */
    private record Share(
            Budget budget, String line, @Nullable String site) {}

    private record Commit(long epoch, long at) {}

    private final World world;
    private final int fromLevel;
    private final Map<Integer, Estate> estates = new HashMap<>();
    private final Map<Integer, Map<String, Budget>> budgetsByCell = new HashMap<>();
    private final Map<String, Admitted> admitted = new HashMap<>();
    private final Map<Integer, Set<String>> holding = new HashMap<>();
    private final Map<Integer, Commit> lastCommits = new HashMap<>();

    /** It leaves out what was admitted below that feature level. */
    public CoreHoursStayInBudget(World world, int fromLevel) {
        this.world = world;
        this.fromLevel = fromLevel;
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Amend amend) {
            amend(cell, new Estate(amend.charter()));
        } else if (event instanceof Event.Admit admit) {
            admit(cell, admit);
        } else if (event instanceof Event.Spare spare) {
            Admitted query = admitted.get(spare.id());
            if (query != null) {
                query.budgets.forEach(budget -> use(cell, budget, spare.coreS()));
            }
        }
    }

    /** A budget that is lifted and comes back is a new one. */
    private void amend(int cell, Estate estate) {
        estates.put(cell, estate);
        Map<String, Budget> budgets = new HashMap<>();
        for (TenantLimit limit : estate.topology().tenants()) {
            if (limit.maxDailyCoreHours() != null) {
                Budget budget = budgetsByCell.values().stream()
                        .filter(known -> known.containsKey(limit.name()))
                        .map(known -> known.get(limit.name()))
                        .findFirst()
                        .orElseGet(() -> new Budget(CoreHours.budgetName(limit.name()), today()));
                budget.dailyCoreS = Math.max(budget.dailyCoreS, limit.maxDailyCoreHours() * 3600);
                budgets.put(limit.name(), budget);
            }
        }
        Map<String, Budget> before = budgetsByCell.put(cell, budgets);
        if (before != null) {
            before.values().stream()
                    .filter(budget -> !budgets.containsValue(budget))
                    .forEach(lifted -> lifted.dailyCoreS = Double.POSITIVE_INFINITY);
        }
    }

    private void admit(int cell, Event.Admit admit) {
        Query query = admit.query();
        Estate estate = estates.get(cell);
        if (estate == null || !estate.hasLevel(fromLevel)) {
            return;
        }
        Admitted old = admitted.get(query.replaces());
        List<Budget> budgets = new ArrayList<>();
        if (old != null && Math.round(query.cores() * 1000) <= Math.round(old.cores * 1000)) {
            budgets.addAll(old.budgets);
        } else if (old != null || query.replaces() == null) {
            Map<String, Budget> known = budgetsByCell.getOrDefault(cell, Map.of());
            Holdings.levelsOf(query.tenant(), estate.topology()).stream()
                    .filter(level -> known.containsKey(level.name()))
                    .forEach(level -> budgets.add(known.get(level.name())));
        }
        admitted.put(admit.id(), new Admitted(admit, old == null ? admit.id() : old.line, budgets));
        if (!budgets.isEmpty()) {
            holding.computeIfAbsent(cell, first -> new HashSet<>()).add(admit.id());
        }
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        QueryRecord record = Answers.recordOf(answer);
        Admitted query = record == null ? null : admitted.get(record.id());
        if (record != null && query != null && record.lease() != null && record.mayRun()) {
            query.promisedUntil = Math.max(
                    query.promisedUntil,
                    askedAt + Scheduler.micros(record.lease().remainingS()));
        }
    }

    @Override
    public void committed(int cell, Applied applied) {
        long now = world.scheduler().now();
        Commit last = lastCommits.put(cell, new Commit(applied.epoch(), now));
        long from = last == null || last.epoch != applied.epoch() || now - last.at > LONGEST_STEP ? now : last.at;
        Set<String> ids = holding.getOrDefault(cell, new HashSet<>());
        Map<Share, Double> used = new HashMap<>();
        Map<Share, Double> margins = new HashMap<>();
        for (String id : ids) {
            Admitted query = admitted.get(id);
            for (int at = 0; query != null && at < query.budgets.size(); at++) {
                Budget budget = query.budgets.get(at);
                double seconds = Math.max(0, Math.min(now, query.promisedUntil) - from) / 1e6;
                query.millicoresBySite.forEach((site, millicores) -> {
                    Share share = new Share(budget, query.line, site);
                    used.merge(share, millicores / 1e3 * seconds, Math::max);
                    margins.merge(share, millicores / 1e3 * CoreHours.MARGIN_S, Math::max);
                });
                margins.merge(new Share(budget, query.line, null), query.spareMarginCoreS, Math::max);
            }
        }
        Map<Budget, Double> held = new HashMap<>();
        margins.forEach((share, coreS) -> held.merge(share.budget, coreS, Double::sum));
        held.forEach((budget, coreS) -> budget.marginByCell.merge(cell, coreS, Math::max));
        used.forEach((share, coreS) -> use(cell, share.budget, coreS));
        forgetEnded(ids, applied);
    }

    private void forgetEnded(Set<String> ids, Applied applied) {
        Set<String> kept = new HashSet<>();
        applied.replaced().forEach(old -> kept.add(old.lease().id()));
        applied.released().stream()
                .map(ended -> ended.decision().id())
                .filter(id -> !kept.contains(id))
                .forEach(ids::remove);
        applied.vacated().forEach(ids::remove);
    }

    private void use(int cell, Budget budget, double coreS) {
        budget.usedCoreS += coreS;
        double allowed = budget.dailyCoreS * (double) (today() - budget.firstDay + 1);
        double margin =
                budget.marginByCell.values().stream().mapToDouble(each -> each).sum();
        if (budget.usedCoreS > allowed + margin) {
            throw new Violation(
                    this,
                    "in cell %d, the use of %s has come to %.0f core-seconds, of %.0f and a margin of %.0f"
                            .formatted(cell, budget.name, budget.usedCoreS, allowed, margin));
        }
    }

    private long today() {
        return BillingPeriod.DAY.at(world.wallMs());
    }
}
