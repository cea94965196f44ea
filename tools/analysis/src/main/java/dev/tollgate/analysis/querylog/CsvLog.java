package dev.tollgate.analysis.querylog;

import dev.tollgate.analysis.querylog.Sheet.Column;
import dev.tollgate.analysis.querylog.Sheet.Row;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query log with one row for each query. */
final class CsvLog {
    private static final Column ID = Column.of("id", "query_id");
    private static final Column START = Column.of("start", "start_time", "create_time");
    private static final Column END = Column.of("end", "end_time");
    private static final Column DURATION = Column.of("duration_s", "duration_seconds");
    private static final Column CPU = Column.of("cpu_s", "cpu_seconds", "core_s");
    private static final Column TABLES = Column.of("tables", "table");
    private static final Column GB = Column.of("gb", "input_gb");
    private static final Column OUTPUT = Column.of("output_gb");
    private static final Column TENANT = Column.of("tenant");
    private static final Column USER = Column.of("user");
    private static final Column SITE = Column.of("site", "result_site");
    private static final Column VALUE = Column.of("value");

    private final Sheet sheet;
    private final Numbers numbers;
    private final Times times;
    private final String fileKey;

    private CsvLog(Sheet sheet, Spelling spelling, int fileNumber) {
        this.sheet = sheet;
        numbers = sheet.numbers(spelling, DURATION, CPU, GB, OUTPUT, VALUE);
        times = new Times(sheet.cells(START, END), spelling);
        fileKey = "file" + fileNumber;
    }

    static void read(Path file, Spelling spelling, TraceImport trace, int fileNumber) throws IOException {
        Sheet sheet = Sheet.read(
                file,
                spelling.encoding(),
                List.of(START, CPU, TABLES),
                List.of(ID, END, DURATION, GB, OUTPUT, TENANT, USER, SITE, VALUE));
        if (!sheet.has(DURATION) && !sheet.has(END)) {
            throw new InvalidInputException("", file + " has neither duration_s nor end in its header. Add one.");
        }
        CsvLog log = new CsvLog(sheet, spelling, fileNumber);
        sheet.rows().forEach(row -> trace.add(file, row.line(), () -> log.query(row)));
    }

    private LoggedQuery query(Row row) {
        sheet.checkWidth(row);
        Instant start = times.instant(START.name(), sheet.required(row, START));
        String tenant = sheet.optional(row, sheet.has(TENANT) ? TENANT : USER);
        String site = sheet.optional(row, SITE);
        Double outputGb = number(row, OUTPUT);
        Double value = number(row, VALUE);
        return new LoggedQuery(
                sheet.has(ID) ? sheet.required(row, ID) : fileKey + ".line" + row.line(),
                start,
                runsS(row, start),
                numbers.seconds(CPU.name(), sheet.required(row, CPU)),
                sheet.list(row, TABLES).stream()
                        .map(table -> new LoggedQuery.Scan(table, null))
                        .toList(),
                number(row, GB),
                outputGb == null ? 0 : outputGb,
                tenant.isEmpty() ? Query.DEFAULT_TENANT : tenant,
                site.isEmpty() ? null : site,
                value == null ? 1 : value);
    }

    private double runsS(Row row, Instant start) {
        if (sheet.has(DURATION)) {
            return numbers.seconds(DURATION.name(), sheet.required(row, DURATION));
        }
        Instant end = times.instant(END.name(), sheet.required(row, END));
        return Duration.between(start, end).toMillis() / 1e3;
    }

    private @Nullable Double number(Row row, Column column) {
        String text = sheet.optional(row, column);
        return text.isEmpty() ? null : numbers.number(column.name(), text);
    }
}
