package dev.tollgate.analysis.querylog;

import dev.tollgate.analysis.querylog.Sheet.Column;
import dev.tollgate.analysis.querylog.Sheet.Row;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A catalog as YAML or JSON, or as a spreadsheet's CSV. */
public final class CatalogFile {
    private static final Column NAME = Column.of("name", "table");
    private static final Column SITES = Column.of("sites", "site");
    private static final Column GB = Column.of("gb", "size_gb");
    private static final Column ALLOWED = Column.of("allowed_sites");

    private CatalogFile() {}

    public static Catalog read(Path file, Spelling spelling) throws IOException {
        if (!isSheet(file)) {
            return Documents.read(file, Catalog.class);
        }
        Sheet sheet = Sheet.read(file, spelling.encoding(), List.of(NAME, SITES, GB), List.of(ALLOWED));
        Numbers numbers = sheet.numbers(spelling, GB);
        List<Catalog.Table> tables = new ArrayList<>();
        for (Row row : sheet.rows()) {
            try {
                sheet.checkWidth(row);
                List<String> allowed = sheet.list(row, ALLOWED);
                tables.add(new Catalog.Table(
                        sheet.required(row, NAME),
                        sheet.list(row, SITES),
                        numbers.number(GB.name(), sheet.required(row, GB)),
                        allowed.isEmpty() ? null : allowed));
            } catch (InvalidInputException fault) {
                throw new InvalidInputException("", TraceImport.locate(file, row.line(), fault));
            }
        }
        return new Catalog(tables);
    }

    /** Refuses a workbook, which would otherwise be taken for broken JSON or YAML. */
    static boolean isSheet(Path file) {
        String name = file.toString().toLowerCase(Locale.ROOT);
        if (name.matches("(?s).*\\.(xlsx?|ods|numbers)")) {
            throw new InvalidInputException("", file + " is a workbook. Save its sheet as CSV.");
        }
        return name.matches("(?s).*\\.(csv|tsv|txt)");
    }
}
