package dev.tollgate.ledger.usage;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One row of a usage report.
 *
 * @param place a site or a directed link. A site's transfers are those that leave it.
 * @param admitted for a place, the queries that reserved some of it
 * @param refused for a place, the refusals that name it as being in the way
 * @param gb the planned transfers, counted on each link that they cross
 * @param reportedCoreHours what a tenant's queries said that they had really used, if any did
 * @param measuredGb what the relays counted on each link, for the queries that were completed with those counts
 */
public record UsageRow(
        String by,
        @Nullable String tenant,
        @Nullable String place,
        long admitted,
        long refused,
        double coreHours,
        double gb,
        double usd,
        @Nullable Double reportedCoreHours,
        @Nullable Double reportedGb,
        Map<String, Long> reasons,
        @Nullable Double measuredGb) {}
