package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where tables are kept and how large they are. It turns the tables that a query names into its inputs. */
public final class Catalog {
    private static final int MAX_TABLES = 1_000_000;

    /** Stands between a table's name and its shard's, in the name of an input or a copy. */
    private static final char SHARD_MARK = '#';

    private final List<Table> tables;
    private final List<Copy> copies;
    private final Map<String, List<Table>> byName = new HashMap<>();
    private final Map<String, List<Copy>> copiesByInput = new HashMap<>();

    /**
     * One table, or all those under a prefix, or one shard of them.
     *
     * @param name such as {@code hive.sales.orders}, {@code hive.sales.*} or {@code *}, in any case
     * @param shard null unless the table is cut into shards, all of which a query reads
     * @param sites those that hold all its days
     * @param gb what a query reads of it, unless that is known better
     * @param allowedSites null for all
     * @param days how many days it keeps, if it is partitioned by day
     * @param dayColumn the column by which it is so partitioned
     */
    public record Table(
            String name,
            @Nullable String shard,
            List<String> sites,
            double gb,
            @Nullable List<String> allowedSites,
            @Nullable Integer days,
            @Nullable Double gbPerDay,
            @Nullable String dayColumn) {
        public Table {
            name = normal(Require.text("name", name, Query.MAX_TEXT));
            int star = name.indexOf('*');
            if (name.isEmpty() || (star >= 0 && !(star == name.length() - 1 && ("." + name).endsWith(".*")))) {
                throw new InvalidInputException(
                        "name", "is '" + name + "'. Give a table's name, or a prefix such as hive.sales.* or *.");
            }
            shard = shard == null ? null : normal(Require.name("shard", shard));
            Input checked = new Input(name, sites, gb, 0, 0, true, null, allowedSites, days);
            sites = checked.sites();
            allowedSites = checked.allowedSites();
            sites.forEach(site -> Require.name("sites", site));
            if (allowedSites != null) {
                allowedSites.forEach(site -> Require.name("allowed_sites", site));
                if (Collections.disjoint(sites, allowedSites)) {
                    throw new InvalidInputException("allowed_sites", "has none of the table's sites. Add one of them.");
                }
            }
            if (gbPerDay != null) {
                Require.between("gb_per_day", gbPerDay, 0, 1e9);
            }
            dayColumn = dayColumn == null ? null : normal(Require.text("day_column", dayColumn, Query.MAX_TEXT));
        }

        /** With no shards and no days. */
        public Table(String name, List<String> sites, double gb, @Nullable List<String> allowedSites) {
            this(name, null, sites, gb, allowedSites, null, null, null);
        }

        @JsonCreator
        static Table checked(
                @Nullable String name,
                @Nullable String shard,
                @Nullable List<String> sites,
                @Nullable Double gb,
                @Nullable List<String> allowedSites,
                @Nullable Integer days,
                @Nullable Double gbPerDay,
                @Nullable String dayColumn) {
            return new Table(
                    Require.present("name", name),
                    shard,
                    Require.present("sites", sites),
                    Require.present("gb", gb),
                    allowedSites,
                    days,
                    gbPerDay,
                    dayColumn);
        }

        /** Of a read of {@code table}, which this entry covers. */
        public String inputName(String table) {
            return shard == null ? normal(table) : normal(table) + SHARD_MARK + shard;
        }

        public boolean allows(String site) {
            return allowedSites == null || allowedSites.contains(site);
        }

        /** How many days a copy needs to serve a read of {@code read} of them, or of all if that is null. */
        public int daysNeeded(@Nullable Integer read) {
            return Math.min(requireNonNullElse(read, Integer.MAX_VALUE), requireNonNullElse(days, Integer.MAX_VALUE));
        }
    }

    @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
    public Catalog(@Nullable List<Table> tables, @Nullable List<Copy> copies) {
        this.tables = Require.entries("tables", tables, 1, MAX_TABLES);
        this.copies = Require.entries("copies", requireNonNullElse(copies, List.of()), 0, MAX_TABLES);
        for (int index = 0; index < this.tables.size(); index++) {
            add("tables[" + index + "]", this.tables.get(index));
        }
        for (int index = 0; index < this.copies.size(); index++) {
            add("copies[" + index + "]", this.copies.get(index));
        }
    }

