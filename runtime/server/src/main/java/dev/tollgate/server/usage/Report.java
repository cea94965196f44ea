package dev.tollgate.server.usage;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.usage.Account;
import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Sheet;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.ledger.usage.UsageRow;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.InvalidInputException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The accounts at the two ends of a range, whose differences it gives a page at a time. It sums one tenant at a time. */
final class Report {
    /** Without a limit, a report is one message and one array on the heap. */
    static final int MOST_ROWS_UNPAGED = 100_000;

    /** Accounts that were idle in the range give no row, but still take time. */
    private static final int MOST_ACCOUNTS_PER_ROW = 10;

    private record Named(byte[] name, Account.Key key) {}

    /** One tenant's sheet at each edge, and the accounts of the last, in order. */
    private record Sheets(Breakdown by, @Nullable String tenant, List<Sheet> atEdges, List<Named> accounts) {}

    private final Sums sums;
    private final List<Edge> edges;
    private final Chronology chronology;

    /** A page may end among a tenant's rows. */
    private @Nullable Sheets latest;

    /** @param edges the two ends, and between them the start and the end of each undated period */
    Report(Sums sums, List<Edge> edges, Chronology chronology) {
        this.sums = sums;
        this.edges = edges;
        this.chronology = chronology;
    }

    /** It keeps the end of the range, since "now" moves on between pages. */
    record Cursor(long toMs, Account.Key after) {
        static Cursor parse(String text) {
            try {
                int dot = text.indexOf('.');
                return new Cursor(
                        Long.parseLong(text.substring(0, dot)),
                        Names.key(Base64.getUrlDecoder().decode(text.substring(dot + 1))));
            } catch (RuntimeException malformed) {
                throw new InvalidInputException("cursor", "is none that a page gave. Pass `next` as it came.");
            }
        }

        String text() {
            return toMs + "." + Base64.getUrlEncoder().withoutPadding().encodeToString(Names.of(after));
        }
    }

    Edge from() {
        return edges.get(0);
    }

    Edge to() {
        return edges.get(edges.size() - 1);
    }

    List<Long> blocks() {
        return edges.stream().map(edge -> edge.block().number()).toList();
    }

    /** The postings that {@link Sums#prepare} gives its {@link #blocks} must be there. */
    Usage.Page page(List<Breakdown> groupings, int limit, @Nullable Cursor start, BooleanSupplier timeIsUp) {
        int mostRows = limit == 0 ? MOST_ROWS_UNPAGED : limit;
        long accountsLeft = (long) MOST_ACCOUNTS_PER_ROW * mostRows;
        List<UsageRow> rows = new ArrayList<>();
        List<UsageRow> undated = new ArrayList<>();
        Account.Key last = null;
        for (Breakdown by : groupings.stream()
                .distinct()
                .sorted(Comparator.comparing(Breakdown::grouping))
                .toList()) {
            if (start != null && by.grouping().compareTo(start.after.by().grouping()) < 0) {
                continue;
            }
            Account.Key after = start != null && by.equals(start.after.by()) ? start.after : before(by);
            byte[] afterName = Names.of(after);
            List<Sums.View> views =
                    edges.stream().map(edge -> sums.view(by, edge)).toList();
            String tenant = after.tenant();
            do {
                Sheets sheets = sheets(by, tenant, views);
                boolean late = limit > 0 && last != null && timeIsUp.getAsBoolean();
                for (Named account : sheets.accounts) {
                    if (Arrays.compareUnsigned(account.name, afterName) <= 0) {
                        continue;
                    }
                    if (late || rows.size() == mostRows || undated.size() == mostRows || accountsLeft-- == 0) {
                        if (limit == 0) {
                            throw new InvalidInputException(
                                    "limit", "is needed, since the report is too long for one answer. Ask for pages.");
                        }
                        Cursor next = new Cursor(to().timeMs(), requireNonNull(last));
                        return page(rows, undated, groupings, start == null, next.text());
                    }
                    last = account.key;
                    sumOfEveryOtherPart(0, sheets, last).ifPresent(rows::add);
                    sumOfEveryOtherPart(1, sheets, last).ifPresent(undated::add);
                }
                tenant = views.get(views.size() - 1).tenantAfter(tenant);
            } while (tenant != null);
        }
        return page(rows, undated, groupings, start == null, null);
    }

    private Sheets sheets(Breakdown by, @Nullable String tenant, List<Sums.View> views) {
        if (latest != null && latest.by.equals(by) && Objects.equals(latest.tenant, tenant)) {
            return latest;
        }
        List<Sheet> atEdges = views.stream().map(view -> view.sheet(tenant)).toList();
        List<Named> accounts = new ArrayList<>();
        for (Sheet.Line line : atEdges.get(atEdges.size() - 1).lines()) {
            for (String place : line.accounts.keySet()) {
                Account.Key key = new Account.Key(by, tenant, place, line.value);
                accounts.add(new Named(Names.of(key), key));
            }
        }
        accounts.sort(Comparator.comparing(Named::name, Arrays::compareUnsigned));
        latest = new Sheets(by, tenant, atEdges, accounts);
        return latest;
    }

    private Optional<UsageRow> sumOfEveryOtherPart(int first, Sheets sheets, Account.Key key) {
        UsageRow sum = null;
        for (int part = first; part + 1 < edges.size(); part += 2) {
            Account start = sheets.atEdges.get(part).account(key.label(), key.place());
            Account end = sheets.atEdges.get(part + 1).account(key.label(), key.place());
            UsageRow row = end.since(
                    start,
                    key,
                    edges.get(part).heldUntilMs(),
                    edges.get(part + 1).heldUntilMs(),
                    chronology);
            if (row != null) {
                sum = sum == null ? row : sum.plus(row);
            }
        }
        return Optional.ofNullable(sum);
    }

    private Usage.Page page(
            List<UsageRow> rows,
            List<UsageRow> undated,
            List<Breakdown> groupings,
            boolean first,
            @Nullable String next) {
        return new Usage.Page(
                sorted(rows, groupings),
                next,
                undated.isEmpty() ? null : sorted(undated, groupings),
                first ? parents() : null);
    }

    /** Each begins later than the one before. */
    private List<Usage.Parents> parents() {
        NavigableMap<Long, Usage.Parents> byStart = new TreeMap<>();
        for (Usage.Parents change : sums.parentsUpTo(to())) {
            long fromMs = Math.max(change.fromMs(), from().timeMs());
            if (fromMs < to().timeMs()) {
                byStart.tailMap(fromMs).clear();
                byStart.put(fromMs, new Usage.Parents(change.seq(), fromMs));
            }
        }
        return List.copyOf(byStart.values());
    }

    /** It sorts before every account of that grouping. */
    private static Account.Key before(Breakdown by) {
        return new Account.Key(by, null, null, null);
    }

    private static List<UsageRow> sorted(List<UsageRow> rows, List<Breakdown> groupings) {
        List<String> order = groupings.stream().map(Breakdown::toString).toList();
        rows.sort(Comparator.comparingInt((UsageRow row) -> order.indexOf(row.by()))
                .thenComparing(UsageRow.LARGEST_BILL_FIRST));
        return rows;
    }
}
