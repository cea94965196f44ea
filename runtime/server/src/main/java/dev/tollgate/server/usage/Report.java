package dev.tollgate.server.usage;

import dev.tollgate.ledger.usage.Account;
import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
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
import java.util.Map;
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

    /** One tenant's sheet at each edge. */
    private static final class Sheets {
        final Breakdown by;
        final @Nullable String tenant;
        final List<View.Reading> readings;
        final List<Sheet> atEdges = new ArrayList<>();

        /** Those of the last, in order. */
        final List<Named> accounts = new ArrayList<>();

        Sheets(Breakdown by, @Nullable String tenant, List<View> views) {
            this.by = by;
            this.tenant = tenant;
            readings = views.stream().map(view -> view.read(tenant)).toList();
        }

        /** False if the time is up first. */
        boolean read(BooleanSupplier timeIsUp) {
            while (atEdges.size() < readings.size()) {
                Sheet sheet = readings.get(atEdges.size()).advance(timeIsUp);
                if (sheet == null) {
                    return false;
                }
                atEdges.add(sheet);
                if (atEdges.size() == readings.size()) {
                    list(sheet);
                }
            }
            return true;
        }

        private void list(Sheet last) {
            for (Sheet.Line line : last.lines()) {
                for (String place : line.accounts.keySet()) {
                    Account.Key key = new Account.Key(by, tenant, place, line.value);
                    accounts.add(new Named(Names.of(key), key));
                }
            }
            accounts.sort(Comparator.comparing(Named::name, Arrays::compareUnsigned));
        }
    }

    private final Sums sums;
    private final List<Breakdown> groupings;
    private final List<Edge> edges;
    private final Chronology chronology;

    /** In the order of the accounts' names. Each has a view for each edge. */
    private final Map<Breakdown, List<View>> views = new TreeMap<>(Comparator.comparing(Breakdown::grouping));

    /** A page may end among a tenant's rows, or before they have been summed. */
    private @Nullable Sheets latest;

    /** The last page's cursor. No account lies between it and {@link #latest}, so the next page can go on there. */
    private Account.@Nullable Key endedAfter;

    /** @param edges the two ends, and between them the start and the end of each undated period */
    Report(Sums sums, List<Breakdown> groupings, List<Edge> edges, Chronology chronology) {
        this.sums = sums;
        this.groupings = groupings;
        this.edges = edges;
        this.chronology = chronology;
        groupings.forEach(by ->
                views.put(by, edges.stream().map(edge -> sums.view(by, edge)).toList()));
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

    private Edge from() {
        return edges.get(0);
    }

    private Edge to() {
        return edges.get(edges.size() - 1);
    }

    /** It must come before each page. False if the time is up first. */
    boolean prepare(BooleanSupplier timeIsUp) {
        return sums.prepare(views.values().stream().flatMap(List::stream).toList(), timeIsUp);
    }

    /** With a limit, it also ends when the time is up, and may then have no row. */
    Usage.Page page(int limit, @Nullable Cursor start, BooleanSupplier timeIsUp) {
        PageDraft page = new PageDraft(limit, start, limit == 0 ? () -> false : timeIsUp);
        boolean whole = views.entrySet().stream().allMatch(of -> page.add(of.getKey(), of.getValue()));
        endedAfter = whole ? null : page.last;
        if (!whole && limit == 0) {
            throw new InvalidInputException(
                    "limit", "is needed, since the report is too long for one answer. Ask for pages.");
        }
        return new Usage.Page(
                sorted(page.rows, groupings),
                whole ? null : new Cursor(to().timeMs(), page.last).text(),
                page.undated.isEmpty() ? null : sorted(page.undated, groupings),
                start == null ? parents() : null);
    }

    private final class PageDraft {
        final List<UsageRow> rows = new ArrayList<>();
        final List<UsageRow> undated = new ArrayList<>();

        /** All up to this account is in this page or an earlier one. */
        Account.Key last;

        private final int mostRows;
        private final BooleanSupplier timeIsUp;
        private long accountsLeft;

        PageDraft(int limit, @Nullable Cursor start, BooleanSupplier timeIsUp) {
            this.timeIsUp = timeIsUp;
            mostRows = limit == 0 ? MOST_ROWS_UNPAGED : limit;
            accountsLeft = (long) MOST_ACCOUNTS_PER_ROW * mostRows;
            last = start == null ? before(new Breakdown(Grouping.TENANT, null)) : start.after;
        }

        /** False if the page ends first. */
        boolean add(Breakdown by, List<View> atEdges) {
            if (by.grouping().compareTo(last.by().grouping()) < 0) {
                return true;
            }
            last = by.equals(last.by()) ? last : before(by);
            String tenant =
                    last.equals(endedAfter) && latest != null && latest.by.equals(by) ? latest.tenant : last.tenant();
            do {
                if (latest == null || !latest.by.equals(by) || !Objects.equals(latest.tenant, tenant)) {
                    latest = new Sheets(by, tenant, atEdges);
                }
                if (!latest.read(timeIsUp) || !add(latest)) {
                    return false;
                }
                tenant = atEdges.get(atEdges.size() - 1).tenantAfter(tenant);
            } while (tenant != null);
            return true;
        }

        private boolean add(Sheets sheets) {
            byte[] after = Names.of(last);
            for (Named account : sheets.accounts) {
                if (Arrays.compareUnsigned(account.name, after) > 0) {
                    if (rows.size() == mostRows || undated.size() == mostRows || accountsLeft-- == 0) {
                        return false;
                    }
                    last = account.key;
                    sumOfEveryOtherPart(0, sheets, last).ifPresent(rows::add);
                    sumOfEveryOtherPart(1, sheets, last).ifPresent(undated::add);
                }
            }
            return true;
        }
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
