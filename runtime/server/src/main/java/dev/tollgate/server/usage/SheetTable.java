package dev.tollgate.server.usage;

import dev.tollgate.formats.Packer;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Posting;
import dev.tollgate.ledger.usage.Sheet;
import dev.tollgate.model.Chronology;
import org.jspecify.annotations.Nullable;

/**
 * The versions of every sheet, newest first. A version has all the sheet's postings up to its <em>position</em>: a block,
 * and a place in the tenant's chunk of it. It holds the whole sheet, or only what has changed since the version before.
 */
final class SheetTable {
    private static final int PLACE_BITS = 24;

    /** Reading a version costs as much as reading this many accounts. */
    private static final int ACCOUNTS_PER_VERSION = 4;

    /** An empty sheet takes as much of the heap as this many accounts, if its name is long. */
    private static final int ACCOUNTS_PER_SHEET = 16;

    private final Tables.Table table;
    private final Words words;
    private final AccountCodec accounts;

    SheetTable(Tables.Table table, Words words) {
        this.table = table;
        this.words = words;
        accounts = new AccountCodec(words);
    }

    static long position(long block, int place) {
        return block << PLACE_BITS | place;
    }

    private static long endOf(long block) {
        return position(block + 1, 0) - 1;
    }

    /** A stored sheet, to which later postings can be booked. */
    final class Loaded {
        final Sheet sheet;
        private final byte[] name;
        private long position;
        private long accountsRead;
        private boolean booked;

        private Loaded(Grouping grouping, byte[] name) {
            sheet = new Sheet(grouping);
            this.name = name;
        }

        long accountsRead() {
            return accountsRead;
        }

        long accountsToStore() {
            return booked && sheet.size() > 0 ? 1L + sheet.bookedAccounts() : 0;
        }

        long heapAccounts() {
            return (long) ACCOUNTS_PER_SHEET + sheet.size();
        }

        /** It passes over a posting that the sheet already has. */
        void book(long at, Posting posting, @Nullable String value, Chronology chronology) {
            if (at > position) {
                sheet.book(posting, value, chronology);
                booked = true;
                position = at;
            }
        }

        /** After this it must not be booked to. */
        void store() {
            if (accountsToStore() > 0) {
                int changed = sheet.bookedAccounts();
                boolean whole = 4L * changed >= 3L * sheet.accounts()
                        || accountsRead + changed >= 3L * (sheet.accounts() + ACCOUNTS_PER_VERSION);
                table.put(Tables.key(name, ~position), version(whole));
            }
        }

        /** Later postings do not change it. */
        Sheet copy() {
            Loaded copy = new Loaded(sheet.grouping(), name);
            copy.read(version(true));
            return copy.sheet;
        }

        private byte[] version(boolean whole) {
            Packer out = new Packer();
            out.count(whole ? 1 : 0);
            for (Sheet.Line line : sheet.lines()) {
                if (whole || line.isBooked()) {
                    write(out, line, whole);
                }
            }
            return out.toBytes();
        }

        /** Returns whether the version before is needed too. */
        private boolean read(byte[] version) {
            accountsRead += ACCOUNTS_PER_VERSION;
            Unpacker in = new Unpacker(version, 0);
            boolean whole = in.count() == 1;
            while (in.hasMore()) {
                long head = in.count();
                Sheet.Line line = sheet.line((head & 1) == 1 ? in.text() : null);
                for (long left = head >> 1; left > 0; left--) {
                    sheet.restore(line, words.read(in), accounts.read(in));
                }
                accountsRead += head >> 1;
            }
            return !whole;
        }
    }

    private void write(Packer out, Sheet.Line line, boolean whole) {
        long count = 0;
        for (var account : line.accounts.values()) {
            count += whole || account.isBooked() ? 1 : 0;
        }
        out.count(count << 1 | (line.value == null ? 0 : 1));
        if (line.value != null) {
            out.text(line.value);
        }
        line.accounts.forEach((place, account) -> {
            if (whole || account.isBooked()) {
                words.write(out, place);
                accounts.write(out, account);
            }
        });
    }

    /**
     * The last version up to the end of that block.
     *
     * @param cutBlock the postings up to its end are known to be in that version
     */
    Loaded load(Breakdown by, @Nullable String tenant, long cutBlock, long block) {
        Loaded loaded = new Loaded(by.grouping(), Names.join(Names.of(by), Names.of(tenant)));
        loaded.position = endOf(cutBlock);
        table.scan(loaded.name, Tables.key(loaded.name, ~endOf(block)), (key, version) -> {
            loaded.position = Math.max(loaded.position, ~Tables.lastNumber(key));
            return loaded.read(version);
        });
        return loaded;
    }

    /** The next that has a sheet, or null. After null comes the first. */
    @Nullable
    String tenantAfter(Breakdown by, @Nullable String tenant) {
        byte[] prefix = Names.of(by);
        byte[] key = table.ceilingKey(prefix, Tables.key(Names.join(prefix, Names.of(tenant)), -1));
        return key == null ? null : Names.text(key, prefix.length);
    }
}