    public Catalog(List<Table> tables) {
        this(tables, List.of());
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

    /** How many newest days a read needs if it goes back to {@code oldest}. Today is the first. */
    public static int daysSince(LocalDate oldest, LocalDate today) {
        return (int) Math.max(1, Math.min(Input.MAX_DAYS, ChronoUnit.DAYS.between(oldest, today) + 1));
    }

    @JsonProperty
    public List<Table> tables() {
        return tables;
    }

    @JsonProperty
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public List<Copy> copies() {
        return copies;
    }

    public Catalog withCopies(List<Copy> other) {
        return new Catalog(tables, other);
    }

    /**
     * One for each shard: the table's own entries, or else those of its longest prefix, or else none. A table about a
     * table, such as {@code orders$partitions}, is kept with it.
     */
    public List<Table> entries(String table) {
        String name = normal(table);
        List<Table> found = byName.get(name);
        if (found == null && name.indexOf('$') > 0) {
            found = byName.get(name.substring(0, name.lastIndexOf('$')));
        }
        for (int end = name.length(); found == null && end > 0; ) {
            end = name.lastIndexOf('.', end - 1);
            found = byName.get(name.substring(0, end + 1) + "*");
        }
        return found == null ? List.of() : Collections.unmodifiableList(found);
    }

    public boolean covers(String table) {
        return !entries(table).isEmpty();
    }

    /** What a query reads of all the table's shards, unless that is known better. */
    public double gb(String table) {
        return entries(table).stream().mapToDouble(Table::gb).sum();
    }

    /** Null unless all the table's shards are partitioned by one column. */
    public @Nullable String dayColumn(String table) {
        List<Table> shards = entries(table);
        String first = shards.isEmpty() ? null : shards.get(0).dayColumn();
        return shards.stream().allMatch(shard -> Objects.equals(first, shard.dayColumn())) ? first : null;
    }

    /**
     * A read of a table that the catalog covers: one input for each shard, which share the amounts by their sizes.
     *
     * @param days how many of the newest it reads. Null for all, and whenever that is not certain.
     */
    public List<Input> inputs(String table, @Nullable Integer days, double gb, double cores, double outputGb) {
        List<Table> shards = entries(table);
        double total = gb(table);
        List<Input> inputs = new ArrayList<>();
        for (Table shard : shards) {
            double share = total == 0 ? 1.0 / shards.size() : shard.gb() / total;
            String name = shard.inputName(table);
            inputs.add(new Input(
                    name,
                    sitesWith(name, shard, days),
                    share * gb,
                    share * cores,
                    share * outputGb,
                    true,
                    null,
                    shard.allowedSites(),
                    days));
        }
        return inputs;
    }

    /** The entry of what an input or a copy names: a table, or {@code table#shard}. Null if there is none. */
    public @Nullable Table entryOf(String input) {
        String name = normal(input);
        int mark = name.lastIndexOf(SHARD_MARK);
        for (Table shard : mark < 0 ? List.<Table>of() : entries(name.substring(0, mark))) {
            if (name.substring(mark + 1).equals(shard.shard())) {
                return shard;
            }
        }
        List<Table> whole = entries(name);
        return whole.size() == 1 && whole.get(0).shard() == null ? whole.get(0) : null;
    }

    public List<Copy> copiesOf(String input) {
        return Collections.unmodifiableList(copiesByInput.getOrDefault(normal(input), List.of()));
    }

    /** The sites that can serve a read of so many newest days of an input, whose entry is given. */
    public List<String> sitesWith(String input, Table entry, @Nullable Integer days) {
        List<Copy> all = copiesOf(input);
        if (all.isEmpty()) {
            return entry.sites();
        }
        Stream<String> enough = all.stream()
                .filter(copy -> copy.days() >= entry.daysNeeded(days))
                .map(Copy::site);
        return Stream.concat(entry.sites().stream(), enough).sorted().toList();
    }

    private void add(String field, Table table) {
        List<Table> shards = byName.computeIfAbsent(table.name(), name -> new ArrayList<>(1));
        for (Table other : shards) {
            if (table.shard() == null || other.shard() == null || table.shard().equals(other.shard())) {
                throw new InvalidInputException(
                        field + ".name",
                        "repeats '" + table.name()
                                + "'. Give each entry a name of its own, or each a shard of its own.");
            }
        }
        if (shards.size() == Query.MAX_INPUTS) {
            throw new InvalidInputException(field + ".shard", "is one too many. Give at most " + shards.size() + ".");
        }
        shards.add(table);
    }

    private void add(String field, Copy copy) {
        Table entry = entryOf(copy.table());
        if (entry == null || copy.table().endsWith("*")) {
            throw new InvalidInputException(
                    field + ".table",
                    "is '" + copy.table() + "'. Name one table of the catalog, or one shard as table#shard.");
        }
        List<Copy> earlier = copiesByInput.computeIfAbsent(normal(copy.table()), name -> new ArrayList<>(1));
        if (entry.sites().contains(copy.site())
                || earlier.stream().anyMatch(other -> other.site().equals(copy.site()))) {
            throw new InvalidInputException(
                    field + ".site", "is " + copy.site() + ", which has " + copy.table() + " already. Remove one.");
        }
        if (!entry.allows(copy.site()) || !copy.route().stream().allMatch(entry::allows)) {
            throw new InvalidInputException(
                    field, "takes " + copy.table() + " outside its allowed_sites. Remove the copy, or allow the site.");
        }
        earlier.add(copy);
    }
}
