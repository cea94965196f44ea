package dev.tollgate.kubernetes;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.QueryList;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Tells each waiting Job what is in its way, from the cells' lists of waiting queries. */
final class WaitReasons {
    private static final int PAGE = 1000;
    private static final int MOST_PAGES = 1000;

    private record Waiting(JobKeeper keeper, Claim claim) {
        void tell(String why) {
            if (claim.equals(keeper.undecided())) {
                keeper.teller().tellWait(why);
            }
        }
    }

    private WaitReasons() {}

    static void tell(TollgateClient tollgate, Collection<JobKeeper> keepers) {
        Map<String, Waiting> unlisted = new HashMap<>();
        for (JobKeeper keeper : keepers) {
            Claim claim = keeper.undecided();
            String id = claim == null ? null : claim.id();
            if (claim != null && id != null) {
                unlisted.put(id, new Waiting(keeper, claim));
            }
        }
        Set<String> silent = new TreeSet<>();
        try {
            String cursor = "";
            for (int page = 0; cursor != null && !unlisted.isEmpty() && page < MOST_PAGES; page++) {
                QueryList list = read(tollgate, cursor);
                list.queries().forEach(row -> tell(unlisted.remove(row.id()), row));
                silent.addAll(list.missingCells());
                cursor = list.next();
            }
        } catch (CompletionException fault) {
            String why = Faults.explain(fault, "Tollgate does not answer.");
            unlisted.values().forEach(waiting -> waiting.tell(why));
            throw fault;
        }
        if (!silent.isEmpty()) {
            unlisted.forEach((id, waiting) -> {
                waiting.tell("Tollgate's cell " + String.join(", ", silent) + " does not answer.");
                waiting.claim().lookForAnotherHome(id);
            });
        }
    }

    private static void tell(@Nullable Waiting waiting, QueryList.Row row) {
        if (waiting != null) {
            waiting.claim().heardFromItsHome();
            if (row.reason() != null) {
                String what =
                        row.blockedBy().isEmpty() ? "its turn" : String.join(", ", new TreeSet<>(row.blockedBy()));
                waiting.tell(row.reason() + ": it waits for " + what + ".");
            }
        }
    }

    private static QueryList read(TollgateClient tollgate, String cursor) {
        String path = "/v1/queries?state=waiting&limit=" + PAGE
                + (cursor.isEmpty() ? "" : "&cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8));
        return tollgate.request("GET", path, null, QueryList.class).join();
    }
}
