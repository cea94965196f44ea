package dev.tollgate.server.usage;

import dev.tollgate.ledger.usage.Account;
import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.ledger.usage.UsageRow;
import dev.tollgate.model.InvalidInputException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The accounts at the two ends of a range, whose differences it gives a page at a time. */
record Report(Totals from, Totals to) {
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
            long timeMs, long heldUntilMs, AccountTable table, long blockSeq, NavigableMap<byte[], Account> changed) {
        static Totals of(
                long timeMs, long heldUntilMs, AccountTable table, long blockSeq, Map<Account.Key, Account> changed) {
            NavigableMap<byte[], Account> byName = new TreeMap<>(Arrays::compareUnsigned);
            changed.forEach((key, account) -> byName.put(AccountTable.name(key), account));
            return new Totals(timeMs, heldUntilMs, table, blockSeq, byName);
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

    Usage.Page page(List<Breakdown> groupings, int limit, @Nullable Cursor start) {
        int mostRows = limit == 0 ? MOST_ROWS_UNPAGED : limit;
        long accountsLeft = (long) MOST_ACCOUNTS_PER_ROW * mostRows;
        List<UsageRow> rows = new ArrayList<>();
        Account.Key last = start == null ? before(new Breakdown(Grouping.TENANT, null)) : start.after;
        for (byte[] name = next(groupings, last); name != null; name = next(groupings, last)) {
            if (rows.size() == mostRows || accountsLeft-- == 0) {
                if (limit == 0) {
                    throw new InvalidInputException(
                            "limit", "is needed, since the report is too long for one answer. Ask for pages.");
                }
                return new Usage.Page(sorted(rows, groupings), new Cursor(to.timeMs, last).text());
            }
            last = AccountTable.key(name);
            UsageRow row = to.account(name).since(from.account(name), last, from.heldUntilMs, to.heldUntilMs);
            if (row != null) {
                rows.add(row);
            }
        }
        return new Usage.Page(sorted(rows, groupings), null);
    }

    /** The name of the next account of a wanted grouping. */
    private byte @Nullable [] next(List<Breakdown> groupings, Account.Key last) {
        for (Breakdown by : groupings.stream()
                .sorted(Comparator.comparing(Breakdown::grouping))
                .toList()) {
            if (by.grouping().compareTo(last.by().grouping()) >= 0) {
                byte[] name = to.nameAfter(AccountTable.name(by.equals(last.by()) ? last : before(by)));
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
