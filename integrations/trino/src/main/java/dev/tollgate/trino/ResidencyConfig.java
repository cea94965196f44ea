package dev.tollgate.trino;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Require;
import dev.tollgate.trino.plugin.Exemptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The facts about Trino's set-up that only its operator knows, under {@code residency} in the router's file.
 *
 * @param metastores each is the Trino catalogs that reach the same tables
 */
public record ResidencyConfig(List<List<String>> metastores, Exemptions exemptions) {
    static final ResidencyConfig NONE =
            new ResidencyConfig(List.of(), new Exemptions(Set.of(), Set.of(), Set.of(), Set.of(), Set.of()));

    private static final int MOST = 10_000;

    @JsonCreator
    static ResidencyConfig checked(
            @Nullable List<List<String>> metastores,
            @Nullable List<String> administrators,
            @Nullable List<String> safeProperties,
            @Nullable List<String> safeRoutines,
            @Nullable List<String> passThroughRoutines,
            @Nullable List<String> ownStorage) {
        return new ResidencyConfig(
                distinctCatalogs(Require.entries("metastores", metastores, 1, MOST)),
                new Exemptions(
                        names("administrators", administrators, UnaryOperator.identity()),
                        names("safe_properties", safeProperties, Catalog::normal),
                        routines("safe_routines", safeRoutines),
                        routines("pass_through_routines", passThroughRoutines),
                        tables("own_storage", ownStorage)));
    }

    private static List<List<String>> distinctCatalogs(List<List<String>> metastores) {
        Set<String> seen = new HashSet<>();
        List<List<String>> all = new ArrayList<>();
        for (List<String> metastore : metastores) {
            String field = "metastores[" + all.size() + "]";
            Set<String> catalogs = names(field, Require.entries(field, metastore, 1, MOST), Catalog::normal);
            for (String catalog : catalogs) {
                if (!catalog.matches("[^.*]+")) {
                    throw new InvalidInputException(field, "has '" + catalog + "'. Give names of Trino's catalogs.");
                }
                if (!seen.add(catalog)) {
                    throw new InvalidInputException(
                            field, "repeats " + catalog + ". Join the two lists, since they share its tables.");
                }
            }
            all.add(List.copyOf(catalogs));
        }
        return List.copyOf(all);
    }

    private static Set<String> tables(String field, @Nullable List<String> given) {
        return matching(
                field,
                given,
                "[^.*]+\\.(\\*|[^.*]+\\.([^.*]+|\\*))",
                "catalog.schema.table, catalog.schema.* or catalog.*");
    }

    private static Set<String> routines(String field, @Nullable List<String> given) {
        return matching(field, given, "[^.*]+\\.[^.*]+\\.([^.*]+|\\*)", "catalog.schema.name or catalog.schema.*");
    }

    private static Set<String> matching(String field, @Nullable List<String> given, String pattern, String forms) {
        Set<String> names = names(field, given, Catalog::normal);
        for (String name : names) {
            if (!name.matches(pattern)) {
                throw new InvalidInputException(field, "has '" + name + "'. Write " + forms + ".");
            }
        }
        return names;
    }

    private static Set<String> names(String field, @Nullable List<String> given, UnaryOperator<String> normal) {
        return Require.entries(field, requireNonNullElse(given, List.<String>of()), 0, MOST).stream()
                .map(normal)
                .collect(Collectors.toUnmodifiableSet());
    }
}
