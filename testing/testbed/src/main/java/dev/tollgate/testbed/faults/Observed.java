package dev.tollgate.testbed.faults;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query as its client saw it.
 *
 * @param decision null if the client gave up
 */
record Observed(
        Query query, long sentUs, long answeredUs, @Nullable Decision decision) {
    boolean admitted() {
        return decision instanceof Decision.Admission;
    }

    boolean unreachable() {
        return decision instanceof Decision.Rejection no && no.reason().equals(Reasons.UNREACHABLE);
    }

    boolean cancelled() {
        return decision instanceof Decision.Rejection no && no.reason().equals(Reasons.CANCELLED);
    }

    /** The sites of its placement or, if it has none, those that the query names. */
    List<String> sites() {
        Stream<String> sites = decision instanceof Decision.Admission yes
                ? yes.placement().parts().stream()
                        .flatMap(part -> Stream.concat(part.route().stream(), part.resultRoute().stream()))
                : Stream.concat(
                        query.inputs().stream().flatMap(input -> input.sites().stream()),
                        Stream.of(query.resultSite()).filter(Objects::nonNull));
        return sites.toList();
    }
}
