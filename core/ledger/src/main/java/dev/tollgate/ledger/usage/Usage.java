package dev.tollgate.ledger.usage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds up the cells' rows to one report. */
public final class Usage {
    /** In the 429 of a cell that is making progress, and will have the report in the end. */
    public static final String STILL_SUMMING = "The cell is still summing up its history.";

    /**
     * The body of {@code GET /v1/usage}.
     *
     * @param next the cursor of the next page, or null if there is none
     * @param undated what nobody can date, which {@code rows} leave out. Null if there is none.
     * @param parents on the first page, those in force at the range's start, and each change within it. A release before 0.7.0
     *     gives none.
     */
    public record Page(
            List<UsageRow> rows,
            @Nullable String next,
            @Nullable List<UsageRow> undated,
            @Nullable List<Parents> parents) {
        public void addTo(Usage datedSums, Usage undatedSums) {
            rows.forEach(datedSums::add);
            if (undated != null) {
                undated.forEach(undatedSums::add);
            }
        }
    }

    /** From that time on, tenants have the parents that the {@code topology} event with that seq gives them. A stored format. */
    public record Parents(long seq, long fromMs) {}

    private final Map<Account.Key, UsageRow> rows = new HashMap<>();

    public void add(UsageRow row) {
        rows.merge(
                new Account.Key(Breakdown.named(row.by()), row.tenant(), row.place(), row.label()),
                row,
                UsageRow::plus);
    }

    public List<UsageRow> rows(Grouping by) {
        return rows.entrySet().stream()
                .filter(entry -> entry.getKey().by().grouping() == by)
                .map(Map.Entry::getValue)
                .sorted(UsageRow.LARGEST_BILL_FIRST)
                .toList();
    }
}
