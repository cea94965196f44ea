package dev.tollgate.analysis.querylog;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.analysis.querylog.Sheet.Column;
import dev.tollgate.analysis.querylog.Sheet.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A query log with one row for each query. */
final class CsvLog {
    private static final Column ID = Column.of("id", "query_id", "job_id");
    private static final Column START = Column.of("start", "start_time");
    private static final Column CREATED = Column.of("create_time", "creation_time");
    private static final Column END = Column.of("end", "end_time");
    private static final Column DURATION = Column.of("duration_s", "duration_seconds");
    private static final Column DURATION_MS = Column.of("duration_ms");
    private static final Column CPU = Column.of("cpu_s", "cpu_seconds", "core_s");
    private static final Column CPU_MS = Column.of("cpu_ms", "cpu_time_ms", "total_slot_ms");
    private static final Column TABLES = Column.of("tables", "table");
    private static final Column DAYS = Column.of("days");
    private static final Column GB = Column.of("gb", "input_gb");
    private static final Column BYTES =
            Column.of("bytes", "bytes_scanned", "input_bytes", "physical_input_bytes", "total_bytes_processed");
    private static final Column OUTPUT = Column.of("output_gb");
    private static final Column OUTPUT_BYTES = Column.of("output_bytes", "bytes_written_to_result");
    private static final Column MEMORY = Column.of("memory_gb", "peak_memory_gb");
    private static final Column MEMORY_BYTES = Column.of("memory_bytes", "peak_memory_bytes", "peak_user_memory_bytes");
    private static final Column TENANT = Column.of("tenant", "team");
    private static final Column USER = Column.of("user", "user_name", "user_email");
    private static final Column SITE = Column.of("site", "result_site");
    private static final Column VALUE = Column.of("value");
    private static final List<Column> NUMBERS =
            List.of(DURATION, DURATION_MS, CPU, CPU_MS, GB, BYTES, OUTPUT, OUTPUT_BYTES, MEMORY, MEMORY_BYTES, VALUE);

    /** Slurm lists a job's steps too, and counts their time in the job's. */
    private static final Pattern STEP = Pattern.compile("(\\d+([_+]\\d+)?)\\.(batch|extern|interactive|\\d+)");

    /** What Slurm writes for a start or an end that has not happened. */
    private static final Set<String> NO_TIME = Set.of("None", "Unknown");

    private final Sheet sheet;
    private final Numbers numbers;
    private final Times times;
    private final String fileKey;
    private String lastId = "";
    private boolean hasSteps;

    private CsvLog(Sheet sheet, Spelling spelling, int fileNumber) throws IOException {
        this.sheet = sheet;
        numbers = new Numbers(spelling.decimal(), sheet.hasCommasBetweenCells());
        times = new Times(spelling);
        fileKey = "file" + fileNumber;
        List<Column> numeric = NUMBERS.stream().filter(sheet::has).toList();
        sheet.forEachRow(row -> {
            if (!sheet.fitsHeader(row)) {
                return;
            }
            numeric.forEach(column -> numbers.learn(sheet.optional(row, column)));
            learnOfSteps(sheet.optional(row, ID));
            times.learn(sheet.optional(row, CREATED));
            times.learn(sheet.optional(row, START));
            times.learn(sheet.optional(row, END));
        });
    }

    static void read(Path file, Spelling spelling, TraceImport trace, int fileNumber) throws IOException {
        Sheet sheet = Sheet.open(
                file,
                spelling.encoding(),
                spelling.quotes(),
                List.of(
                        List.of(START, CREATED),
                        List.of(DURATION, DURATION_MS, END),
                        List.of(CPU, CPU_MS),
                        List.of(TABLES)),
                Stream.concat(
                                Stream.of(ID, DAYS, GB, BYTES, OUTPUT, OUTPUT_BYTES, TENANT, USER, SITE, VALUE),
                                trace.takesMemory() ? Stream.of(MEMORY, MEMORY_BYTES) : Stream.empty())
                        .toList());
        if (!sheet.unused().isEmpty()) {
            trace.note("Columns of " + file + " that are not used: " + String.join(", ", sheet.unused()));
        }
        CsvLog log = new CsvLog(sheet, spelling, fileNumber);
        sheet.forEachRow(row -> {
            String reason = sheet.fitsHeader(row) ? log.reasonToLeaveOut(row) : null;
            if (reason != null) {
                trace.leaveOut(reason);
            } else {
                trace.add(file, row.line(), () -> log.query(row));
            }
        });
    }

