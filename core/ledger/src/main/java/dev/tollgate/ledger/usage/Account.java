package dev.tollgate.ledger.usage;

import dev.tollgate.model.Chronology;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The totals behind one row, since the history began. A report is the difference of two. Its public fields are stored. */
public final class Account {
    /** Which row it is. The fields are {@link UsageRow}'s. */
    public record Key(
            Breakdown by,
            @Nullable String tenant,
            @Nullable String place,
            @Nullable String label) {
        public static Key of(Grouping by, @Nullable String tenant, @Nullable String place) {
            return new Key(new Breakdown(by, null), tenant, place, null);
        }
    }

    /** A figure that only some queries give. */
    public record Given(long count, double sum) {
        static final Given NONE = new Given(0, 0);

        Given plus(double more, double unit) {
            return Double.isNaN(more) ? this : new Given(count + 1, sum + more / unit);
        }

        @Nullable
        Double since(Given earlier) {
            return count == earlier.count ? null : sum - earlier.sum;
        }
    }

    private static final long[] NOTHING_HELD = {};

    public long admitted;
    public Map<String, Long> reasons = Map.of();
    public double gb;
    public double usd;
    public Given reportedCoreHours = Given.NONE;
    public Given reportedGb = Given.NONE;
    public Given measuredGb = Given.NONE;

    /** Up to {@link #heldSinceMs}, when {@link #heldMillicores} last changed. */
    public double coreHours;

    /** As the sites have told it. */
    public double spareCoreHours;

    public long heldMillicores;
    public long heldSinceMs;

    /**
     * Pairs of a {@link Chronology#leaseMs} and the millicores that are held with it, shortest lease first. Each lease
     * outlasts its own part of an outage.
     */
    public long[] heldByLease = NOTHING_HELD;

    /** By name, what is held of each named resource. It is counted as cores are, so that {@link #coreHours} are its hours. */
    public Map<String, Account> resources = Map.of();

    boolean booked;

    /** Whether a posting has changed it since its sheet was restored. */
    public boolean isBooked() {
        return booked;
    }

    void admit() {
        admitted++;
    }

    void refuse(String reason) {
        reasons = reasons instanceof TreeMap ? reasons : new TreeMap<>(reasons);
        reasons.merge(reason, 1L, Long::sum);
    }

    void hold(long moreMillicores, long leaseMs, long nowMs, Chronology chronology) {
        coreHours += unbookedCoreHours(nowMs, chronology);
        addToLease(leaseMs, moreMillicores);
        heldMillicores += moreMillicores;
        heldSinceMs = nowMs;
    }

    private void addToLease(long leaseMs, long moreMillicores) {
        long[] held = heldByLease;
        int at = 0;
        while (at < held.length && held[at] < leaseMs) {
            at += 2;
        }
        if (at == held.length || held[at] != leaseMs) {
            heldByLease = Arrays.copyOf(held, held.length + 2);
            System.arraycopy(held, at, heldByLease, at + 2, held.length - at);
            heldByLease[at] = leaseMs;
            heldByLease[at + 1] = moreMillicores;
        } else if (held[at + 1] + moreMillicores != 0) {
            held[at + 1] += moreMillicores;
        } else {
            heldByLease = held.length == 2 ? NOTHING_HELD : Arrays.copyOf(held, held.length - 2);
            System.arraycopy(held, at + 2, heldByLease, at, held.length - at - 2);
        }
    }

    Account resource(String name) {
        resources = resources instanceof TreeMap ? resources : new TreeMap<>(resources);
        return resources.computeIfAbsent(name, first -> new Account());
    }

    void grant(double spareCoreS) {
        spareCoreHours += spareCoreS / 3600;
    }

    void transfer(double moreGb, double moreUsd) {
        gb += moreGb;
        usd += moreUsd;
    }

    void measure(long bytes) {
        measuredGb = measuredGb.plus((double) bytes, 1e9);
    }

    void report(double coreS, double gbMoved) {
        reportedCoreHours = reportedCoreHours.plus(coreS, 3600);
        reportedGb = reportedGb.plus(gbMoved, 1);
    }

    /** What was added between the account as it was at {@code fromMs}, and this one at {@code toMs}. Null if nothing was. */
    public @Nullable UsageRow since(Account earlier, Key key, long fromMs, long toMs, Chronology chronology) {
        Map<String, Long> refusals = new TreeMap<>(reasons);
        earlier.reasons.forEach((reason, count) -> refusals.merge(reason, -count, Long::sum));
        refusals.values().removeIf(count -> count == 0);
        Map<String, Double> resourceHours = new TreeMap<>();
        resources.forEach((name, held) -> resourceHours.put(
                name, held.hoursSince(earlier.resources.getOrDefault(name, new Account()), fromMs, toMs, chronology)));
        resourceHours.values().removeIf(hours -> hours == 0);
        UsageRow row = new UsageRow(
                key.by().toString(),
                key.tenant(),
                key.place(),
                admitted - earlier.admitted,
                refusals.values().stream().mapToLong(count -> count).sum(),
                hoursSince(earlier, fromMs, toMs, chronology),
                gb - earlier.gb,
                usd - earlier.usd,
                reportedCoreHours.since(earlier.reportedCoreHours),
                reportedGb.since(earlier.reportedGb),
                refusals,
                measuredGb.since(earlier.measuredGb),
                key.label(),
                null,
                spareCoreHours - earlier.spareCoreHours,
                null,
                resourceHours);
        return row.isBlank() ? null : row;
    }

    private double hoursSince(Account earlier, long fromMs, long toMs, Chronology chronology) {
        return Math.max(
                0,
                coreHours
                        + unbookedCoreHours(toMs, chronology)
                        - (earlier.coreHours + earlier.unbookedCoreHours(fromMs, chronology)));
    }

    private double unbookedCoreHours(long nowMs, Chronology chronology) {
        if (chronology.outages().isEmpty() || chronology.lapsedMs(heldSinceMs, nowMs, 0) == 0) {
            return (double) heldMillicores * (nowMs - heldSinceMs) / 3.6e9;
        }
        return IntStream.iterate(0, at -> at < heldByLease.length, at -> at + 2)
                .mapToDouble(at -> heldByLease[at + 1]
                        * ((nowMs - heldSinceMs - chronology.lapsedMs(heldSinceMs, nowMs, heldByLease[at])) / 3.6e9))
                .sum();
    }
}
