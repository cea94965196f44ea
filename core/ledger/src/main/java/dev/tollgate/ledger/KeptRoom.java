package dev.tollgate.ledger;

import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells the tabs and the history of the room that {@link ReplacedLeases} keeps. A line is known by its latest query. The events
 * wait for the end of the batch, since a line changes before that query's admission is written.
 */
final class KeptRoom implements ReplacedLeases.Listener {
    private final Accounts accounts;
    private final EventWriter events;
    private final CoreHourTabs tabs;

    /** What the history has been told that each line keeps, and what it has yet to be told. */
    private final Map<String, Map<String, Long>> told = new HashMap<>();

    private final Map<String, Map<String, Long>> untold = new TreeMap<>();

    KeptRoom(Accounts accounts, EventWriter events, CoreHourTabs tabs, ReplacedLeases replaced) {
        this.accounts = accounts;
        this.events = events;
        this.tabs = tabs;
        if (accounts.estate().has(Capability.PAID_PROMISES)) {
            replaced.tellAll((id, kept, any) -> told.put(id, onServers(kept)));
            told.values().removeIf(Map::isEmpty);
        }
    }

    @Override
    public void keeps(String id, Claims kept, boolean any) {
        if (accounts.estate().has(Capability.PAID_PROMISES)) {
            Map<String, Long> amounts = onServers(kept);
            untold.put(id, amounts);
            tabs.keeps(id, millicoresOf(amounts), any);
        }
    }

    @Override
    public void drops(String id) {
        tabs.drops(id);
    }

    long millicoresOf(Claims kept) {
        return millicoresOf(onServers(kept));
    }

    void endBatch() {
        if (!untold.isEmpty()) {
            untold.forEach(this::tell);
            untold.clear();
        }
    }

    private void tell(String id, Map<String, Long> kept) {
        Map<String, Long> before = kept.isEmpty() ? told.remove(id) : told.put(id, kept);
        Map<String, Long> change = new TreeMap<>(kept);
        if (before != null) {
            before.forEach((name, amount) -> change.merge(name, -amount, Long::sum));
        }
        change.values().removeIf(amount -> amount == 0);
        if (!change.isEmpty()) {
            events.write((seq, time) -> new Event.Keep(seq, time, id, change));
        }
    }

    /** By the names of sites, and of their named resources. */
    private Map<String, Long> onServers(Claims kept) {
        Estate estate = accounts.estate();
        Map<String, Long> amounts = new HashMap<>();
        for (int index : kept.resources()) {
            if (estate.resource(index).isOnServers()) {
                amounts.merge(estate.resource(estate.successor(index)).name(), kept.amountOf(index), Long::sum);
            }
        }
        return amounts;
    }

    private static long millicoresOf(Map<String, Long> amounts) {
        return amounts.entrySet().stream()
                .filter(amount -> !amount.getKey().contains("/"))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }
}
