package dev.tollgate.ledger.usage;

import dev.tollgate.model.Chronology;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One tenant's accounts in one breakdown. The groupings by site and by link have a single sheet, for all tenants. */
public final class Sheet {
    /** Accounts are kept for ever on every replica, so a label that is new for each query must not open one each time. */
    public static final int MOST_VALUES = 1000;

    /** The accounts of one value of the label. The line without a value has the further values, or all if there is no label. */
    public static final class Line {
        public final @Nullable String value;

        /** By site or link. A grouping that has no places has one account, under null. */
        public final Map<@Nullable String, Account> accounts = new HashMap<>(4);

        private boolean booked;

        private Line(@Nullable String value) {
            this.value = value;
        }

        /** Whether a posting has come to it since the sheet was restored. */
        public boolean isBooked() {
            return booked;
        }
    }

    private final Grouping grouping;
    private final Map<@Nullable String, Line> lines = new HashMap<>(4);
    private int ownValues;
    private int accounts;
    private int bookedAccounts;

    public Sheet(Grouping grouping) {
        this.grouping = grouping;
    }

    public Grouping grouping() {
        return grouping;
    }

    public Collection<Line> lines() {
        return lines.values();
    }

    /** Its lines and accounts. */
    public int size() {
        return ownValues + accounts;
    }

    public int accounts() {
        return accounts;
    }

    public int bookedAccounts() {
        return bookedAccounts;
    }

    /** An empty one if it has none. */
    public Account account(@Nullable String value, @Nullable String place) {
        Line line = lines.get(value);
        Account account = line == null ? null : line.accounts.get(place);
        return account == null ? new Account() : account;
    }

    /** It is added if it is missing, however many values there are. */
    public Line line(@Nullable String value) {
        Line line = lines.get(value);
        if (line == null) {
            line = new Line(value);
            lines.put(value, line);
            ownValues += value == null ? 0 : 1;
        }
        return line;
    }

    /** The first account that is given for a place stays. */
    public void restore(Line line, @Nullable String place, Account account) {
        accounts += line.accounts.putIfAbsent(place, account) == null ? 1 : 0;
    }

    /**
     * A query's release goes to the same line as its admission, since a value that got no line never gets one.
     *
     * @param value the posting's value of the sheet's label, or null if the sheet has no label
     */
    public void book(Posting posting, @Nullable String value, Chronology chronology) {
        Line line = lines.get(value);
        if (line == null) {
            line = line(ownValues < MOST_VALUES ? value : null);
        }
        line.booked = true;
        if (grouping == Grouping.TENANT || grouping == Grouping.LABEL) {
            Account total = null;
            for (Change change : posting.changes()) {
                if (change.inTotal()) {
                    total = total != null ? total : booked(line, null);
                    change.applyTo(total, false, posting, chronology);
                }
            }
            return;
        }
        boolean byLink = grouping == Grouping.LINK || grouping == Grouping.TENANT_LINK;
        for (Change change : posting.changes()) {
            String place = byLink ? change.link() : change.site();
            if (place != null) {
                change.applyTo(booked(line, place), true, posting, chronology);
            }
        }
    }

    private Account booked(Line line, @Nullable String place) {
        Account account = line.accounts.get(place);
        if (account == null) {
            account = new Account();
            restore(line, place, account);
        }
        bookedAccounts += account.booked ? 0 : 1;
        account.booked = true;
        return account;
    }
}
