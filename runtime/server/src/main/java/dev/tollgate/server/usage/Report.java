package dev.tollgate.server.usage;

import dev.tollgate.ledger.usage.Account;
import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Meter;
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
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The accounts at the two ends of a range, whose differences it gives a page at a time.
 *
 * @param edges those two, and between them the start and the end of each undated period
 */
record Report(List<Totals> edges, Chronology chronology) {
    /** Without a limit, a report is one message and one array on the heap. */
    static final int MOST_ROWS_UNPAGED = 100_000;

    /** Accounts that were idle in the range give no row, but still take time. */
    private static final int MOST_ACCOUNTS_PER_ROW = 10;

    /**
     * Every account at one moment: the table at the last block before it, under what has changed since.
     *
     * @param heldUntilMs until when the cores that are still held count. That is earlier only if the history has ended for good.
     */
    record Totals(
            long timeMs,
            long heldUntilMs,
            AccountTable table,
            long blockSeq,
            NavigableMap<byte[], Account> changed,
            List<Usage.Parents> newParents) {
        static Totals of(long timeMs, long heldUntilMs, AccountTable table, long blockSeq, Meter since) {
            NavigableMap<byte[], Account> byName = new TreeMap<>(Arrays::compareUnsigned);
            since.accounts().forEach((key, account) -> byName.put(AccountTable.name(key), account));
            return new Totals(timeMs, heldUntilMs, table, blockSeq, byName, since.newParents());
        }

        Account account(byte[] name) {
            Account account = changed.get(name);
            return account != null ? account : blockSeq == 0 ? new Account() : table.account(name, blockSeq);
        }

        byte @Nullable [] nameAfter(byte[] name) {
            byte[] stored = table.nameAfter(name);
            byte[] fresh = changed.higherKey(name);
            return stored == null || (fresh != null && Arrays.compareUnsigned(fresh, stored) < 0) ? fresh : stored;
        }
    }

    /** It keeps the end of the range, since "now" moves on between pages. */
    record Cursor(long toMs, Account.Key after) {
        static Cursor parse(String text) {
            try {
                int dot = text.indexOf('.');
                return new Cursor(
                        Long.parseLong(text.substring(0, dot)),
                        AccountTable.key(Base64.getUrlDecoder().decode(text.substring(dot + 1))));
            } catch (RuntimeException malformed) {
                throw new InvalidInputException("cursor", "is none that a page gave. Pass `next` as it came.");
            }
        }

        String text() {
            return toMs + "." + Base64.getUrlEncoder().withoutPadding().encodeToString(AccountTable.name(after));
        }
    }

    Totals from() {
        return edges.get(0);
    }

    Totals to() {
        return edges.get(edges.size() - 1);
    }

    Usage.Page page(List<Breakdown> groupings, int limit, @Nullable Cursor start) {
        int mostRows = limit == 0 ? MOST_ROWS_UNPAGED : limit;
        long accountsLeft = (long) MOST_ACCOUNTS_PER_ROW * mostRows;
        List<UsageRow> rows = new ArrayList<>();
        List<UsageRow> undated = new ArrayList<>();
        Account.Key last = start == null ? before(new Breakdown(Grouping.TENANT, null)) : start.after;
        for (byte[] name = next(groupings, last); name != null; name = next(groupings, last)) {
            if (rows.size() == mostRows || undated.size() == mostRows || accountsLeft-- == 0) {
                if (limit == 0) {
                    throw new InvalidInputException(
                            "limit", "is needed, since the report is too long for one answer. Ask for pages.");
                }
                return page(rows, undated, groupings, start == null, new Cursor(to().timeMs, last).text());
            }
            last = AccountTable.key(name);
            sumOfEveryOtherPart(0, name, last).ifPresent(rows::add);
            sumOfEveryOtherPart(1, name, last).ifPresent(undated::add);
        }
        return page(rows, undated, groupings, start == null, null);
    }

    private Optional<UsageRow> sumOfEveryOtherPart(int first, byte[] name, Account.Key key) {
        UsageRow sum = null;
        for (int part = first; part + 1 < edges.size(); part += 2) {
            Totals start = edges.get(part);
            Totals end = edges.get(part + 1);
            UsageRow row =
                    end.account(name).since(start.account(name), key, start.heldUntilMs, end.heldUntilMs, chronology);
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
        List<Usage.Parents> all = new ArrayList<>(to().table.parentsUpTo(to().blockSeq));
        all.addAll(to().newParents);
        NavigableMap<Long, Usage.Parents> byStart = new TreeMap<>();
        for (Usage.Parents change : all) {
            long fromMs = Math.max(change.fromMs(), from().timeMs);
            if (fromMs < to().timeMs) {
                byStart.tailMap(fromMs).clear();
                byStart.put(fromMs, new Usage.Parents(change.seq(), fromMs));
            }
        }
        return List.copyOf(byStart.values());
    }

    /** The name of the next account of a wanted grouping. */
    private byte @Nullable [] next(List<Breakdown> groupings, Account.Key last) {
        for (Breakdown by : groupings.stream()
                .sorted(Comparator.comparing(Breakdown::grouping))
                .toList()) {
            if (by.grouping().compareTo(last.by().grouping()) >= 0) {
                byte[] name = to().nameAfter(AccountTable.name(by.equals(last.by()) ? last : before(by)));
                if (name != null && AccountTable.key(name).by().equals(by)) {
                    return name;
                }
            }
        }
        return null;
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
