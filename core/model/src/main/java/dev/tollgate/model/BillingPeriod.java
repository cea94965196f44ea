package dev.tollgate.model;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/** A span over which a tenant's transfer bill can be capped. The cap is a resource, in millionths of a dollar. */
public enum BillingPeriod {
    DAY("usd-day:"),
    MONTH("usd-month:");

    private static final long DAY_MS = 86_400_000;

    private final String prefix;

    BillingPeriod(String prefix) {
        this.prefix = prefix;
    }

    /** Null if the resource is no budget, of money or of {@link CoreHours}. One that has moved keeps its name, behind a version and a slash. */
    public static @Nullable BillingPeriod of(String resource) {
        int start = resource.startsWith("v") ? resource.indexOf('/') + 1 : 0;
        return resource.startsWith(DAY.prefix, start) || CoreHours.isBudget(resource)
                ? DAY
                : resource.startsWith(MONTH.prefix, start) ? MONTH : null;
    }

    public String budgetName(String tenant) {
        return prefix + tenant;
    }

    public @Nullable Double capOf(TenantLimit tenant) {
        return this == DAY ? tenant.maxDailyUsd() : tenant.maxMonthlyUsd();
    }

    /** Numbers the periods, by the calendar in UTC. */
    public long at(long epochMs) {
        long day = Math.floorDiv(epochMs, DAY_MS);
        if (this == DAY) {
            return day;
        }
        LocalDate date = LocalDate.ofEpochDay(day);
        return 12L * date.getYear() + date.getMonthValue();
    }
}
