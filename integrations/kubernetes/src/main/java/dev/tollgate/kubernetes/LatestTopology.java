package dev.tollgate.kubernetes;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.TopologyView;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** What Jobs' queries depend on in Tollgate's topology. */
final class LatestTopology {
    private final TollgateClient tollgate;
    private volatile long version = -1;
    private volatile TenantTree tenants = TenantTree.EMPTY;
    private volatile boolean countsMemory;
    private volatile String whyUnknown = "Tollgate has not answered yet.";

    LatestTopology(TollgateClient tollgate) {
        this.tollgate = tollgate;
    }

    /** Returns whether it has changed. */
    boolean refresh() {
        TopologyView view;
        try {
            view = tollgate.topology().join();
        } catch (CompletionException fault) {
            whyUnknown = Faults.explain(fault, "Tollgate does not answer.");
            throw fault;
        }
        if (view.version() <= version) {
            return false;
        }
        countsMemory = view.topology().sites().stream()
                .anyMatch(site -> site.resources().containsKey(NamedResources.MEMORY_GB));
        tenants = new TenantTree(view.topology());
        version = view.version();
        return true;
    }

    boolean isKnown() {
        return version >= 0;
    }

    String whyUnknown() {
        return whyUnknown;
    }

    long version() {
        return version;
    }

    @Nullable
    Double maxRunS(String tenant) {
        return tenants.of(tenant).rules().maxRunS();
    }

    /** Nearly every pod requests memory, and a query may name only what some site has. */
    boolean countsMemory() {
        return countsMemory;
    }
}
