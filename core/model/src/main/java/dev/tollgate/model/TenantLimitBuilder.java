package dev.tollgate.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sets a {@link TenantLimit}'s fields by name, and keeps the others. */
public final class TenantLimitBuilder {
    private final String name;
    private @Nullable Double maxCores;
    private @Nullable Double maxGbps;
    private @Nullable Double maxValue;
    private @Nullable Double defaultMaxWaitS;
    private @Nullable Double maxLeaseS;
    private @Nullable Double maxQueryUsd;
    private @Nullable Double maxDailyUsd;
    private @Nullable Double maxMonthlyUsd;
    private Map<String, Double> guaranteedCores;
    private @Nullable Double defaultDeadline;
    private @Nullable String parent;
    private @Nullable Double weight;
    private @Nullable Integer maxRunning;
    private @Nullable Double maxRunS;
    private @Nullable Boolean preemptible;
    private Map<String, Double> maxResources;
    private @Nullable Double maxDailyCoreHours;

    TenantLimitBuilder(TenantLimit from) {
        name = from.name();
        maxCores = from.maxCores();
        maxGbps = from.maxGbps();
        maxValue = from.maxValue();
        defaultMaxWaitS = from.defaultMaxWaitS();
        maxLeaseS = from.maxLeaseS();
        maxQueryUsd = from.maxQueryUsd();
        maxDailyUsd = from.maxDailyUsd();
        maxMonthlyUsd = from.maxMonthlyUsd();
        guaranteedCores = from.guaranteedCores();
        defaultDeadline = from.defaultDeadline();
        parent = from.parent();
        weight = from.weight();
        maxRunning = from.maxRunning();
        maxRunS = from.maxRunS();
        preemptible = from.preemptible();
        maxResources = from.maxResources();
        maxDailyCoreHours = from.maxDailyCoreHours();
    }

    public TenantLimitBuilder maxCores(@Nullable Double value) {
        maxCores = value;
        return this;
    }

    public TenantLimitBuilder maxGbps(@Nullable Double value) {
        maxGbps = value;
        return this;
    }

    public TenantLimitBuilder maxValue(@Nullable Double value) {
        maxValue = value;
        return this;
    }

    public TenantLimitBuilder defaultMaxWaitS(@Nullable Double value) {
        defaultMaxWaitS = value;
        return this;
    }

    public TenantLimitBuilder maxLeaseS(@Nullable Double value) {
        maxLeaseS = value;
        return this;
    }

    public TenantLimitBuilder maxQueryUsd(@Nullable Double value) {
        maxQueryUsd = value;
        return this;
    }

    public TenantLimitBuilder maxDailyUsd(@Nullable Double value) {
        maxDailyUsd = value;
        return this;
    }

    public TenantLimitBuilder maxMonthlyUsd(@Nullable Double value) {
        maxMonthlyUsd = value;
        return this;
    }

    public TenantLimitBuilder guaranteedCores(Map<String, Double> value) {
        guaranteedCores = value;
        return this;
    }

    public TenantLimitBuilder defaultDeadline(@Nullable Double value) {
        defaultDeadline = value;
        return this;
    }

    public TenantLimitBuilder parent(@Nullable String value) {
        parent = value;
        return this;
    }

    public TenantLimitBuilder weight(@Nullable Double value) {
        weight = value;
        return this;
    }

    public TenantLimitBuilder maxRunning(@Nullable Integer value) {
        maxRunning = value;
        return this;
    }

    public TenantLimitBuilder maxRunS(@Nullable Double value) {
        maxRunS = value;
        return this;
    }

    public TenantLimitBuilder preemptible(@Nullable Boolean value) {
        preemptible = value;
        return this;
    }

    public TenantLimitBuilder maxResources(Map<String, Double> value) {
        maxResources = value;
        return this;
    }

    public TenantLimitBuilder maxDailyCoreHours(@Nullable Double value) {
        maxDailyCoreHours = value;
        return this;
    }

    public TenantLimit build() {
        return new TenantLimit(
                name,
                maxCores,
                maxGbps,
                maxValue,
                defaultMaxWaitS,
                maxLeaseS,
                maxQueryUsd,
                maxDailyUsd,
                maxMonthlyUsd,
                guaranteedCores,
                defaultDeadline,
                parent,
                weight,
                maxRunning,
                maxRunS,
                preemptible,
                maxResources,
                maxDailyCoreHours);
    }
}
