package dev.tollgate.simulation.faults;

import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gives tenants guarantees and budgets. It has dice of its own, so the rest of an estate is drawn as it is without them. */
final class RandomPromises {
    private final FaultDice dice;

    private RandomPromises(FaultDice dice) {
        this.dice = dice;
    }

    /** The odd seeds have them. */
    static @Nullable RandomPromises of(long seed) {
        return seed % 2 == 1 ? new RandomPromises(new FaultDice(~seed)) : null;
    }

    /** Draws them afresh for some tenants, and for every guarantee whose site has lost all its servers. */
    Topology addTo(List<Site> sites, List<Link> links, List<TenantLimit> tenants) {
        List<String> open = sites.stream()
                .filter(site -> site.servers() > 0)
                .map(Site::name)
                .toList();
        return new Topology(
                sites,
                links,
                tenants.stream()
                        .map(tenant -> open.containsAll(tenant.guaranteedCores().keySet()) && dice.chance(0.3)
                                ? tenant
                                : redrawn(tenant, open))
                        .toList());
    }

    /** At most three tenants have a core each, of a server's four. */
    private TenantLimit redrawn(TenantLimit tenant, List<String> open) {
        Map<String, Double> cores = new TreeMap<>();
        if (!open.isEmpty() && !tenant.name().equals(TenantLimit.OTHERS) && dice.chance(0.4)) {
            dice.some(open, 2).forEach(site -> cores.put(site, 1.0));
        }
        boolean capped = !tenant.name().equals(RandomEstate.UNLIMITED_TENANT);
        return new TenantLimit(
                tenant.name(),
                tenant.maxCores(),
                tenant.maxGbps(),
                tenant.maxValue(),
                null,
                capped && dice.chance(0.1) ? 60.0 : null,
                capped && dice.chance(0.1) ? dice.scale(0.005, 0.5) : null,
                capped && dice.chance(0.7) ? dice.scale(0.005, 2) : null,
                capped && dice.chance(0.3) ? dice.scale(0.005, 2) : null,
                cores);
    }
}
