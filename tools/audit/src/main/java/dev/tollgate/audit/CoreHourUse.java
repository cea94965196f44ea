package dev.tollgate.audit;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Capability;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Adds up what one cell's queries have used of budgets of core-hours, in millicore-seconds. Use within a plan counts on the day of
 * its admission, and the rest on its own day.
 */
final class CoreHourUse {
    /** A site tells of a query's spare up to a minute after it has ended. */
    private static final long REMEMBERED_MS = 180_000;

    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    private record Account(String budget, long day) {}

    private record Plan(long day, double left) {}

    private record Ended(Line line, long atMs) {}

    /** A query and its replacements. Its holder runs only one of them at a time. */
    private static final class Line {
        final List<String> budgets;
        final Deque<Plan> plans = new ArrayDeque<>();
        long countedMs;
        long reserved;
        long kept;
        long fullSpeed;
        long largest;
        long deposit;
        boolean longLease;
        boolean released;

        Line(List<String> budgets, long nowMs) {
            this.budgets = budgets;
            countedMs = nowMs;
        }

        /** A deposit may have been paid on the day before it is used. */
        long margin() {
            return largest * CoreHours.SPARE_MARGIN_S + deposit;
        }
    }

    /** By the ID of the latest query, those that hold room. */
    private final Map<String, Line> holding = new HashMap<>();

    private final Map<String, Ended> ended = new LinkedHashMap<>();
    private final Map<Account, Double> used = new HashMap<>();
    private final Map<String, Long> margins = new HashMap<>();
    private final Map<String, Long> widestMargins = new HashMap<>();
    private long nowMs;

    void accept(Event event, Estate estate) {
        nowMs = event.concernsAQuery() ? Math.max(nowMs, event.time().toEpochMilli()) : nowMs;
        if (event instanceof Event.Admit admit && estate.has(Capability.PAID_PROMISES)) {
            admit(admit, estate);
        } else if (event instanceof Event.Release release) {
            Line line = counted(release.id());
            if (line != null) {
                line.reserved = 0;
                line.released = true;
                putAway(release.id(), line);
            }
        } else if (event instanceof Event.Keep keep) {
            Line line = counted(keep.id());
            if (line != null) {
                keep.change().forEach((name, more) -> line.kept += name.contains("/") ? 0 : more);
                keepOrEnd(keep.id(), line);
            }
        } else if (event instanceof Event.Spare spare) {
            Line line = counted(spare.id());
            if (line != null) {
                use(line, spare.coreS() * 1000, BillingPeriod.DAY.at(nowMs));
            }
        }
    }

    /**
     * The cells are not read at one instant, so a plan that is open in one may have been refunded, and paid again in another. Open
     * plans therefore count only with their own cell's use.
     */
    static void check(Collection<CoreHourUse> cells, Map<String, Long> capacities, Findings findings) {
        Map<Account, Double> inAll = new HashMap<>();
        Map<Account, Double> most = new HashMap<>();
        Map<String, Long> margins = new HashMap<>();
        for (CoreHourUse cell : cells) {
            cell.holding.values().forEach(cell::count);
            cell.used.forEach((account, amount) -> inAll.merge(account, amount, Double::sum));
            cell.withOpenPlans().forEach((account, amount) -> most.merge(account, amount, Math::max));
            cell.widestMargins.forEach((budget, margin) -> margins.merge(budget, margin, Long::sum));
        }
        inAll.forEach((account, amount) -> most.merge(account, amount, Math::max));
        Map<String, String> faults = new TreeMap<>();
        most.forEach((account, amount) -> {
            double budget = (double) capacities.getOrDefault(account.budget, 0L);
            double margin = (double) margins.getOrDefault(account.budget, 0L);
            if (amount > budget + margin) {
                faults.put(
                        account.toString(),
                        "in one day, %s core-hours were used or planned on %s, which is %s with a margin of %s"
                                .formatted(hours(amount), account.budget, hours(budget), hours(margin)));
            }
        });
        faults.values().forEach(what -> findings.add(Promise.CAPACITY, what));
    }

    private static double hours(double millicoreS) {
        return Math.rint(millicoreS / CoreHours.UNITS_PER_HOUR * 1000) / 1000;
    }

