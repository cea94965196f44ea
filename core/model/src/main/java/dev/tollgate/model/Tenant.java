package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A tenant's place in a {@link TenantTree}. */
public final class Tenant {
    /** Stands for a tenant that is not listed, where the topology has no {@link TenantLimit#OTHERS}. */
    static final Tenant UNLISTED = new Tenant(TenantLimit.NONE, null, Estate.NONE);

    /** Counted from 0 in its tree. */
    final int number;

    private final TenantLimit rules;
    private final @Nullable Tenant parent;
    private final List<TenantLimit> levels;
    private final boolean hasGuarantees;
    private final List<Tenant> children = new ArrayList<>();

    Tenant(TenantLimit own, @Nullable Tenant parent, int number) {
        this.number = number;
        hasGuarantees = !own.guaranteedCores().isEmpty() || (parent != null && parent.hasGuarantees);
        this.parent = parent;
        rules = parent == null || !passesAnyDown(parent.rules) ? own : inherit(own, parent.rules);
        List<TenantLimit> upwards = new ArrayList<>(TenantTree.MAX_LEVELS);
        upwards.add(own);
        upwards.addAll(parent == null ? List.of() : parent.levels);
        levels = List.copyOf(upwards);
    }

    void adopt(Tenant child) {
        children.add(child);
    }

    public String name() {
        return rules.name();
    }

    /**
     * What holds for each of its queries: the tightest cap of any level, and the nearest level's defaults. The quotas,
     * budgets and guarantees in it are only the tenant's own. See {@link #levels} for the rest.
     */
    public TenantLimit rules() {
        return rules;
    }

    /** Its own entry and then each ancestor's, as written. A query counts against the quotas and budgets of them all. */
    public List<TenantLimit> levels() {
        return levels;
    }

    /** Whether any of its levels has a budget of {@link CoreHours}. */
    public boolean paysCoreHours() {
        return rules.maxDailyCoreHours() != null || (parent != null && parent.paysCoreHours());
    }

    /** Whether any of its levels has guaranteed cores. */
    public boolean hasGuarantees() {
        return hasGuarantees;
    }

    /** The names of the guaranteed pools that it may use at the site, in the order in which it uses them: its own first. */
    public List<String> poolsAt(String site) {
        return !hasGuarantees()
                ? List.of()
                : levels.stream()
                        .filter(level -> level.guaranteedCores().containsKey(site))
                        .map(level -> Guarantees.ownPool(site, level.name()))
                        .toList();
    }

    /** Null at the top level. */
    public @Nullable Tenant parent() {
        return parent;
    }

    /** In the topology's order. */
    public List<Tenant> children() {
        return Collections.unmodifiableList(children);
    }

    public double weight() {
        return requireNonNullElse(rules.weight(), 1.0);
    }

    /** Whether it is the listed tenant of that name, or is below it. */
    public boolean isWithin(String ancestor) {
        return name().equals(ancestor) || (parent != null && parent.isWithin(ancestor));
    }

    /** Tenants at the top level are siblings too. Both must be of one tree. */
    public boolean isSiblingOf(Tenant other) {
        return this != other && parent == other.parent;
    }

    /** Most parents have only quotas, and a copy of each child's entry would double the size of a large tree. */
    private static boolean passesAnyDown(TenantLimit above) {
        return above.maxValue() != null
                || above.maxLeaseS() != null
                || above.maxQueryUsd() != null
                || above.maxRunS() != null
                || above.defaultMaxWaitS() != null
                || above.defaultDeadline() != null
                || Boolean.TRUE.equals(above.preemptible());
    }

    private static TenantLimit inherit(TenantLimit own, TenantLimit above) {
        return own.toBuilder()
                .maxValue(least(own.maxValue(), above.maxValue()))
                .maxLeaseS(least(own.maxLeaseS(), above.maxLeaseS()))
                .maxQueryUsd(least(own.maxQueryUsd(), above.maxQueryUsd()))
                .maxRunS(least(own.maxRunS(), above.maxRunS()))
                .defaultMaxWaitS(first(own.defaultMaxWaitS(), above.defaultMaxWaitS()))
                .defaultDeadline(first(own.defaultDeadline(), above.defaultDeadline()))
                .preemptible(Boolean.TRUE.equals(above.preemptible()) ? above.preemptible() : own.preemptible())
                .build();
    }

    private static @Nullable Double least(@Nullable Double own, @Nullable Double above) {
        return own != null && above != null && above < own ? above : first(own, above);
    }

    private static @Nullable Double first(@Nullable Double own, @Nullable Double above) {
        return own != null ? own : above;
    }
}
