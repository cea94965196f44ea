package dev.tollgate.model;

/**
 * One step of the way from the top of the {@link TenantTree} to a tenant's queries, with its weight among its siblings.
 *
 * @param group true for a parent with all below it. A parent's own queries are one more child, of weight 1.
 */
public record Weight(String tenant, boolean group, double weight) {}
