package dev.tollgate.ledger.usage;

import dev.tollgate.model.Chronology;
import dev.tollgate.model.Event;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Books a meter's postings to every sheet, on the heap. */
final class Tally {
    private final Map<String, Event.Admit> seen = new HashMap<>();
    private final Map<Account.Key, Sheet> sheets = new HashMap<>();
    private final Meter meter;

    Tally(Event.Amend topology, Function<String, Event.Admit> admissions) {
        meter = new Meter(
                Meter.Mark.START,
                topology,
                Holding.Cache.NONE,
                id -> seen.containsKey(id) ? seen.get(id) : admissions.apply(id),
                Chronology.NONE);
    }

    void add(Event event) {
        if (event instanceof Event.Admit admit) {
            seen.put(admit.id(), admit);
        }
        Posting posting = meter.add(event);
        for (Grouping grouping : posting == null ? new Grouping[0] : Grouping.values()) {
            if (grouping.isByLabel()) {
                posting.labels().forEach(label -> book(new Breakdown(grouping, label.key()), posting, label.value()));
            } else {
                book(new Breakdown(grouping, null), posting, null);
            }
        }
    }

    private void book(Breakdown by, Posting posting, String value) {
        String tenant = by.grouping() == Grouping.SITE || by.grouping() == Grouping.LINK ? null : posting.tenant();
        sheets.computeIfAbsent(new Account.Key(by, tenant, null, null), absent -> new Sheet(by.grouping()))
                .book(posting, value, Chronology.NONE);
    }

    Map<Account.Key, Account> accounts() {
        Map<Account.Key, Account> all = new HashMap<>();
        sheets.forEach((of, sheet) -> sheet.lines()
                .forEach(line -> line.accounts.forEach((place, account) ->
                        all.put(new Account.Key(of.by(), of.tenant(), place, line.value), account))));
        return all;
    }
}
