package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Capability;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * A lease keeps the claims that it was admitted with. So a tenant that came under a quota while its queries ran would take
 * that quota's members past it. Such an edit is made in steps:
 *
 * <ol>
 *   <li>Every cell says that the tenant runs nothing. Most refusals come here, and change no version.
 *   <li>A version holds the tenant's admissions back, and every cell takes that up.
 *   <li>Every cell says again that the tenant runs nothing. That now stays true.
 *   <li>The edit replaces exactly that version. If it cannot, a version with the old topology does.
 * </ol>
 */
final class NewParents {
    private static final long STEP_TIMEOUT_MS = 5000;

    private final ClusterRouter cluster;
    private final ClusterConfig inForce;
    private final Topology edited;
    private final TenantTree before;
    private final TenantTree after;
    private final List<String> joining;

    NewParents(ClusterRouter cluster, ClusterConfig inForce, Topology edited) {
        this.cluster = cluster;
        this.inForce = inForce;
        this.edited = edited;
        before = new TenantTree(inForce.topology());
        after = new TenantTree(edited);
        joining = before.joinersIn(after);
    }

    /**
     * Fails with an {@link HttpRefusal}. Unless some tenant comes under a quota, it only sends the edit.
     *
     * @param editOf the request that makes the edit, given the version that it replaces
     */
    CompletableFuture<Answer> make(LongFunction<Request> editOf, Deadline deadline) {
        if (joining.isEmpty()) {
            return cluster.askFirstCell(editOf.apply(inForce.version()), deadline);
        }
        if (!Capability.JOINING_TENANTS.isIn(inForce.featureLevel())) {
            throw refusal(400, joining.get(0), "that cannot be done until every replica and agent runs this release.");
        }
        return requireIdle(deadline)
                .thenCompose(idle -> cluster.askFirstCell(new Request.HoldBack(joining, inForce.version()), deadline))
                .thenCompose(answer -> answer instanceof Answer.Synced held
                        ? makeOrLetGo(editOf, held.charter().version(), deadline)
                        : CompletableFuture.completedFuture(answer));
    }

    private CompletableFuture<Answer> makeOrLetGo(LongFunction<Request> editOf, long held, Deadline deadline) {
        CompletableFuture<Answer> made = new Spread(cluster)
                .silentOnceOthersHave(held, Set.of(), step(deadline))
                .thenCompose(silent -> {
                    if (!silent.isEmpty()) {
                        throw silent(silent.get(0));
                    }
                    return requireIdle(deadline);
                })
                .thenCompose(idle -> cluster.askFirstCell(editOf.apply(held), deadline));
        return made.handle((answer, fault) -> answer instanceof Answer.Synced)
                .thenCompose(succeeded -> succeeded
                        ? made
                        : cluster.askFirstCell(new Request.HoldBack(List.of(), held), step(deadline))
                                .thenCompose(released -> made));
    }

    private CompletableFuture<Void> requireIdle(Deadline deadline) {
        return CompletableFuture.allOf(IntStream.range(0, inForce.cells().size())
                .filter(cell -> !cluster.fencedCells()
                        .contains(inForce.cells().get(cell).name()))
                .mapToObj(cell -> cluster.ask(cell, new Request.FindRunning(joining), step(deadline))
                        .thenAccept(
                                answer -> requireIdle(inForce.cells().get(cell).name(), answer)))
                .toArray(CompletableFuture[]::new));
    }

    private void requireIdle(String cell, Answer answer) {
        if (!(answer instanceof Answer.Running running)) {
            throw silent(cell);
        }
        if (running.tenant() != null) {
            throw refusal(
                    400,
                    running.tenant(),
                    "it has running queries, which that quota would not count. First give it max_running: 0, and let them end.");
        }
    }

    private static Deadline step(Deadline whole) {
        return Deadline.after(Math.min(STEP_TIMEOUT_MS, whole.remainingMs()));
    }

    private HttpRefusal silent(String cell) {
        return refusal(
                503,
                joining.get(0),
                "the cell " + cell
                        + " does not say whether it runs queries. Try again once that cell answers or is fenced.");
    }

    private HttpRefusal refusal(int status, String tenant, String why) {
        int index = edited.tenants().indexOf(after.of(tenant).levels().get(0));
        return new HttpRefusal(
                status,
                after.of(tenant).name().equals(tenant) ? "tenants[" + index + "].parent" : "tenants",
                "would put '" + tenant + "' under the quota " + before.quotaJoinedIn(after, tenant) + ", but " + why);
    }
}
