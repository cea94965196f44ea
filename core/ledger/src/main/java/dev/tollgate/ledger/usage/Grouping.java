package dev.tollgate.ledger.usage;

import java.util.Locale;

/** What one row of a usage report stands for. But for the labels', the rows of each grouping add up to the whole bill. */
public enum Grouping {
    TENANT,
    SITE,
    LINK,
    TENANT_SITE,
    TENANT_LINK,
    /** A tenant's queries that have one value of a label. */
    LABEL,
    LABEL_SITE;

    public boolean isByLabel() {
        return this == LABEL || this == LABEL_SITE;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
