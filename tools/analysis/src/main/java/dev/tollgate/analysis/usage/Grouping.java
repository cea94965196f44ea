package dev.tollgate.analysis.usage;

import java.util.Locale;

/** What one row of a usage report stands for. The rows of each grouping add up to the whole bill. */
public enum Grouping {
    TENANT,
    SITE,
    LINK,
    TENANT_SITE,
    TENANT_LINK;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
