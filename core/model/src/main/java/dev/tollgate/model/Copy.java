package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table's newest days, kept at one more site. What advice adds about a copy may stand beside it, and is skipped.
 *
 * @param table a table, or one of its shards as {@code table#shard}
 * @param route along which new data flows to it, or empty if that is not known
 */
@JsonIgnoreProperties({"effect"})
public record Copy(
        String table,
        String site,
        int days,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> route) {
    public Copy {
        Require.text("table", table, Query.MAX_TEXT);
        Require.name("site", site);
        Require.between("days", days, 1, Input.MAX_DAYS);
        route = Require.entries("route", route, 0, Topology.MAX_SITES);
        if (!route.isEmpty() && !route.get(route.size() - 1).equals(site)) {
            throw new InvalidInputException(
                    "route", "does not end at " + site + ". List the sites from the source on.");
        }
    }

    @JsonCreator
    static Copy checked(
            @Nullable String table, @Nullable String site, @Nullable Integer days, @Nullable List<String> route) {
        return new Copy(
                Require.present("table", table),
                Require.present("site", site),
                Require.present("days", days),
                requireNonNullElse(route, List.of()));
    }
}
