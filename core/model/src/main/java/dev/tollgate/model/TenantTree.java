package dev.tollgate.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The listed tenants, each under its {@code parent}. A look-up by name takes one hash. */
public final class TenantTree {
    public static final int MAX_LEVELS = 4;
    public static final TenantTree EMPTY = new TenantTree(List.of());

    private final Map<String, Tenant> byName = new HashMap<>();
    private final List<Tenant> roots = new ArrayList<>();
    private final @Nullable Tenant others;
    private final boolean hasWeights;

    public TenantTree(Topology topology) {
        this(topology.tenants());
    }

    private TenantTree(List<TenantLimit> tenants) {
        hasWeights = tenants.stream().anyMatch(limit -> limit.weight() != null);
        Map<String, TenantLimit> listed = index(tenants);
        for (TenantLimit limit : tenants) {
            // Old releases stored several entries with an empty name, of which the last counts.
            Tenant tenant = place(listed.getOrDefault(limit.name(), limit), listed);
            Tenant parent = tenant.parent();
            if (parent == null) {
                roots.add(tenant);
            } else {
                parent.adopt(tenant);
            }
        }
        others = byName.get(TenantLimit.OTHERS);
    }

    /** The entry that a query's {@code tenant} counts under: its own, or else {@link TenantLimit#OTHERS}, if there is one. */
    public @Nullable Tenant find(String name) {
        return byName.isEmpty() ? null : byName.getOrDefault(name, others);
    }

    /** Like {@link #find}, with no limits for a tenant that has no entry. */
    public Tenant of(String name) {
        Tenant tenant = find(name);
        return tenant != null ? tenant : Tenant.UNLISTED;
    }

    /** Whether any tenant sets one. Until then, spare and the waiting line go mostly by what queries are worth. */
    public boolean hasWeights() {
        return hasWeights;
    }

    /** From the top level down. The unlisted tenants are the children of {@link TenantLimit#OTHERS}, if that is listed. */
    public List<Weight> weightsOf(String name) {
        Tenant tenant = of(name);
        boolean group = !tenant.children().isEmpty() || tenant == others;
        List<Weight> weights = new ArrayList<>(List.of(new Weight(name, false, group ? 1 : tenant.weight())));
        for (Tenant level = group ? tenant : tenant.parent(); level != null; level = level.parent()) {
            weights.add(0, new Weight(level.name(), true, level.weight()));
        }
        return weights;
    }

    /** Those with no parent, in the topology's order. */
    public List<Tenant> roots() {
        return Collections.unmodifiableList(roots);
    }

    /**
     * A quota that is in force here, and that the tenant comes under only in the next tree. The tenant's running queries
     * have no claim on it, so with them it could be exceeded. Null if there is none.
     */
    public @Nullable String quotaJoinedIn(TenantTree next, String name) {
        Tenant tenant = find(name);
        for (TenantLimit level : next.of(name).levels()) {
            Tenant inForce = byName.get(level.name());
            if (inForce == null || (tenant != null && tenant.isWithin(level.name()))) {
                continue;
            }
            for (String quota : Quota.setBy(level).keySet()) {
                if (Quota.setBy(inForce.rules()).containsKey(quota)) {
                    return quota;
                }
            }
        }
        return null;
    }

    /** Every tenant that has a {@link #quotaJoinedIn} the next tree, in alphabetical order. */
    public List<String> joinersIn(TenantTree next) {
        // A tenant whose entry is deleted comes under "*".
        return Stream.concat(
                        byName.keySet().stream(),
                        Stream.concat(next.byName.keySet().stream(), Stream.of(TenantLimit.OTHERS)))
                .distinct()
                .filter(name -> quotaJoinedIn(next, name) != null)
                .sorted()
                .toList();
    }

    /** The one of those names that covers the tenant, or null. {@link TenantLimit#OTHERS} covers all that are not listed. */
    public @Nullable String coveredBy(Set<String> names, String tenant) {
        String name = names.contains(tenant) || byName.containsKey(tenant) ? tenant : TenantLimit.OTHERS;
        return names.contains(name) ? name : null;
    }

    private Tenant place(TenantLimit limit, Map<String, TenantLimit> listed) {
        Tenant tenant = byName.get(limit.name());
        if (tenant == null) {
            TenantLimit parent = listed.get(limit.parent());
            Tenant above = parent == null ? null : place(parent, listed);
            tenant = new Tenant(limit, above, byName.size());
            byName.put(limit.name(), tenant);
        }
        return tenant;
    }

    private static Map<String, TenantLimit> index(List<TenantLimit> tenants) {
        Map<String, TenantLimit> listed = new HashMap<>();
        tenants.forEach(limit -> listed.put(limit.name(), limit));
        return listed;
    }

    /** Throws an {@link InvalidInputException} for an unknown parent, a cycle, or too many levels. */
    static void check(List<TenantLimit> tenants) {
        Map<String, TenantLimit> listed = index(tenants);
        for (int i = 0; i < tenants.size(); i++) {
            if (tenants.get(i).parent() != null) {
                checkAncestors("tenants[" + i + "].parent", tenants.get(i), listed);
            }
        }
    }

    private static void checkAncestors(String field, TenantLimit limit, Map<String, TenantLimit> listed) {
        if (TenantLimit.OTHERS.equals(limit.parent())) {
            throw new InvalidInputException(field, "is '*', which stands for the unlisted tenants. Name a listed one.");
        }
        if (!listed.containsKey(limit.parent())) {
            throw new InvalidInputException(
                    field,
                    "names the unknown tenant '" + limit.parent() + "'. List that one too, or correct the name.");
        }
        List<String> path = new ArrayList<>();
        for (TenantLimit level = limit; level != null; level = listed.get(level.parent())) {
            boolean repeats = path.contains(level.name());
            path.add(level.name());
            if (repeats) {
                throw new InvalidInputException(
                        field,
                        "makes a cycle: " + String.join(" under ", path) + ". Leave one of them without a parent.");
            }
            if (path.size() > MAX_LEVELS) {
                throw new InvalidInputException(
                        field,
                        "nests too deeply: " + String.join(" under ", path) + ". Use at most " + MAX_LEVELS
                                + " levels, with no cycle.");
            }
        }
    }
}
