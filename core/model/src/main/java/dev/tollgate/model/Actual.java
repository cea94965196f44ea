package dev.tollgate.model;

import org.jspecify.annotations.Nullable;

/** What a completed query really used. It is kept for reports. */
public record Actual(@Nullable Double gb, @Nullable Double coreS) {
    public Actual {
        if (gb != null) {
            Require.between("gb", gb, 0, 1e15);
        }
        if (coreS != null) {
            Require.between("core_s", coreS, 0, 1e18);
        }
    }
}
