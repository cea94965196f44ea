package dev.tollgate.testbed.load;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.Tags;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.CapacityView.CellView;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps a trace's own IDs where it can. One that the cluster may have decided would only get its old answer. */
final class FreshIds {
    private static final long MOST_EVENTS_TO_SEARCH = 100_000;

    private final String tag;
    /** Null if every ID gets the tag. */
    private final @Nullable Set<String> inUse;

    private long tagged;

    FreshIds(TollgateClient client, @Nullable String tagForAll) {
        tag = tagForAll != null ? tagForAll : Tags.fresh();
        inUse = tagForAll != null ? null : decidedIds(client.blocking());
    }

    String tag() {
        return tag;
    }

    long tagged() {
        return tagged;
    }

    Query rename(Query query) {
        String id = fresh(query.id());
        String replaces = query.replaces() == null ? null : fresh(query.replaces());
        tagged += id.equals(query.id()) ? 0 : 1;
        return id.equals(query.id()) && replaces == null
                ? query
                : query.withReplaces(null).withId(id).withReplaces(replaces);
    }

    private String fresh(String id) {
        return tag.isEmpty() || (inUse != null && !inUse.contains(id)) ? id : QueryId.tagged(id, tag);
    }

    private static @Nullable Set<String> decidedIds(BlockingClient client) {
        List<CellView> cells = client.capacity().cells();
        if (!cells.stream().allMatch(CellView::reachable)
                || cells.stream().mapToLong(CellView::seq).sum() > MOST_EVENTS_TO_SEARCH) {
            return null;
        }
        Set<String> ids = new HashSet<>();
        cells.forEach(cell -> collect(client, cell.name(), ids));
        return ids;
    }

    private static void collect(BlockingClient client, String cell, Set<String> ids) {
        List<Event> page = client.events(cell, 0);
        for (;
                !page.isEmpty();
                page = client.events(cell, page.get(page.size() - 1).seq())) {
            for (Event event : page) {
                if (event instanceof Event.Admit admit) {
                    ids.add(admit.id());
                } else if (event instanceof Event.Reject reject) {
                    ids.add(reject.id());
                }
            }
        }
    }
}
