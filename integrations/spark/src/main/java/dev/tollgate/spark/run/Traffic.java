package dev.tollgate.spark.run;

import dev.tollgate.spark.relay.RelayClient;
import java.io.IOException;
import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.util.CollectionAccumulator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bytes that one stage has moved, as its relays counted them. The next stage waits for this, and a call to a far relay
 * takes up to four round trips, so the last tasks at each site bring their own relay's counts.
 */
final class Traffic {
    private static final Logger LOG = LoggerFactory.getLogger(Traffic.class);

    /** What a task does once it has read all that it will. */
    interface Report extends Serializable {
        void send();
    }

    /** {@code bytesByLink} is null if the relay did not answer. */
    private record Count(String site, @Nullable Map<String, Long> bytesByLink) implements Serializable {}

    private final Application application;
    private final String queryId;
    private final Set<String> sites = ConcurrentHashMap.newKeySet();
    private final CollectionAccumulator<Count> reported;
    private volatile boolean allTasksEnded;

    Traffic(Application application, String queryId) {
        this.application = application;
        this.queryId = queryId;
        reported = application.context.collectionAccumulator();
    }

    /** That site's relay, for a read that crosses a link. */
    RelayClient use(String site) {
        sites.add(site);
        return application.relay(site);
    }

    /** Those whose relays it has been given for reads that cross a link. */
    Set<String> sites() {
        return Set.copyOf(sites);
    }

    /** For a job whose reads have been given their relays. */
    Report reportAt(String site) {
        if (!sites.contains(site) || site.equals(application.settings.home())) {
            return () -> {};
        }
        RelayClient relay = application.relay(site);
        String id = queryId;
        CollectionAccumulator<Count> counts = reported;
        return () -> {
            try {
                counts.add(new Count(site, new HashMap<>(relay.traffic(id))));
            } catch (IOException fault) {
                counts.add(new Count(site, null));
            }
        };
    }

    /** Until then, a task may have read more than any has reported. */
    void allTasksEnded() {
        allTasksEnded = true;
    }

    /** By link. Null if a relay cannot say. */
    @Nullable
    Map<String, Long> total() {
        Map<String, Long> bytes = new TreeMap<>();
        try {
            for (String site : sites) {
                at(site).forEach((link, count) -> bytes.merge(link, count, Long::sum));
            }
            return bytes;
        } catch (IOException fault) {
            LOG.warn("The bytes that {} moved are not known: {}", queryId, fault.getMessage());
            return null;
        }
    }

    /** A relay's counts only grow, so the highest is the latest. */
    private Map<String, Long> at(String site) throws IOException {
        List<Count> counts = reported.value().stream()
                .filter(count -> count.site().equals(site))
                .toList();
        Map<String, Long> latest = new HashMap<>();
        boolean known = allTasksEnded && !counts.isEmpty();
        for (Count count : counts) {
            Map<String, Long> bytesByLink = count.bytesByLink();
            if (bytesByLink == null) {
                known = false;
            } else {
                bytesByLink.forEach((link, bytes) -> latest.merge(link, bytes, Math::max));
            }
        }
        return known ? latest : application.relay(site).traffic(queryId);
    }
}
