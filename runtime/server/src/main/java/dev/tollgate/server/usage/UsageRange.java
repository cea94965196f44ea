package dev.tollgate.server.usage;

import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a usage report is asked for. It includes {@code from}, but not {@code to}.
 *
 * @param limit the most rows in a page, or 0 for the whole report
 * @param cursor from the page before
 * @param labelKey for the groupings by label
 */
public record UsageRange(
        Instant from,
        Instant to,
        List<Grouping> by,
        int limit,
        @Nullable String cursor,
        @Nullable String labelKey) {
    List<Breakdown> breakdowns() {
        return by.stream()
                .map(grouping -> new Breakdown(grouping, grouping.isByLabel() ? labelKey : null))
                .toList();
    }
}
