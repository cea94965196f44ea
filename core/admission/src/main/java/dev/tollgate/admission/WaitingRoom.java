package dev.tollgate.admission;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Reasons;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Queries that may wait for room. Each is filed under what blocked it, so a release finds only those it could help. */
final class WaitingRoom {
    /** Prices and seniority move without any release, so a query is also looked at each time its wait grows by half. */
    private static final long SHORTEST_NAP = Timeline.SECOND;

    private static final long LONGEST_NAP = 30 * Timeline.SECOND;
    /** A crowd naps longer, so that it costs about 100 looks a second. */
    private static final long NAP_PER_QUERY = 10 * Timeline.MILLISECOND;
    /** The last naps of a wait are this many times shorter than the usual. */
    private static final long LAST_NAPS = 12;
    /** After each look in vain, a query ignores releases for twice as long, up to a quarter of its nap. */
    private static final long FIRST_DEAF_TIME = 10 * Timeline.MILLISECOND;

    private static final long SOONEST_HOLD = 2 * Timeline.SECOND;
    private static final long LATEST_HOLD = 60 * Timeline.SECOND;
    private static final int MOST_HOLDS = 2;
    /** A look uses up at least this share of the resource, so that a release cannot wake a host of tiny queries. */
    private static final double LEAST_OFFER = 0.002;

    private record Alarm(Attempt attempt, ResourceState stock, long wakeAtFree, long needed) {}

    private static final Comparator<Alarm> SOONEST =
            Comparator.comparingLong(Alarm::wakeAtFree).thenComparingLong(alarm -> alarm.attempt().arrivedAt);

    /** The alarms on one resource, and how much of the room that fell free has yet to be offered to them. */
    private static final class Line {
        final NavigableSet<Alarm> alarms = new TreeSet<>(SOONEST);
        long lastFree;
        long unoffered;

        Line(ResourceState stock) {
            lastFree = stock.free();
        }
    }

    private final ResourceStates stocks;
    private final Timeline time;
    private final Intake intake;
    private final Holds holds;

    private final Map<Attempt, List<Alarm>> alarmsOf = new HashMap<>();
    private final Map<Integer, Line> lines = new HashMap<>();
    private final Set<Attempt> cutOff = new LinkedHashSet<>();

    WaitingRoom(LeaderContext term, Intake intake) {
        stocks = term.stocks();
        time = term.time();
        holds = new Holds(stocks);
        this.intake = intake;
    }

    int size() {
        return alarmsOf.size();
    }

    /** The query has a last look at {@code until}. */
    void add(Attempt attempt, Decision.Rejection refusal, long until) {
        long waited = time.now() - attempt.arrivedAt;
        List<Alarm> alarms = refusal.blockedBy().stream()
                .map(blocker -> alarm(attempt, blocker))
                .toList();
        alarmsOf.put(attempt, alarms);
        if (refusal.reason().equals(Reasons.UNREACHABLE)) {
            cutOff.add(attempt);
        }
        if (refusal.reason().equals(Reasons.NO_CAPACITY) && waited >= holdAfter(attempt)) {
            alarms.stream()
                    .filter(alarm -> alarm.needed() > alarm.stock().free() + 1)
                    .limit(MOST_HOLDS)
                    .forEach(alarm -> holds.take(attempt, alarm.stock(), alarm.needed()));
        }
        long nap = nap(waited, until - time.now(), size());
        long deafTime = Math.min(nap / 4, FIRST_DEAF_TIME << Math.min(attempt.looks, 16));
        attempt.looks++;
        attempt.naps = List.of(
                time.exactTimeout(time.now() + deafTime, () -> alarms.forEach(this::set)),
                time.exactTimeout(Math.min(until, time.now() + nap), () -> wake(attempt)));
    }

    /** Room that was free before has been passed over already, so only what has fallen free since is offered, twice over. */
    void review(ResourceState stock) {
        if (alarmsOf.isEmpty()) {
            return;
        }
        Attempt holder = holds.grow(stock);
        if (holder != null && alarmsOf.containsKey(holder)) {
            wake(holder);
        }
        Line line = lineOf(stock);
        long free = stock.free();
        line.unoffered = Math.min(2 * free, line.unoffered + 2 * Math.max(0, free - line.lastFree));
        line.lastFree = free;
        while (line.unoffered > 0
                && !line.alarms.isEmpty()
                && line.alarms.first().wakeAtFree() <= free) {
            long offer = Math.max(line.alarms.first().needed(), (long) (LEAST_OFFER * stock.capacity()));
            line.unoffered = Math.max(0, line.unoffered - offer);
            wake(line.alarms.first().attempt());
        }
    }

    void somethingRecovered() {
        List.copyOf(cutOff).forEach(this::wake);
    }

    /** The query is about to be planned, or is decided. What was held for it is free again, for that plan to take. */
    void leave(Attempt attempt) {
        if (attempt.looks > 0) {
            unfile(attempt);
            holds.giveBack(attempt);
        }
    }

    /** Its value is highest at the end of its wait, and the room may be gone at the last look, so naps shorten again. */
    static long nap(long waited, long left, int crowd) {
        long usual = Math.min(Math.max(LONGEST_NAP, crowd * NAP_PER_QUERY), waited / 2);
        return Math.max(SHORTEST_NAP, Math.min(usual, Math.max(usual / LAST_NAPS, left / 2)));
    }

    /** Held room is idle room, so a query first tries its luck for a fifth of the time that it may wait. */
    private static long holdAfter(Attempt attempt) {
        return Math.max(SOONEST_HOLD, Math.min(LATEST_HOLD, (attempt.waitsUntil - attempt.arrivedAt) / 5));
    }

    /** Other routes may make up the rest, so half of what is missing is worth a look. */
    private Alarm alarm(Attempt attempt, Decision.Blocker blocker) {
        ResourceState stock = stocks.named(blocker.resource());
        Line line = lineOf(stock);
        line.lastFree = Math.min(line.lastFree, stock.free());
        long missing = blocker.needed() - stock.free();
        long gain = missing > 1 ? missing / 2 : stock.capacity() / 100 + 1;
        return new Alarm(attempt, stock, stock.free() + gain, blocker.needed());
    }

    private void set(Alarm alarm) {
        lineOf(alarm.stock()).alarms.add(alarm);
        if (alarm.wakeAtFree() <= alarm.stock().free()) {
            stocks.touch(alarm.stock());
        }
    }

    private Line lineOf(ResourceState stock) {
        return lines.computeIfAbsent(stock.index, resource -> new Line(stock));
    }

    private void wake(Attempt attempt) {
        unfile(attempt);
        intake.woke(attempt);
    }

    private void unfile(Attempt attempt) {
        for (Alarm alarm : requireNonNullElse(alarmsOf.remove(attempt), List.<Alarm>of())) {
            lineOf(alarm.stock()).alarms.remove(alarm);
        }
        attempt.naps.forEach(Timeline.Timeout::cancel);
        cutOff.remove(attempt);
    }
}
