package dev.tollgate.admission.state;

import dev.tollgate.model.Guarantees;
import dev.tollgate.model.Tenant;
import dev.tollgate.model.TenantTree;
import dev.tollgate.spare.FairPart;
import dev.tollgate.spare.WantTree;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What each tenant's queries in this cell want of one resource's spare, and how much more a tenant could have by right. */
final class TenantDemand {
    /** The other cells' queries count as one tenant of this name. */
    private static final String OTHER_CELLS = "";

    private static final int FEW_CHANGES = 16;

    private final Map<String, Long> byTenant = new HashMap<>();
    private long total;
    /** The part of the total that is rigid work. It is no longer spare, but counts against its tenants' parts. */
    private long rigid;

    /** Most resources are seldom asked about. Their trees are dropped once keeping them has cost as much as making them anew. */
    private long changesUnasked;

    // Each tree is made when it is first asked, and again after an edit of the topology.
    private @Nullable WantTree weighted;
    private long ofOtherCells;

    private @Nullable WantTree lending;
    private List<ResourceState> pools = List.of();
    /** By place in {@link #pools}. */
    private final BitSet changedPools = new BitSet();

    void add(String tenant, long amount) {
        total += amount;
        byTenant.merge(tenant, amount, (had, more) -> had + more == 0 ? null : had + more);
        if (++changesUnasked > byTenant.size() + FEW_CHANGES) {
            weighted = null;
            lending = null;
        }
        if (weighted != null) {
            weighted.addWanted(tenant, amount);
        }
        if (lending != null) {
            lending.addWanted(tenant, amount);
        }
    }

    void addRigid(String tenant, long amount) {
        rigid += amount;
        add(tenant, amount);
    }

    /** What the tenant would get of that much spare whatever its rank, beyond what it wants already. */
    long fairPartLeft(String tenant, long spare, long wantedInAllCells, TenantTree tree) {
        changesUnasked = 0;
        if (!tree.hasWeights()) {
            weighted = null;
            int rivals = 1 + byTenant.size() - (byTenant.containsKey(tenant) ? 1 : 0);
            return beyondWanted(tenant, FairPart.of(spare, 1 + rivals));
        }
        if (weighted == null || weighted.tree() != tree) {
            weighted = wantsIn(tree);
            ofOtherCells = 0;
        }
        long latest = Math.max(0, wantedInAllCells - (total - rigid));
        weighted.addWanted(OTHER_CELLS, latest - ofOtherCells);
        ofOtherCells = latest;
        return beyondWanted(tenant, weighted.partOf(tenant, spare + rigid));
    }

    /**
     * What the tenant would be lent of the site's idle guarantees, beyond what it wants already. Other cells' queries are left
     * out.
     *
     * @param room the plan's, which may suppose that claims on the tenant's own pools have ended
     */
    long loanLeft(String tenant, long spare, ResourceState site, Room room) {
        List<ResourceState> latest = room.live().poolsOf(site);
        Tenant entry = room.estate().tenants().of(tenant);
        if (latest.isEmpty()) {
            lending = null;
            return beyondWanted(tenant, 0);
        }
        WantTree wants = followPools(latest, room.estate().tenants());
        List<String> own =
                room == room.live() ? List.of() : entry.poolsAt(site.resource().name());
        own.forEach(pool -> takeUp(wants, room.named(pool)));
        double lent = wants.loanOf(tenant, spare + rigid);
        own.forEach(pool -> takeUp(wants, room.live().named(pool)));
        return beyondWanted(tenant, lent);
    }

    private WantTree followPools(List<ResourceState> latest, TenantTree tree) {
        if (lending == null || lending.tree() != tree || pools != latest) {
            lending = wantsIn(tree);
            pools = latest;
            changedPools.clear();
            changedPools.set(0, pools.size());
            for (int place = 0; place < pools.size(); place++) {
                pools.get(place).markChangesIn(changedPools, place);
            }
        }
        for (int place = changedPools.nextSetBit(0); place >= 0; place = changedPools.nextSetBit(place + 1)) {
            // A pool that an edit has removed may still mark its old place.
            if (place < pools.size()) {
                takeUp(lending, pools.get(place));
            }
        }
        changedPools.clear();
        return lending;
    }

    private static void takeUp(WantTree wants, ResourceState pool) {
        String name = pool.resource().name();
        if (!Guarantees.isShared(name)) {
            wants.setIdle(Guarantees.tenantOf(name), pool.idle());
        }
    }

    private WantTree wantsIn(TenantTree tree) {
        WantTree wants = new WantTree(tree);
        byTenant.forEach(wants::addWanted);
        return wants;
    }

    /** Negative if it wants more. */
    private long beyondWanted(String tenant, double part) {
        return (long) part - byTenant.getOrDefault(tenant, 0L);
    }
}
