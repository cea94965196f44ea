package dev.tollgate.relay;

import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.relay.hop.ReadRefusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The permits in use, within a budget of memory. A query's traffic is never forgotten while it has one. */
final class Permits {
    /** An ended query's traffic is kept until this many later ones have ended. */
    private static final int MOST_ENDED = 20_000;

    private final String site;
    private final double scale;
    private final Map<String, List<Permit>> byId = new HashMap<>();
    private final Map<String, Traffic> ended = new LinkedHashMap<>();
    private final Map<String, Long> heapBytesByTenant = new HashMap<>();
    private final EndedReads endedReads;
    private final PinnedVersions versions;
    private long freeHeapBytes;

    Permits(String site, double scale, long heapBytes, EndedReads endedReads, PinnedVersions versions) {
        this.versions = versions;
        this.site = site;
        this.scale = scale;
        this.endedReads = endedReads;
        freeHeapBytes = heapBytes;
    }

    /** A tenant may hold as much memory as stays free, so some is left for others. */
    synchronized Permit issue(Query query, Placement placement, double rank, boolean hasCredit) {
        Traffic traffic = trafficOf(query.id());
        traffic.claim.isFor(placement, hasCredit);
        Permit permit = new Permit(query, placement, rank, site, scale, traffic, new RecentReads(endedReads));
        long bytes = permit.heapBytes();
        if (heapBytesByTenant.getOrDefault(permit.tenant, 0L) + bytes > freeHeapBytes) {
            throw new ReadRefusal(429, "This relay follows too many of this tenant's queries. Complete some.");
        }
        charge(permit.tenant, bytes);
        ended.remove(permit.id);
        versions.resume(traffic.pins);
        byId.computeIfAbsent(permit.id, absent -> new ArrayList<>()).add(permit);
        return permit;
    }

    synchronized void retire(Permit permit) {
        charge(permit.tenant, -permit.heapBytes());
        if (byId.computeIfPresent(permit.id, (id, own) -> own.remove(permit) && own.isEmpty() ? null : own) == null) {
            ended.put(permit.id, permit.traffic);
            versions.end(permit.traffic.pins);
            if (ended.size() > MOST_ENDED) {
                ended.remove(ended.keySet().iterator().next());
            }
        }
    }

    synchronized Traffic trafficOf(String id) {
        List<Permit> own = byId.get(id);
        return own != null ? own.get(0).traffic : ended.getOrDefault(id, new Traffic());
    }

    private void charge(String tenant, long bytes) {
        freeHeapBytes -= bytes;
        heapBytesByTenant.merge(tenant, bytes, (held, more) -> held + more == 0 ? null : held + more);
    }
}
