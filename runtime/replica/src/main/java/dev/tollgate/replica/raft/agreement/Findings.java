package dev.tollgate.replica.raft.agreement;

import dev.tollgate.replica.raft.peers.LedgerReport.Mark;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a leader has found of the other replicas' ledgers in its term, and which ledger is therefore the cell's. The aim is
 * to keep the one whose answers clients have had. journal/replicas-compare-ledgers.md argues for each rule.
 */
public final class Findings {
    /**
     * What the leader may do, and whose ledgers must give way.
     *
     * @param serves whether the leader may answer
     * @param overruled those that must replace their ledgers by the leader's
     * @param heir one that should lead instead
     * @param disputed it does not serve, and not merely because it has yet to hear from the others
     */
    public record Verdict(
            long term,
            boolean serves,
            List<String> overruled,
            @Nullable String heir,
            boolean disputed) {
        static final Verdict NONE = new Verdict(-1, false, List.of(), null, false);
    }

    private record Difference(String name, Mark theirs, long moreAdmitted) {}

    final long term;
    private final String self;

    /** None of these has anything to keep that the leader lacks. One that parts later in the term has not answered since. */
    private final Set<String> backers = new HashSet<>();

    private final Map<String, Difference> differences = new TreeMap<>();

    /** Those that have the leader's ledger, and were told by an earlier leader to replace it. */
    private final Set<String> overruledTwins = new HashSet<>();

    /** By follower, how many old events were undigested when it last agreed. It has not vouched for those. */
    private final Map<String, Long> unvouched = new TreeMap<>();

    /** How many were undigested when a difference last appeared. That may be older than the term, and so be the leader's fault. */
    private long undigestedAtDifference = Long.MAX_VALUE;

    /** By follower, the last event that it is known to share with the leader. */
    private final Map<String, Long> sharedSeqs = new TreeMap<>();

    private boolean hasServed;

    Findings(long term, String self) {
        this.term = term;
        this.self = self;
        backers.add(self);
    }

    /** {@code overruled}: a leader has told that replica to replace this ledger. */
    void compared(String name, Mark own, Mark theirs, boolean overruled) {
        boolean same = own.digest() == theirs.digest();
        sharedSeqs.put(name, same ? own.provenSeq() : 0);
        if (same) {
            differences.remove(name);
        } else {
            if (!differences.containsKey(name)) {
                undigestedAtDifference = Math.min(undigestedAtDifference, own.undigested());
            }
            differences.put(name, new Difference(name, theirs, theirs.admitted() - own.admitted()));
        }
        if (same && overruled) {
            overruledTwins.add(name);
        } else {
            overruledTwins.remove(name);
        }
        if (same || overruled || theirs.admitted() < own.admitted()) {
            backers.add(name);
            unvouched.put(name, same ? own.undigested() : 0);
        }
        backers.removeIf(backer -> unvouched.getOrDefault(backer, 0L) > undigestedAtDifference);
    }

    void isSilent(String name) {
        differences.remove(name);
    }

    Verdict judge(Collection<String> voters) {
        List<Difference> rivals = differences.values().stream()
                .filter(other -> voters.contains(other.name) && !backers.contains(other.name))
                .toList();
        long backing = count(voters, backers::contains);
        long unheard = voters.size() - backing - rivals.size();
        boolean doubted = !overruledTwins.isEmpty() && !hasServed;

        long mostAgainst = unheard;
        for (Difference rival : rivals) {
            long alike = count(rivals, other -> other.theirs.digest() == rival.theirs.digest());
            if (doubted || rival.moreAdmitted > 0 || alike > backing + unheard) {
                return new Verdict(term, false, List.of(), rival.name, true);
            }
            long perhapsAlike = count(
                    rivals,
                    other -> other.theirs.digest() == rival.theirs.digest()
                            || !other.theirs.position().equals(rival.theirs.position()));
            mostAgainst = Math.max(mostAgainst, perhapsAlike + unheard);
        }
        boolean serves = doubted ? unheard == 0 : (hasServed && rivals.isEmpty()) || backing >= mostAgainst;
        hasServed |= serves;
        boolean prevails = backing >= mostAgainst;
        List<String> overruled = differences.keySet().stream()
                .filter(name -> serves && (prevails || backers.contains(name)))
                .toList();
        return new Verdict(term, serves, overruled, null, !serves && (doubted || !rivals.isEmpty()));
    }

    /** The last event that most voters share with the leader, whose latest mark is {@code own}. */
    long agreedSeq(Collection<String> voters, Mark own) {
        long[] seqs = voters.stream()
                .mapToLong(voter -> voter.equals(self) ? own.provenSeq() : sharedSeqs.getOrDefault(voter, 0L))
                .sorted()
                .toArray();
        return seqs[(seqs.length - 1) / 2];
    }

    private static <T> long count(Collection<T> all, Predicate<T> test) {
        return all.stream().filter(test).count();
    }
}
