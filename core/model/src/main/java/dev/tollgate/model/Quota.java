package dev.tollgate.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A kind of cap on what a tenant and those below it hold at once. Each cap is a {@link Resource}. */
public enum Quota {
    /** In millicores. */
    CORES("cores:", "max_cores", 1e3),
    /** In kbit/s. */
    BANDWIDTH("bandwidth:", "max_gbps", 1e6),
    /** In whole queries, so that no loan can strand a part of one. */
    RUNNING("running:", "max_running", 1);

    public static final List<Quota> ALL = List.of(values());

    private final String prefix;
    private final String field;
    private final double scale;

    Quota(String prefix, String field, double scale) {
        this.prefix = prefix;
        this.field = field;
        this.scale = scale;
    }

    /** Null if the resource is none of these. One that has moved keeps its name, behind a version and a slash. */
    public static @Nullable Quota of(String resource) {
        int start = resource.startsWith("v") ? resource.indexOf('/') + 1 : 0;
        for (Quota quota : ALL) {
            if (resource.startsWith(quota.prefix, start)) {
                return quota;
            }
        }
        return null;
    }

    /** The capacity of each quota that the tenant's entry sets, by its resource's name. Those on named resources come last. */
    public static Map<String, Long> setBy(TenantLimit tenant) {
        Map<String, Long> quotas = new LinkedHashMap<>();
        for (Quota quota : ALL) {
            if (quota.isSetBy(tenant)) {
                quotas.put(quota.resourceName(tenant.name()), quota.capacity(tenant));
            }
        }
        tenant.maxResources()
                .forEach((name, most) -> quotas.put(
                        NamedResources.quotaName(name, tenant.name()), NamedResources.thousandthsOffered(most)));
        return quotas;
    }

    public String resourceName(String tenant) {
        return prefix + tenant;
    }

    /** As the topology spells it. */
    public String field() {
        return field;
    }

    public boolean isSetBy(TenantLimit tenant) {
        return capOf(tenant) != null;
    }

    private long capacity(TenantLimit tenant) {
        Number cap = capOf(tenant);
        return cap == null ? Estate.UNLIMITED : Math.round(cap.doubleValue() * scale);
    }

    private @Nullable Number capOf(TenantLimit tenant) {
        return switch (this) {
            case CORES -> tenant.maxCores();
            case BANDWIDTH -> tenant.maxGbps();
            case RUNNING -> tenant.maxRunning();
        };
    }
}
