package dev.tollgate.trino;

import dev.tollgate.trino.Coordinator.Listed;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Trino drops the trace token of a statement whose session it cannot make, as with an unknown time zone. Such a failure
 * keeps only its user and its text, which may be several posts'. So the one that is blamed still gets its grace to start.
 */
final class UnmarkedFailures {
    private Set<String> known = Set.of();

    /** Takes a list with the ended queries. */
    void blame(List<Listed> queries, Collection<Run> runs) {
        Set<String> failures = new HashSet<>();
        for (Listed query : queries) {
            if (query.traceToken().isEmpty() && query.state().equals("FAILED")) {
                failures.add(query.queryId());
                if (!known.contains(query.queryId())) {
                    suspect(query, runs).ifPresent(run -> run.failedUnmarked = true);
                }
            }
        }
        known = failures;
    }

    /** Of an EXECUTE, the gateway gave the router only the prepared text. */
    private static Optional<Run> suspect(Listed failed, Collection<Run> runs) {
        String digest = Statement.digestOf(failed.sql());
        boolean executes = failed.sql().stripLeading().regionMatches(true, 0, "execute", 0, "execute".length());
        return runs.stream()
                .filter(run -> run.queryId == null && !run.failedUnmarked && run.user.equals(failed.user()))
                .filter(run -> executes || digest.equals(run.sqlDigest))
                .findFirst();
    }
}
