package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Request;
import dev.tollgate.model.GroupRound;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What each group's holder has stated that it keeps, by round. It goes by the requests alone. */
final class GroupStatements {
    private record Key(String group, long round) {}

    private final Map<Key, Set<String>> stated = new HashMap<>();

    void requested(Request request) {
        if (request instanceof Request.RenewGroup renewal) {
            GroupRound round = renewal.round();
            Set<String> ids = new LinkedHashSet<>(of(renewal.id(), round.round() - 1));
            round.drop().forEach(ids::remove);
            ids.addAll(round.add());
            stated.putIfAbsent(new Key(renewal.id(), round.round()), ids);
        }
    }

    Set<String> of(String group, long round) {
        return stated.getOrDefault(new Key(group, round), Set.of());
    }

    /** Those that an answer with this list promises time to. */
    List<String> renewed(String group, long round, List<String> notRenewed) {
        return of(group, round).stream().filter(id -> !notRenewed.contains(id)).toList();
    }
}