    /** An ID such as 71.0 could be anything, unless the file shows itself to be Slurm's. */
    private void learnOfSteps(String id) {
        Matcher step = STEP.matcher(id);
        hasSteps |= step.matches()
                && (step.group(1).equals(lastId)
                        || Character.isLetter(step.group(3).charAt(0)));
        lastId = id;
    }

    private @Nullable String reasonToLeaveOut(Row row) {
        if (hasSteps && STEP.matcher(sheet.optional(row, ID)).matches()) {
            return "a step of a job";
        }
        if (NO_TIME.contains(sheet.optional(row, START))) {
            return "never started";
        }
        boolean hasDuration = text(row, sheet.has(DURATION) ? DURATION : DURATION_MS) != null;
        return !hasDuration && NO_TIME.contains(sheet.optional(row, END)) ? "still running" : null;
    }

    private LoggedQuery query(Row row) {
        sheet.checkWidth(row);
        List<String> tables = sheet.list(row, TABLES);
        Instant created = instant(row, sheet.has(START) && text(row, CREATED) == null ? START : CREATED);
        if (tables.isEmpty()) {
            return new LoggedQuery("", created, 0, 0, List.of(), null, 0, null, null, null, 1, null);
        }
        Instant start = sheet.has(START) ? instant(row, START) : created;
        Integer days = days(row);
        return new LoggedQuery(
                sheet.has(ID) ? sheet.required(row, ID) : fileKey + ".line" + row.line(),
                created,
                sheet.has(DURATION) || sheet.has(DURATION_MS)
                        ? seconds(row, DURATION, DURATION_MS)
                        : Duration.between(start, instant(row, END)).toMillis() / 1e3,
                seconds(row, CPU, CPU_MS),
                tables.stream()
                        .map(table -> new LoggedQuery.Scan(List.of(table), null, days))
                        .toList(),
                gb(row, GB, BYTES),
                requireNonNullElse(gb(row, OUTPUT, OUTPUT_BYTES), 0.0),
                text(row, TENANT),
                text(row, USER),
                text(row, SITE),
                requireNonNullElse(number(row, VALUE), 1.0),
                gb(row, MEMORY, MEMORY_BYTES));
    }

    private Instant instant(Row row, Column column) {
        return times.instant(sheet.title(column), sheet.required(row, column));
    }

    private double seconds(Row row, Column seconds, Column millis) {
        return sheet.has(seconds)
                ? numbers.seconds(sheet.title(seconds), sheet.required(row, seconds))
                : numbers.number(sheet.title(millis), sheet.required(row, millis)) / 1e3;
    }

    private @Nullable Double gb(Row row, Column gb, Column bytes) {
        Double amount = number(row, gb);
        Double count = amount == null ? number(row, bytes) : null;
        return count == null ? amount : Double.valueOf(count / 1e9);
    }

    private @Nullable Integer days(Row row) {
        String text = text(row, DAYS);
        return text == null ? null : numbers.whole(sheet.title(DAYS), text);
    }

    private @Nullable Double number(Row row, Column column) {
        String text = text(row, column);
        return text == null ? null : numbers.number(sheet.title(column), text);
    }

    private @Nullable String text(Row row, Column column) {
        String text = sheet.optional(row, column);
        return text.isEmpty() ? null : text;
    }
}
