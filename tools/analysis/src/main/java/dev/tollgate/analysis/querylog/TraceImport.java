package dev.tollgate.analysis.querylog;

import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gathers logs into one trace. Every row ends up in the trace, among the faults, or in a count of what was left out. */
public final class TraceImport {
    private record Arrival(Instant time, double runsS, Query query) {}

    private final QueryMaker maker;
    private final @Nullable Estate estate;
    private final Map<String, Arrival> arrivals = new LinkedHashMap<>();
    private final Map<String, Integer> leftOut = new TreeMap<>();
    private final List<String> faults = new ArrayList<>();
    private int files;

    /** With an estate, a row that names an unknown site is a fault. */
    public TraceImport(QueryMaker maker, @Nullable Estate estate) {
        this.maker = maker;
        this.estate = estate;
    }

    /** Reads CSV if the name ends in .csv, .tsv or .txt, and otherwise Trino's events. */
    public void read(Path log, Spelling spelling) throws IOException {
        files++;
        if (CatalogFile.isSheet(log)) {
            CsvLog.read(log, spelling, this, files);
        } else {
            TrinoLog.read(log, this);
        }
    }

    /** In order of arrival, with the first at 0. */
    public List<TraceLine> trace() {
        List<Arrival> sorted = arrivals.values().stream()
                .sorted(Comparator.comparing(Arrival::time))
                .toList();
        return sorted.stream()
                .map(one -> new TraceLine(
                        Duration.between(sorted.get(0).time(), one.time()).toMillis() / 1e3, one.runsS(), one.query()))
                .toList();
    }

    /** One for each row that could not be read, with its file and line. */
    public List<String> faults() {
        return List.copyOf(faults);
    }

    /** How many sound rows have no place in a trace, by the reason. */
    public Map<String, Integer> leftOut() {
        return new TreeMap<>(leftOut);
    }

    void add(Path file, long line, Supplier<@Nullable LoggedQuery> row) {
        try {
            LoggedQuery logged = row.get();
            Query query = logged == null ? null : maker.query(logged);
            if (logged == null || query == null) {
                leftOut.merge(logged == null ? "not a completed query" : "read no table", 1, Integer::sum);
            } else {
                add(new Arrival(logged.submitted(), query.durationS(), query));
            }
        } catch (InvalidInputException fault) {
            faults.add(locate(file, line, fault));
        }
    }

    private void add(Arrival arrival) {
        if (estate != null) {
            estate.checkSites(arrival.query());
        }
        Arrival earlier = arrivals.putIfAbsent(arrival.query().id(), arrival);
        if (arrival.equals(earlier)) {
            leftOut.merge("logged twice", 1, Integer::sum);
        } else if (earlier != null) {
            throw new InvalidInputException(
                    "id", "repeats '" + arrival.query().id() + "' with other details. Give each query its own ID.");
        }
    }

    /** Control characters are dropped, since the message quotes the file and goes to a terminal. */
    static String locate(Path file, long line, InvalidInputException fault) {
        return ("line " + line + " of " + file + ": " + fault.getMessage()).replaceAll("\\p{Cc}", " ");
    }
}
