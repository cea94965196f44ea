package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where tables are kept and how large they are. It turns the tables that a query names into its inputs. */
public final class Catalog {
    private static final int MAX_TABLES = 1_000_000;

    private final List<Table> tables;
    private final Map<String, Table> byName = new HashMap<>();

    /**
     * One table, or all those under a prefix.
     *
     * @param name such as {@code hive.sales.orders}, {@code hive.sales.*} or {@code *}, in any case
     * @param gb what a query reads of it, unless that is known better
     * @param allowedSites null for all
     */
    public record Table(
            String name,
            List<String> sites,
            double gb,
            @Nullable List<String> allowedSites) {
        public Table {
            name = normal(Require.text("name", name, Query.MAX_TEXT));
            int star = name.indexOf('*');
            if (name.isEmpty() || (star >= 0 && !(star == name.length() - 1 && ("." + name).endsWith(".*")))) {
                throw new InvalidInputException(
                        "name", "is '" + name + "'. Give a table's name, or a prefix such as hive.sales.* or *.");
            }
            Input checked = new Input(name, sites, gb, 0, 0, true, null, allowedSites);
            sites = checked.sites();
            allowedSites = checked.allowedSites();
            sites.forEach(site -> Require.name("sites", site));
            if (allowedSites != null) {
                allowedSites.forEach(site -> Require.name("allowed_sites", site));
                if (Collections.disjoint(sites, allowedSites)) {
                    throw new InvalidInputException("allowed_sites", "has none of the table's sites. Add one of them.");
                }
            }
        }

        @JsonCreator
        static Table checked(
                @Nullable String name,
                @Nullable List<String> sites,
                @Nullable Double gb,
                @Nullable List<String> allowedSites) {
            return new Table(
                    Require.present("name", name),
                    Require.present("sites", sites),
                    Require.present("gb", gb),
                    allowedSites);
        }

        /** A read of {@code table}, which this entry covers. */
        public Input input(String table, double readGb, double cores, double outputGb) {
            return new Input(normal(table), sites, readGb, cores, outputGb, true, null, allowedSites);
        }
    }

    @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
    public Catalog(@Nullable List<Table> tables) {
        this.tables = Require.entries("tables", tables, 1, MAX_TABLES);
        Require.distinctNames("tables", this.tables, Table::name);
        this.tables.forEach(table -> byName.put(table.name(), table));
    }

    /** A table's name in the form in which names are compared. */
    public static String normal(String name) {
        return name.strip().toLowerCase(Locale.ROOT);
    }

    /** Whether the engine keeps this table about itself, so that reading it moves no data. */
    public static boolean isMetadata(String table) {
        String name = normal(table);
        return name.startsWith("system.") || name.contains(".information_schema.");
    }

    public List<Table> tables() {
        return tables;
    }

    /** The table's own entry, or else that of its longest prefix, or else null. */
    public @Nullable Table find(String table) {
        String name = normal(table);
        Table found = byName.get(name);
        for (int end = name.length(); found == null && end > 0; ) {
            end = name.lastIndexOf('.', end - 1);
            found = byName.get(name.substring(0, end + 1) + "*");
        }
        return found;
    }
}
