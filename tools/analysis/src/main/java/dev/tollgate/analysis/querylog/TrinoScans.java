package dev.tollgate.analysis.querylog;

import static dev.tollgate.analysis.querylog.TrinoLog.required;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.analysis.querylog.LoggedQuery.Scan;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.InvalidInputException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What one of Trino's events says that its query read. */
record TrinoScans(JsonNode event, Catalog catalog, LocalDate today) {
    /** The schema of an input that stands for a query which Trino pushed down to a database. */
    private static final String PUSHED_DOWN = "_generated";

    private static final Pattern DAY = Pattern.compile("(\\d{4})-?(\\d\\d)-?(\\d\\d)");

    List<Scan> all() {
        JsonNode inputs = required(event, "ioMetadata.inputs");
        if (!inputs.isArray()) {
            throw new InvalidInputException("ioMetadata.inputs", "is not a list. Give the event as it was sent.");
        }
        return inputs.valueStream()
                .map(input -> required(input, "schema").asText().equals(PUSHED_DOWN)
                        ? new Scan(tablesBehind(input, inputs), gb(input), null)
                        : new Scan(List.of(name(input, "catalogName")), gb(input), days(input)))
                .toList();
    }

    /** The database's tables that the statement names, less those that it is seen to read by themselves. */
    private List<String> tablesBehind(JsonNode input, JsonNode inputs) {
        String database = required(input, "catalogName").asText();
        List<String> named = event.at("/metadata/tables")
                .valueStream()
                .filter(table -> table.path("catalog").asText().equals(database) && !table.hasNonNull("viewText"))
                .map(table -> name(table, "catalog"))
                .distinct()
                .toList();
        List<String> seen =
                inputs.valueStream().map(other -> name(other, "catalogName")).toList();
        List<String> unseen =
                named.stream().filter(table -> !seen.contains(table)).toList();
        if (!named.isEmpty()) {
            return unseen.isEmpty() ? named : unseen;
        }
        String own = name(input, "catalogName");
        if (catalog.entries(own).stream().anyMatch(entry -> entry.name().equals("*"))) {
            throw new InvalidInputException(
                    "",
                    "passes a query through to " + database + ", and names none of its tables. Add " + database
                            + ".* to the catalog.");
        }
        return List.of(own);
    }

    /** Some connectors count rows but no bytes. Their zero is no size. */
    private static @Nullable Double gb(JsonNode input) {
        if (!input.hasNonNull("physicalInputBytes")) {
            return null;
        }
        double gb = TrinoLog.gb(input, "physicalInputBytes");
        return gb == 0 && input.path("physicalInputRows").asLong() > 0 ? null : gb;
    }

    /** From the partitions that the Hive connector lists, such as {@code ds=2026-03-17/hour=09}. Null if in doubt. */
    private @Nullable Integer days(JsonNode input) {
        String column = catalog.dayColumn(name(input, "catalogName"));
        JsonNode info = input.path("connectorInfo");
        if (column == null || info.path("truncated").asBoolean()) {
            return null;
        }
        LocalDate oldest = null;
        for (JsonNode partition : info.path("partitionIds")) {
            LocalDate day = day(partition.asText(), column);
            if (day == null) {
                return null;
            }
            oldest = oldest == null || day.isBefore(oldest) ? day : oldest;
        }
        return oldest == null ? null : Catalog.daysSince(oldest, today);
    }

    private static @Nullable LocalDate day(String partition, String column) {
        for (String key : Catalog.normal(partition).split("/", -1)) {
            Matcher day = DAY.matcher(key.startsWith(column + "=") ? key.substring(column.length() + 1) : "");
            try {
                if (day.matches()) {
                    return LocalDate.parse(day.group(1) + "-" + day.group(2) + "-" + day.group(3));
                }
            } catch (DateTimeException noSuchDay) {
                return null;
            }
        }
        return null;
    }

    private static String name(JsonNode table, String catalogField) {
        return String.join(
                ".",
                required(table, catalogField).asText(),
                required(table, "schema").asText(),
                required(table, "table").asText());
    }
}
