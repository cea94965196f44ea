package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ActivityView;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A lease keeps the claims that it was admitted with. So a tenant that came under another's quota while its queries ran
 * would take that quota's members past it. This refuses such an edit.
 */
final class NewParents {
    private static final long CELL_TIMEOUT_MS = 5000;

    private final Topology edited;
    private final TenantTree before;
    private final TenantTree after;

    NewParents(Topology inForce, Topology edited) {
        this.edited = edited;
        before = new TenantTree(inForce);
        after = new TenantTree(edited);
    }

    /** Fails with an {@link HttpRefusal}. No cell is asked unless some tenant comes under a quota. */
    CompletableFuture<?> check(ClusterRouter cluster, Answer.Synced inForce, Deadline deadline) {
        List<String> joining = edited.tenants().stream()
                .map(TenantLimit::name)
                .filter(name -> before.quotaJoinedIn(after, name) != null)
                .toList();
        if (joining.isEmpty()) {
            return CompletableFuture.completedFuture(joining);
        }
        ClusterConfig config = inForce.charter();
        Deadline forCells = Deadline.after(Math.min(CELL_TIMEOUT_MS, deadline.remainingMs()));
        Map<String, CompletableFuture<Answer>> asked = new LinkedHashMap<>();
        for (int cell = 0; cell < config.cells().size(); cell++) {
            String name = config.cells().get(cell).name();
            if (!inForce.fencedCells().contains(name)) {
                asked.put(name, cluster.ask(cell, new Request.ReadActivity(Instant.now(), null), forCells));
            }
        }
        return CompletableFuture.allOf(asked.values().toArray(CompletableFuture[]::new))
                .thenRunAsync(() -> asked.forEach((cell, answer) -> {
                    if (!(answer.join() instanceof Answer.Day day)) {
                        throw refusal(
                                503,
                                joining.get(0),
                                "the cell " + cell
                                        + " does not say whether it runs queries. Try again once that cell answers or is fenced.");
                    }
                    day.view().tenants().forEach(this::requireIdle);
                }));
    }

    private void requireIdle(ActivityView.TenantUse use) {
        if (use.running() > 0 && before.quotaJoinedIn(after, use.tenant()) != null) {
            throw refusal(
                    400,
                    use.tenant(),
                    "it has running queries, which that quota would not count. First give it max_running: 0, and let them end.");
        }
    }

    private HttpRefusal refusal(int status, String tenant, String why) {
        int index = edited.tenants().indexOf(after.of(tenant).levels().get(0));
        return new HttpRefusal(
                status,
                "tenants[" + index + "].parent",
                "would put '" + tenant + "' under the quota " + before.quotaJoinedIn(after, tenant) + ", but " + why);
    }
}
