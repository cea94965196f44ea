package dev.tollgate.ledger.usage;

import dev.tollgate.model.Holder;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Finds the accounts that a query counts for, and holds those that have changed. */
final class Accounts {
    /** Accounts are kept for ever on every replica, so a label that is new for each query must not open one each time. */
    static final int MOST_VALUES = 1000;

    /** @param labels the keys of its labels' accounts */
    record Payer(String tenant, List<Account.Key> labels) {}

    final Map<Account.Key, Account> changed = new HashMap<>();
    private final Function<Account.Key, Account> earlier;

    Accounts(Function<Account.Key, Account> earlier) {
        this.earlier = earlier;
    }

    /** It is the same at a query's release as at its admission, since a value that got no account never gets one. */
    Payer payerOf(Query query) {
        List<Account.Key> labels = new ArrayList<>();
        query.labels().forEach((key, value) -> {
            if (!key.equals(Holder.LABEL)) {
                labels.add(open(new Breakdown(Grouping.LABEL, key), query.tenant(), value));
            }
        });
        return new Payer(query.tenant(), labels);
    }

    void inAll(Payer payer, Consumer<Account> change) {
        change.accept(account(Account.Key.of(Grouping.TENANT, payer.tenant, null)));
        payer.labels.forEach(label -> change.accept(account(label)));
    }

    void atPlace(Payer payer, String place, Consumer<Account> change) {
        boolean link = place.contains(">");
        change.accept(account(Account.Key.of(link ? Grouping.LINK : Grouping.SITE, null, place)));
        change.accept(account(Account.Key.of(link ? Grouping.TENANT_LINK : Grouping.TENANT_SITE, payer.tenant, place)));
        if (!link) {
            for (Account.Key label : payer.labels) {
                Breakdown by = new Breakdown(Grouping.LABEL_SITE, label.by().labelKey());
                change.accept(account(new Account.Key(by, payer.tenant, place, label.label())));
            }
        }
    }

    private Account.Key open(Breakdown by, String tenant, String value) {
        Account.Key own = new Account.Key(by, tenant, null, value);
        if (!changed.containsKey(own)) {
            Account stored = earlier.apply(own);
            if (!stored.hasDecisions()) {
                Account.Key further = new Account.Key(by, tenant, null, null);
                if (account(further).valuesOpened == MOST_VALUES) {
                    return further;
                }
                account(further).valuesOpened++;
            }
            changed.put(own, stored);
        }
        return own;
    }

    private Account account(Account.Key key) {
        return changed.computeIfAbsent(key, earlier);
    }
}