    private Map<Account, Double> withOpenPlans() {
        Map<Account, Double> all = new HashMap<>(used);
        for (Line line : holding.values()) {
            for (Plan plan : line.plans) {
                line.budgets.forEach(budget -> all.merge(new Account(budget, plan.day), plan.left, Double::sum));
            }
        }
        return all;
    }

    private void admit(Event.Admit admit, Estate estate) {
        Query query = admit.query();
        long fullSpeed = Math.round(query.cores() * 1000);
        List<String> budgets = estate.tenants().of(query.tenant()).levels().stream()
                .filter(level -> level.maxDailyCoreHours() != null)
                .map(level -> CoreHours.budgetName(level.name()))
                .toList();
        Line old = query.replaces() == null ? null : counted(query.replaces());
        if (old == null && (budgets.isEmpty() || query.replaces() != null)) {
            return; // One that replaces a query from before the budget may be free of it too.
        }
        boolean grows = old == null || fullSpeed > old.fullSpeed;
        if (old != null && query.replaces() != null) {
            old.kept = 0;
            putAway(query.replaces(), old);
        }
        Line line = new Line(old == null || grows ? budgets : old.budgets, nowMs);
        if (old != null && line.budgets.equals(old.budgets)) {
            line.plans.addAll(old.plans);
            line.largest = old.largest;
            line.longLease = old.longLease;
            line.deposit = old.deposit;
            old.plans.clear();
        }
        if (grows) {
            line.deposit += CoreHours.deposit(query, estate);
            double credit = line.longLease
                    ? 0
                    : line.plans.stream().mapToDouble(Plan::left).sum();
            line.plans.add(new Plan(
                    BillingPeriod.DAY.at(nowMs), Math.max(0, (double) CoreHours.inAdvance(query, estate) - credit)));
        }
        line.reserved = admit.decision().placement().reserved().millicores().values().stream()
                .mapToLong(Long::longValue)
                .sum();
        line.fullSpeed = fullSpeed;
        line.largest = Math.max(line.largest, Math.max(fullSpeed, line.reserved));
        line.longLease |= CoreHours.hasLongLease(query);
        hold(admit.id(), line);
    }

    private void keepOrEnd(String id, Line line) {
        if (line.kept > 0) {
            hold(id, line);
        } else if (line.released) {
            putAway(id, line);
        }
    }

    private void hold(String id, Line line) {
        if (holding.put(id, line) == null) {
            for (String budget : line.budgets) {
                widestMargins.merge(budget, margins.merge(budget, line.margin(), Long::sum), Math::max);
            }
        }
    }

    /** Its latest query has ended. */
    private void putAway(String id, Line line) {
        if (line.kept <= 0 && holding.remove(id) != null) {
            line.budgets.forEach(budget -> margins.merge(budget, -line.margin(), Long::sum));
        }
        ended.remove(id);
        ended.put(id, new Ended(line, nowMs));
        for (Iterator<Ended> oldest = ended.values().iterator(); oldest.hasNext(); ) {
            if (nowMs - oldest.next().atMs <= REMEMBERED_MS) {
                return;
            }
            oldest.remove();
        }
    }

    /** The query's line, with its use until now. Null if it is under no budget. */
    private @Nullable Line counted(String id) {
        Ended over = ended.get(id);
        Line line = over == null ? holding.get(id) : over.line;
        if (line != null) {
            count(line);
        }
        return line;
    }

    private void count(Line line) {
        long held = Math.min(line.largest, line.reserved + Math.max(0, line.kept));
        while (held > 0 && line.countedMs < nowMs) {
            long day = BillingPeriod.DAY.at(line.countedMs);
            long untilMs = Math.min(nowMs, (day + 1) * DAY_MS);
            use(line, (double) held * (double) (untilMs - line.countedMs) / 1e3, day);
            line.countedMs = untilMs;
        }
        line.countedMs = nowMs;
    }

    private void use(Line line, double amount, long day) {
        double rest = amount;
        while (rest > 0 && !line.plans.isEmpty()) {
            Plan plan = line.plans.remove();
            double planned = Math.min(rest, plan.left);
            book(line, planned, plan.day);
            rest -= planned;
            if (planned < plan.left) {
                line.plans.addFirst(new Plan(plan.day, plan.left - planned));
            }
        }
        book(line, rest, day);
    }

    private void book(Line line, double amount, long day) {
        line.budgets.forEach(budget -> used.merge(new Account(budget, day), amount, Double::sum));
    }
}
