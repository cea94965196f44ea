package dev.tollgate.analysis.querylog;

import dev.tollgate.analysis.querylog.SortedRows.Row;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Query;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers logs into one trace, in bounded memory: {@link #read} each, {@link #finish}, and {@link #writeTo}. Every row
 * ends up in the trace, among the faults, or in a count of what was left out.
 */
public final class TraceImport implements Closeable {
    private static final int NAMES_SHOWN = 10;

    /** Hears of the import as it goes. */
    public interface Listener {
        /** A row that cannot be read, with its file and line. */
        void fault(String text);

        /** Something that was not used, or that had to be assumed. */
        void note(String text);

        default void progress(long rows) {}
    }

    /** How many queries the trace has, and when the last arrives. */
    public record Size(long queries, double spanS) {}

    private final QueryMaker maker;
    private final @Nullable Estate estate;
    private final Listener listener;
    private final SortedRows byId;
    private final SortedRows byTime;
    private final List<Path> files = new ArrayList<>();
    private final Map<String, Long> leftOut = new TreeMap<>();
    private final Set<String> defaultedTables = new TreeSet<>();
    private final Set<String> teamlessUsers = new TreeSet<>();
    private long rows;
    private long resultsLeftOut;
    private long queriesWithoutUser;

    /**
     * Starts an import.
     *
     * @param estate if given, a row that names an unknown site is a fault
     * @param scratch a folder for the rows past {@code memoryBytes}
     */
    public TraceImport(QueryMaker maker, @Nullable Estate estate, Listener listener, Path scratch, long memoryBytes) {
        this.maker = maker;
        this.estate = estate;
        this.listener = listener;
        byId = new SortedRows(Comparator.comparing(Row::id), scratch, memoryBytes / 2);
        byTime = new SortedRows(
                Comparator.comparingLong(Row::atNanos)
                        .thenComparingInt(Row::file)
                        .thenComparingLong(Row::line),
                scratch,
                memoryBytes / 2);
    }

    /** Reads CSV if the name ends in .csv, .tsv or .txt, and otherwise Trino's events. Either may end in .gz too. */
    public void read(Path log, Spelling spelling) throws IOException {
        files.add(log);
        if (TextFiles.isSheet(log)) {
            CsvLog.read(log, spelling, this, files.size());
        } else {
            TrinoLog.read(log, maker.catalog(), this);
        }
    }

    /** Finds the repeated IDs, which are the last faults. */
    public Size finish() throws IOException {
        long queries = 0;
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        Row kept = null;
        SortedRows.Source sorted = byId.sorted();
        for (Row row = sorted.next(); row != null; row = sorted.next()) {
            if (kept != null && kept.id().equals(row.id())) {
                repeated(kept, row);
            } else {
                kept = row;
                byTime.add(row);
                queries++;
                earliest = Math.min(earliest, row.atNanos());
                latest = Math.max(latest, row.atNanos());
            }
        }
        byId.close();
        noteNames("Tables that only the entry * covers, and that get its sites and residency", defaultedTables);
        noteNames("Users who are in no team", teamlessUsers);
        if (resultsLeftOut > 0) {
            note("Queries whose result is left out, since neither they nor --result-site name a site: %,d"
                    .formatted(resultsLeftOut));
        }
        if (queriesWithoutUser > 0 && !maker.teams().isEmpty()) {
            note("Queries that get no team, since they have no user: %,d. A column named tenant is kept as it is."
                    .formatted(queriesWithoutUser));
        }
        return new Size(queries, queries == 0 ? 0 : SortedRows.seconds(latest - earliest));
    }

    public void writeTo(OutputStream out) throws IOException {
        byTime.writeTrace(out);
    }

    /** How many sound rows have no place in a trace, by the reason. */
    public Map<String, Long> leftOut() {
        return new TreeMap<>(leftOut);
    }

    @Override
    public void close() throws IOException {
        byId.close();
        byTime.close();
    }

    /** Any other estate would refuse the trace. */
    boolean takesMemory() {
        return estate != null && estate.namedResources().contains(NamedResources.MEMORY_GB);
    }

    void note(String text) {
        listener.note(text);
    }

    void leaveOut(String reason) {
        leftOut.merge(reason, 1L, Long::sum);
    }

    void add(Path file, long line, Supplier<@Nullable LoggedQuery> row) {
        listener.progress(++rows);
        try {
            LoggedQuery logged = row.get();
            Query query = logged == null ? null : maker.query(logged);
            if (logged == null || query == null) {
                leaveOut(logged == null ? "not a completed query" : "read no table");
                return;
            }
            if (logged.memoryGb() != null && takesMemory()) {
                query = QueryMaker.withMemory(query, logged.memoryGb());
            }
            if (estate != null) {
                estate.checkSites(query);
                estate.checkResources(query);
            }
            noteDefaults(logged);
            resultsLeftOut += query.resultSite() == null && logged.outputGb() > 0 ? 1 : 0;
            queriesWithoutUser += logged.user() == null ? 1 : 0;
            long atNanos = Duration.between(Instant.EPOCH, logged.submitted()).toNanos();
            byId.add(new Row(query.id(), atNanos, files.size() - 1, line, query.durationS(), 0, Json.bytes(query)));
        } catch (InvalidInputException fault) {
            listener.fault(locate(file, line, fault));
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    /** Control characters are dropped, since the message quotes the file and goes to a terminal. */
    static String locate(Path file, long line, InvalidInputException fault) {
        return ("line " + line + " of " + file + ": " + fault.getMessage()).replaceAll("\\p{Cc}", " ");
    }

    private void repeated(Row kept, Row row) {
        if (kept.atNanos() == row.atNanos() && Arrays.equals(kept.query(), row.query())) {
            leaveOut("logged twice");
        } else {
            String problem = "repeats '" + row.id() + "' with other details. Give each query its own ID.";
            listener.fault(locate(files.get(row.file()), row.line(), new InvalidInputException("id", problem)));
        }
    }

    /** A name that the log spells otherwise than the catalog falls to the last entry, and so loses its residency. */
    private void noteDefaults(LoggedQuery logged) {
        Catalog catalog = maker.catalog();
        for (LoggedQuery.Scan scan : logged.scans()) {
            for (String table : scan.tables()) {
                if (defaultedTables.size() <= NAMES_SHOWN
                        && !Catalog.isMetadata(table)
                        && catalog.entries(table).get(0).name().equals("*")) {
                    defaultedTables.add(Catalog.normal(table));
                }
            }
        }
        String user = logged.user();
        if (user != null
                && teamlessUsers.size() <= NAMES_SHOWN
                && !maker.teams().isEmpty()
                && maker.teams().of(user) == null) {
            teamlessUsers.add(user);
        }
    }

    private void noteNames(String what, Set<String> names) {
        if (!names.isEmpty()) {
            List<String> shown = names.stream().limit(NAMES_SHOWN).toList();
            note(what + ": " + String.join(", ", shown) + (names.size() > NAMES_SHOWN ? " and more" : ""));
        }
    }
}
