package dev.tollgate.ledger.usage;

import dev.tollgate.model.Actual;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The running sums behind one row. */
final class Account {
    record Key(
            Grouping by, @Nullable String tenant, @Nullable String place) {}

    private final Map<String, Long> reasons = new TreeMap<>();
    private long admitted;
    private double coreHours;
    private double gb;
    private double usd;
    private @Nullable Double reportedCoreHours;
    private @Nullable Double reportedGb;
    private @Nullable Double measuredGb;

    void admit() {
        admitted++;
    }

    void refuse(String reason) {
        reasons.merge(reason, 1L, Long::sum);
    }

    void hold(double moreCoreHours) {
        coreHours += moreCoreHours;
    }

    void transfer(double moreGb, double moreUsd) {
        gb += moreGb;
        usd += moreUsd;
    }

    void measure(double moreGb) {
        measuredGb = Objects.requireNonNullElse(measuredGb, 0.0) + moreGb;
    }

    void report(Actual actual) {
        if (actual.coreS() != null) {
            reportedCoreHours = Objects.requireNonNullElse(reportedCoreHours, 0.0) + actual.coreS() / 3600;
        }
        if (actual.gb() != null) {
            reportedGb = Objects.requireNonNullElse(reportedGb, 0.0) + actual.gb();
        }
    }

    void add(UsageRow row) {
        admitted += row.admitted();
        row.reasons().forEach((reason, count) -> reasons.merge(reason, count, Long::sum));
        coreHours += row.coreHours();
        transfer(row.gb(), row.usd());
        reportedCoreHours = plus(reportedCoreHours, row.reportedCoreHours());
        reportedGb = plus(reportedGb, row.reportedGb());
        measuredGb = plus(measuredGb, row.measuredGb());
    }

    private static @Nullable Double plus(@Nullable Double sum, @Nullable Double more) {
        return more == null ? sum : Double.valueOf(Objects.requireNonNullElse(sum, 0.0) + more);
    }

    UsageRow row(Key key) {
        return new UsageRow(
                key.by().toString(),
                key.tenant(),
                key.place(),
                admitted,
                reasons.values().stream().mapToLong(count -> count).sum(),
                coreHours,
                gb,
                usd,
                reportedCoreHours,
                reportedGb,
                new TreeMap<>(reasons),
                measuredGb);
    }
}
