package dev.tollgate.analysis.querylog;

import dev.tollgate.analysis.querylog.Sheet.Column;
import dev.tollgate.analysis.querylog.Sheet.Row;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.DraftFile;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Copy;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A catalog as YAML or JSON, or as a spreadsheet's CSV. */
public final class CatalogFile {
    private static final Column NAME = Column.of("name", "table");
    private static final Column SHARD = Column.of("shard");
    private static final Column SITES = Column.of("sites", "site");
    private static final Column GB = Column.of("gb", "size_gb");
    private static final Column ALLOWED = Column.of("allowed_sites");
    private static final Column DAYS = Column.of("days");
    private static final Column GB_PER_DAY = Column.of("gb_per_day");
    private static final Column DAY_COLUMN = Column.of("day_column");
    private static final Column COPIES = Column.of("copies");

    private final Sheet sheet;
    private final Numbers numbers;
    private final List<Catalog.Table> tables = new ArrayList<>();
    private final List<Copy> copies = new ArrayList<>();

    private CatalogFile(Sheet sheet, Spelling spelling) {
        this.sheet = sheet;
        numbers = new Numbers(spelling.decimal(), sheet.hasCommasBetweenCells());
    }

    public static Catalog read(Path file, Spelling spelling) throws IOException {
        return read(file, spelling, note -> {});
    }

    /** {@code notes} hears of a sheet's columns that are not read. */
    public static Catalog read(Path file, Spelling spelling, Consumer<String> notes) throws IOException {
        if (!TextFiles.isSheet(file)) {
            return Documents.read(file, Catalog.class);
        }
        Sheet sheet = Sheet.open(
                file,
                spelling.encoding(),
                null,
                List.of(List.of(NAME), List.of(SITES), List.of(GB)),
                List.of(SHARD, ALLOWED, DAYS, GB_PER_DAY, DAY_COLUMN, COPIES));
        checkResidencyIsRead(file, sheet);
        if (!sheet.unused().isEmpty()) {
            notes.accept("Columns of " + file + " that are not read: " + String.join(", ", sheet.unused()));
        }
        CatalogFile all = new CatalogFile(sheet, spelling);
        sheet.forEachRow(row -> {
            all.numbers.learn(sheet.optional(row, GB));
            all.numbers.learn(sheet.optional(row, GB_PER_DAY));
        });
        sheet.forEachRow(row -> {
            try {
                all.add(row);
            } catch (InvalidInputException fault) {
                throw new InvalidInputException("", TraceImport.locate(file, row.line(), fault));
            }
        });
        return new Catalog(all.tables, all.copies);
    }

    /** Throws an {@link InvalidInputException} unless {@link #write} can take that name. */
    public static void checkWritable(Path file) {
        if (TextFiles.isSheet(file)) {
            throw new InvalidInputException(
                    "", file + " would be CSV, which cannot hold routes. Name a .yaml or .json file.");
        }
    }

    /** As JSON, which is YAML too, with an entry on each line. It appears whole, since a router may be watching. */
    public static void write(Path file, Catalog catalog) throws IOException {
        String text = "{\"tables\": " + list(catalog.tables()) + ",\n \"copies\": " + list(catalog.copies()) + "}\n";
        DraftFile.write(file, text);
    }

    private static String list(List<?> entries) {
        return entries.stream().map(entry -> "\n  " + Json.text(entry)).collect(Collectors.joining(",", "[", "]"));
    }

    /** A sheet may have columns for people, but a misspelt one must not lift a restriction. */
    private static void checkResidencyIsRead(Path file, Sheet sheet) {
        for (String title : sheet.has(ALLOWED) ? List.<String>of() : sheet.unused()) {
            if (title.matches("(?is).*(al+ow|residen|permit).*")) {
                throw new InvalidInputException(
                        "",
                        file + " has the column '" + title
                                + "', which is not read. Name it allowed_sites, or remove it.");
            }
        }
    }

    private void add(Row row) {
        sheet.checkWidth(row);
        List<String> allowed = sheet.list(row, ALLOWED);
        Catalog.Table table = new Catalog.Table(
                sheet.required(row, NAME),
                optional(row, SHARD, text -> text),
                sheet.list(row, SITES),
                numbers.number(GB.name(), sheet.required(row, GB)),
                allowed.isEmpty() ? null : allowed,
                optional(row, DAYS, text -> numbers.whole(DAYS.name(), text)),
                optional(row, GB_PER_DAY, text -> numbers.number(GB_PER_DAY.name(), text)),
                optional(row, DAY_COLUMN, text -> text));
        tables.add(table);
        for (String copy : sheet.list(row, COPIES)) {
            String[] siteAndDays = copy.split(":", -1);
            if (siteAndDays.length != 2) {
                throw new InvalidInputException(
                        COPIES.name(), "has '" + copy + "'. Give a site and days, as in lon:7.");
            }
            copies.add(new Copy(
                    table.inputName(table.name()),
                    siteAndDays[0],
                    numbers.whole(COPIES.name(), siteAndDays[1]),
                    List.of()));
        }
    }

    private <T> @Nullable T optional(Row row, Column column, Function<String, T> read) {
        String text = sheet.optional(row, column);
        return text.isEmpty() ? null : read.apply(text);
    }
}
