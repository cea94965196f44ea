package dev.tollgate.admission.requests;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.ledger.Decisions;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Run;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.model.TenantTree;
import java.util.Objects;
import java.util.Set;

/** Says whether any of some tenants holds room in this cell, before an edit puts them under a quota. */
public final class RunningTenants {
    private final LeaderContext context;
    private final Decisions decisions;

    public RunningTenants(LeaderContext context, Decisions decisions) {
        this.context = context;
        this.decisions = decisions;
    }

    public void register(Parts parts) {
        parts.serve(
                Request.FindRunning.class,
                (find, reply) -> context.proposals()
                        .add(new Entry.Barrier(), reply, outcome -> anyOf(Set.copyOf(find.tenants()))));
    }

    private Answer anyOf(Set<String> names) {
        TenantTree tenants = context.states().estate().tenants();
        return new Answer.Running(context.leases()
                .withRoom()
                .map(lease -> tenants.coveredBy(names, tenantOf(lease)))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null));
    }

    /** Only a lease from before feature level 2 does not say. */
    private String tenantOf(HeldLease lease) {
        Run run = lease.run();
        return run != null
                ? run.tenant()
                : requireNonNull(requireNonNull(decisions.find(lease.id())).query())
                        .tenant();
    }
}
