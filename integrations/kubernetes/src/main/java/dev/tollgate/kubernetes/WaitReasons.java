package dev.tollgate.kubernetes;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.QueryList;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;

/** Tells each waiting Job what is in its way, from the cells' lists of waiting queries. */
final class WaitReasons {
    private static final int PAGE = 1000;
    private static final int MOST_PAGES = 1000;

    private WaitReasons() {}

    static void tell(TollgateClient tollgate, Collection<JobKeeper> keepers) {
        Map<String, JobKeeper> untold = new HashMap<>();
        for (JobKeeper keeper : keepers) {
            String id = keeper.waitingId();
            if (id != null) {
                untold.put(id, keeper);
            }
        }
        Set<String> silent = new TreeSet<>();
        try {
            String cursor = "";
            for (int page = 0; cursor != null && !untold.isEmpty() && page < MOST_PAGES; page++) {
                QueryList list = read(tollgate, cursor);
                for (QueryList.Row row : list.queries()) {
                    JobKeeper keeper = untold.remove(row.id());
                    if (keeper != null && row.reason() != null && row.id().equals(keeper.waitingId())) {
                        keeper.teller().tellWait(wording(row.reason(), new LinkedHashSet<>(row.blockedBy())));
                    }
                }
                silent.addAll(list.missingCells());
                cursor = list.next();
            }
        } catch (CompletionException fault) {
            tellAll(untold, "Tollgate does not answer.");
            throw fault;
        }
        if (!silent.isEmpty()) {
            tellAll(untold, "Tollgate's cell " + String.join(", ", silent) + " does not answer.");
        }
    }

    private static QueryList read(TollgateClient tollgate, String cursor) {
        String path = "/v1/queries?state=waiting&limit=" + PAGE
                + (cursor.isEmpty() ? "" : "&cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8));
        return tollgate.request("GET", path, null, QueryList.class).join();
    }

    private static void tellAll(Map<String, JobKeeper> byId, String why) {
        byId.forEach((id, keeper) -> {
            if (id.equals(keeper.waitingId())) {
                keeper.teller().tellWait(why);
            }
        });
    }

    private static String wording(String reason, Set<String> blockedBy) {
        return reason + ": it waits for " + (blockedBy.isEmpty() ? "its turn" : String.join(", ", blockedBy)) + ".";
    }
}
