package dev.tollgate.replica.raft.recovery;

import static java.util.Objects.requireNonNull;

import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Terms;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which starting replicas hold records of this cell's history. Raft takes two entries of one term and index for the
 * same, which is true only within one history. A backup may be of another: a twin cluster's, a drill's, or one that an
 * override has given up. So records without a seal count only if a trusted replica knows the stamp of their last term.
 * Every replica comes to the same result from the same answers.
 */
final class Provenance {
    /** What one replica says of its folder. */
    record Folder(String name, boolean sealed, boolean starting, long term, Position last, Terms terms) {
        static Folder of(String name, PeerStatus status) {
            return new Folder(
                    name,
                    status.isSealed(),
                    status.isStarting(),
                    status.term(),
                    status.last(),
                    requireNonNull(status.details().terms()));
        }
    }

    private final Collection<Folder> folders;
    private final List<Folder> trusted;

    /** Once the operator has accepted a loss, the history is that of the furthest folder. */
    Provenance(Collection<Folder> folders, boolean lossAccepted) {
        this.folders = folders;
        trusted = lossAccepted
                ? List.of(Collections.max(
                        folders, Comparator.comparing(Folder::last).thenComparing(Folder::name)))
                : folders.stream().filter(one -> one.sealed || !one.starting).toList();
    }

    /** Such a replica counts as empty, and sets its records aside before it takes part. */
    boolean isStranger(String name) {
        return folders.stream().anyMatch(one -> one.name.equals(name) && isStranger(one));
    }

    private boolean isStranger(Folder folder) {
        if (!folder.starting || folder.last.equals(Position.NONE) || trusted.contains(folder)) {
            return false;
        }
        Stream<Terms> known = trusted.stream().map(Folder::terms);
        return folder.sealed ? known.anyMatch(folder.terms::conflictWith) : known.noneMatch(folder.terms::endIn);
    }

    /**
     * A starting replica with an entry of a term that most of the cell has never heard of, or null. Either its folder or
     * theirs are wrong, and only the operator can tell which.
     */
    @Nullable
    String inexplicable(int voters) {
        for (Folder folder : folders) {
            long term = folder.last.term();
            // A stranger gives way to those that run. A sealed one may be ahead of an old disk that has yet to catch
            // up.
            Predicate<Folder> disputes = isStranger(folder)
                    ? other -> other.starting && other.term < term
                    : other -> other.starting ? Witnesses.overriddenBetween(other.term, term) : other.term < term;
            if (folder.starting && 2 * trusted.stream().filter(disputes).count() > voters) {
                return folder.name;
            }
        }
        return null;
    }
}
