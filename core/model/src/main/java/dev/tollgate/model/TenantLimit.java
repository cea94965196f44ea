package dev.tollgate.model;

import org.jspecify.annotations.Nullable;

/**
 * What one tenant may hold and claim, over the whole estate.
 *
 * @param name a tenant, or {@link #OTHERS}
 * @param maxValue a higher {@code value} counts as this much
 */
public record TenantLimit(
        String name,
        @Nullable Double maxCores,
        @Nullable Double maxGbps,
        @Nullable Double maxValue) {
    /** Stands for all the tenants that are not listed. They share its cores and bandwidth. */
    public static final String OTHERS = "*";

    public TenantLimit {
        Require.text("name", Require.present("name", name), Query.MAX_TEXT);
        if (maxCores != null) {
            Require.between("max_cores", maxCores, 0, 1e12);
        }
        if (maxGbps != null) {
            Require.between("max_gbps", maxGbps, 0, 1e9);
        }
        if (maxValue != null) {
            Require.between("max_value", maxValue, 0, Query.MAX_VALUE);
        }
    }
}
