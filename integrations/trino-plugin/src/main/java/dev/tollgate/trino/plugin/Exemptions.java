package dev.tollgate.trino.plugin;

import java.util.Set;

/**
 * What the operator vouches for, beyond {@link KnownSafe}.
 *
 * @param administrators Trino users who may set any property, call any procedure and create catalogs
 * @param safeProperties those of tables and schemas that name no files and no other table
 * @param safeRoutines functions and procedures that reach no table, as {@code catalog.schema.name} or {@code catalog.schema.*}
 * @param passThroughRoutines likewise, those that reach only the tables of their own metastore
 * @param ownStorage tables and prefixes whose files belong to no table with stricter {@code allowed_sites}
 */
public record Exemptions(
        Set<String> administrators,
        Set<String> safeProperties,
        Set<String> safeRoutines,
        Set<String> passThroughRoutines,
        Set<String> ownStorage) {}
