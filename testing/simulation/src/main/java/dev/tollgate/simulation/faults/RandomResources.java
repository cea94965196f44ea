package dev.tollgate.simulation.faults;

import dev.tollgate.model.Estate;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gives sites memory and whole GPUs, tenants quotas on them, and inputs needs that bind as often as their cores do. */
final class RandomResources {
    /** This seed and the 999,999 after it have named resources, and the even ones nested tenants too. */
    static final long FIRST_SEED = 8_000_000;

    static final String GPUS = "gpus";

    private final FaultDice dice;

    private RandomResources(FaultDice dice) {
        this.dice = dice;
    }

    static boolean areIn(long seed) {
        return seed >= FIRST_SEED && seed < FIRST_SEED + 1_000_000;
    }

    static @Nullable RandomResources of(long seed) {
        return areIn(seed) ? new RandomResources(new FaultDice(Long.rotateLeft(seed, 24))) : null;
    }

    static List<TenantLimit> withoutQuotas(List<TenantLimit> tenants) {
        return tenants.stream()
                .map(tenant -> tenant.toBuilder().maxResources(Map.of()).build())
                .toList();
    }

    /** The first site always names both, so that no version refuses a query as invalid. */
    Topology addTo(Topology plain) {
        List<Site> sites = new ArrayList<>(plain.sites());
        sites.replaceAll(site -> site.resources().isEmpty()
                ? site.withResources(stock(site.equals(plain.sites().get(0))))
                : site);
        return plain.withSites(sites)
                .withWholeResources(List.of(GPUS))
                .withTenants(plain.tenants().stream().map(this::withQuotas).toList());
    }

    /** What an input asks for, which is nothing on an estate that has no named resources. */
    static Map<String, Double> asked(FaultDice dice, Estate estate) {
        Map<String, Double> asked = new TreeMap<>();
        for (String name : estate.namedResources()) {
            if (dice.chance(name.equals(GPUS) ? 0.25 : 0.7)) {
                asked.put(name, name.equals(GPUS) ? dice.between(1, 4) : dice.scale(0.5, 40));
            }
        }
        return asked;
    }

    static Map<String, Double> partOf(Map<String, Double> asked, double part) {
        Map<String, Double> smaller = new TreeMap<>(asked);
        smaller.replaceAll((name, amount) -> name.equals(GPUS) ? Math.rint(amount * part) : amount * part);
        return smaller;
    }

    private Map<String, Double> stock(boolean namesAll) {
        Map<String, Double> stock = new TreeMap<>();
        if (namesAll || dice.chance(0.9)) {
            stock.put(NamedResources.MEMORY_GB, 8.0 * dice.between(1, 10));
        }
        if (namesAll || dice.chance(0.6)) {
            stock.put(GPUS, (double) dice.between(0, 8));
        }
        return stock;
    }

    private TenantLimit withQuotas(TenantLimit tenant) {
        Map<String, Double> quotas = new TreeMap<>();
        if (!tenant.name().equals(RandomEstate.UNLIMITED_TENANT) && dice.chance(0.5)) {
            quotas.put(NamedResources.MEMORY_GB, dice.scale(10, 100));
            if (dice.chance(0.5)) {
                quotas.put(GPUS, (double) dice.between(0, 8));
            }
        }
        return tenant.toBuilder().maxResources(quotas).build();
    }
}
