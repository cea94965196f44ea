package dev.tollgate.replica.raft.agreement;

import dev.tollgate.replica.store.StoredEvents.Difference;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the voters say of some of the leader's stored events. Only a voter's first word counts. Any thread may use it. */
final class EventsVote {
    private final int majority;
    private final Set<String> unheard;
    private final Map<String, Difference> differences = new HashMap<>();
    private final Map<String, String> objections = new TreeMap<>();
    private int backers;

    EventsVote(Collection<String> voters, String leader) {
        majority = voters.size() / 2 + 1;
        unheard = new HashSet<>(voters);
        backers = unheard.remove(leader) ? 1 : 0;
    }

    /** {@code difference} is null if that voter has the same events. */
    synchronized void compared(String voter, @Nullable Difference difference) {
        if (!unheard.remove(voter)) {
            return;
        } else if (difference == null) {
            backers++;
        } else {
            differences.put(voter, difference);
            objections.put(voter, "it has another event " + difference.seq());
        }
        notifyAll();
    }

    synchronized void isSilent(String voter, String why) {
        if (unheard.remove(voter)) {
            objections.put(voter, why);
            notifyAll();
        }
    }

    /** Whether most voters have the leader's events. It waits for none whose word could change nothing. */
    synchronized boolean awaitOutcome() throws InterruptedException {
        while (backers < majority && !unheard.isEmpty() && majorityAgainst() == null) {
            wait();
        }
        return backers >= majority;
    }

    /** Null unless most voters differ from the leader in the very same way, which shows that the leader is wrong. */
    synchronized @Nullable Difference majorityAgainst() {
        return differences.values().stream()
                .filter(one -> one.theirs() != null && Collections.frequency(differences.values(), one) >= majority)
                .findAny()
                .orElse(null);
    }

    synchronized String objections() {
        return String.join(
                "; ",
                objections.entrySet().stream()
                        .map(one -> one.getKey() + ": " + one.getValue())
                        .toList());
    }
}
