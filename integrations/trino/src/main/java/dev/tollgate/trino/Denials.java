package dev.tollgate.trino;

import dev.tollgate.trino.plugin.Handshake;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An analyst's row filter or mask may read a restricted table, and only a denial shows the router that. This remembers such
 * tables, so that the analyst's next statement on the same tables goes where they are allowed.
 */
final class Denials {
    private static final int MAX_KEPT = 100_000;
    private static final int MAX_HIDDEN_TABLES = 16;

    /** By ID, without its site, which is chosen later. */
    private final Map<String, String> readers = new LinkedHashMap<>();

    private final Map<String, Set<String>> hiddenByReader = new LinkedHashMap<>();

    /** The filter may have changed since, so this never rules out every site. */
    synchronized List<String> likelyAmong(
            List<String> sites, String id, String user, StatementNames names, Residency residency) {
        String reader = Statement.digestOf(user + "\0" + names.tables());
        readers.put(id, reader);
        trim(readers);
        Set<String> hidden = hiddenByReader.getOrDefault(reader, Set.of());
        List<String> likely = sites.stream()
                .filter(site -> hidden.stream().allMatch(table -> residency.allows(table, site)))
                .toList();
        return likely.isEmpty() ? sites : likely;
    }

    /** {@code failure} is Trino's message, or empty. */
    synchronized void ended(String id, String failure) {
        String reader = readers.remove(LeaseIds.withoutSite(id));
        String table = Handshake.tableKeptBy(failure);
        if (reader != null && table != null) {
            Set<String> hidden = hiddenByReader.computeIfAbsent(reader, key -> new HashSet<>());
            if (hidden.size() < MAX_HIDDEN_TABLES) {
                hidden.add(table);
            }
            trim(hiddenByReader);
        }
    }

    private static void trim(Map<String, ?> oldestFirst) {
        if (oldestFirst.size() > MAX_KEPT) {
            oldestFirst.remove(oldestFirst.keySet().iterator().next());
        }
    }
}
