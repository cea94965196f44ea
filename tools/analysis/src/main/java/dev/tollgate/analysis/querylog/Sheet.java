package dev.tollgate.analysis.querylog;

import dev.tollgate.model.InvalidInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * A table as a spreadsheet saves it: with any usual separator, a title above the header, and empty rows. The rows stay
 * in the file, which is read again for each pass.
 */
final class Sheet {
    private static final int MOST_TITLE_LINES = 50;
    private static final Pattern NOT_A_WORD = Pattern.compile("[^\\p{L}\\p{N}]");

    /** The unit of seconds stands apart, as in {@code cpu_s}, {@code CPU (s)} or {@code cpuS}. {@code CPUs} and {@code CPU(s)} are plurals. */
    private static final Pattern IN_SECONDS =
            Pattern.compile("(?s)(?!(?i:cpu|core)\\(s\\)).*([^\\p{L}\\p{N}][sS]|\\p{Ll}S)[^\\p{L}\\p{N}]*");

    private static final Pattern LIST_MARKS = Pattern.compile("[\\s,;|\\[\\]{}]+");
    private static final Pattern QUOTES = Pattern.compile("[\"'`]");

    /** How databases export a missing value. */
    private static final Set<String> NULLS = Set.of("NULL", "\\N");

    /** A column, by the names that it may have. If a header has several, the first of these counts. */
    record Column(String name, List<String> names) {
        static Column of(String... names) {
            return new Column(names[0], Stream.of(names).map(Sheet::word).toList());
        }
    }

    /**
     * A row of the file.
     *
     * @param cells with plain spaces, none of them at the ends, and without the empty cells that end the row
     * @param width how many cells were written, with the empty ones
     */
    record Row(long line, List<String> cells, int width) {
        static Row of(long line, List<String> written) {
            List<String> cells = new ArrayList<>(written.size());
            written.forEach(cell -> cells.add(withPlainSpaces(cell).strip()));
            while (!cells.isEmpty() && cells.get(cells.size() - 1).isEmpty()) {
                cells.remove(cells.size() - 1);
            }
            return new Row(line, cells, written.size());
        }
    }

    private final Rows rows;
    private final Row header;
    private final Map<String, Integer> positions = new HashMap<>();

    private Sheet(Rows rows, Row header, List<Column> columns) {
        this.rows = rows;
        this.header = header;
        List<String> words = header.cells().stream().map(Sheet::word).toList();
        for (Column column : columns) {
            column.names().stream()
                    .flatMap(name -> name.endsWith(".") ? Stream.of(name) : Stream.of(name, name + "."))
                    .filter(words::contains)
                    .findFirst()
                    .ifPresent(name -> positions.put(column.name(), words.indexOf(name)));
        }
    }

    /**
     * The header is the first line that has all the required columns. Of each list of them, one is enough.
     *
     * @param quotes null to learn it from the file
     */
    static Sheet open(
            Path file,
            @Nullable Charset encoding,
            Spelling.@Nullable Quotes quotes,
            List<List<Column>> required,
            List<Column> optional)
            throws IOException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new InvalidInputException("", file + " is not a plain file, and CSV is read twice. Save it as one.");
        }
        List<Column> columns = Stream.concat(required.stream().flatMap(List::stream), optional.stream())
                .toList();
        Sheet likeliest = null;
        try (BufferedReader text = TextFiles.open(file, encoding)) {
            String line = text.readLine();
            for (int number = 1; line != null && number <= MOST_TITLE_LINES; number++, line = text.readLine()) {
                for (char separator : Dialect.SEPARATORS) {
                    Dialect dialect = new Dialect(separator, quotes != Spelling.Quotes.TEXT);
                    List<String> names = headerCells(line, dialect);
                    Rows rows = new Rows(file, encoding, dialect, number);
                    Row header = Row.of(number, names);
                    Sheet sheet = new Sheet(rows, header, columns);
                    if (sheet.lacking(required).isEmpty()) {
                        sheet.checkNoTwins();
                        boolean headerIsQuoted = !names.equals(headerCells(line, dialect.unquoted()));
                        return quotes != null || headerIsQuoted
                                ? sheet
                                : new Sheet(rows.withQuotingLearned(sheet.leastWidth(required)), header, columns);
                    }
                    if (sheet.positions.size() > (likeliest == null ? 0 : likeliest.positions.size())) {
                        likeliest = sheet;
                    }
                }
            }
        } catch (CharacterCodingException fault) {
            throw Rows.notText(file, encoding);
        }
        throw new InvalidInputException(
                "",
                likeliest == null
                        ? file + " has no header in its first " + MOST_TITLE_LINES + " lines. Add one with the columns "
                                + describe(required) + "."
                        : "The header on line " + likeliest.header.line() + " of " + file + " lacks the columns "
                                + describe(likeliest.lacking(required)) + ". Add them"
                                + (likeliest.unused().isEmpty()
                                        ? "."
                                        : ", or rename one of " + String.join(", ", likeliest.unused()) + "."));
    }

    void forEachRow(Consumer<Row> each) throws IOException {
        rows.forEach((cells, line) -> {
            Row row = Row.of(line, cells);
            if (!row.cells().isEmpty() && !row.cells().equals(header.cells())) {
                each.accept(row);
            }
        });
    }

    boolean has(Column column) {
        return positions.containsKey(column.name());
    }

    /** As the header spells it. */
    String title(Column column) {
        Integer position = positions.get(column.name());
        return position == null ? column.name() : header.cells().get(position);
    }

    /** The header's names that belong to no column. */
    List<String> unused() {
        return IntStream.range(0, header.cells().size())
                .filter(position -> !positions.containsValue(position))
                .mapToObj(header.cells()::get)
                .filter(name -> !name.isEmpty())
                .toList();
    }

    boolean hasCommasBetweenCells() {
        return rows.dialect().separator() == ',';
    }

    /** A row of another width than the header has had its cells shifted, by a separator or a line break inside a value. */
    boolean fitsHeader(Row row) {
        return !isTooWide(row)
                && (row.width() == header.width() || rows.dialect().allowsShortRows());
    }

    void checkWidth(Row row) {
        if (fitsHeader(row)) {
            return;
        }
        String cure;
        if (!isTooWide(row)) {
            cure = "Give it every cell, and take line breaks out of its values.";
        } else if (rows.dialect().quoted() && !rows.dialect().isOftenUnquoted()) {
            cure = "Put quotes around a value that holds the separator, or remove a separator that is left over.";
        } else {
            cure = "Take the separator out of its values, or export the file with one that no value holds.";
        }
        int headerWidth =
                row.cells().size() > header.cells().size() ? header.cells().size() : header.width();
        throw new InvalidInputException(
                "", "has " + row.width() + " cells, and the header has " + headerWidth + ". " + cure);
    }

    /** Empty if there is no value. */
    String optional(Row row, Column column) {
        Integer position = positions.get(column.name());
        String text = position == null || position >= row.cells().size()
                ? ""
                : row.cells().get(position);
        return NULLS.contains(text) ? "" : text;
    }

    String required(Row row, Column column) {
        String text = optional(row, column);
        if (text.isEmpty()) {
            throw new InvalidInputException(title(column), "is empty. Fill it in.");
        }
        return text;
    }

    /** Quotes are dropped, so {@code ["a"."b", 'c']} has the items {@code a.b} and {@code c}. */
    List<String> list(Row row, Column column) {
        return LIST_MARKS
                .splitAsStream(QUOTES.matcher(optional(row, column)).replaceAll(""))
                .filter(item -> !item.isEmpty())
                .toList();
    }

    private List<List<Column>> lacking(List<List<Column>> required) {
        return required.stream()
                .filter(choices -> choices.stream().noneMatch(this::has))
                .toList();
    }

    private int leastWidth(List<List<Column>> required) {
        return 1
                + required.stream()
                        .mapToInt(choices -> choices.stream()
                                .mapToInt(column -> positions.getOrDefault(column.name(), header.width()))
                                .min()
                                .orElseThrow())
                        .max()
                        .orElse(0);
    }

    private boolean isTooWide(Row row) {
        return row.width() > header.width()
                || row.cells().size() > header.cells().size();
    }

    private void checkNoTwins() {
        List<String> words = header.cells().stream().map(Sheet::word).toList();
        positions.forEach((column, position) -> {
            int last = words.lastIndexOf(words.get(position));
            if (last != position) {
                throw new InvalidInputException(
                        column,
                        "is in two columns of " + rows.file() + ", '"
                                + header.cells().get(position) + "' and '"
                                + header.cells().get(last) + "'. Remove or rename one.");
            }
        });
    }

    private static String describe(List<List<Column>> required) {
        return required.stream()
                .map(choices -> choices.stream().map(Column::name).collect(Collectors.joining(" or ")))
                .collect(Collectors.joining("; "));
    }

    private static List<String> headerCells(String line, Dialect dialect) throws IOException {
        try (CSVParser parser = CSVParser.parse(line, dialect.format())) {
            return parser.stream().findFirst().map(CSVRecord::toList).orElse(List.of());
        } catch (UncheckedIOException notInThisDialect) {
            return List.of();
        }
    }

    private static String withPlainSpaces(String cell) {
        String plain = cell;
        for (int index = 0; index < cell.length(); index++) {
            char next = cell.charAt(index);
            if (next == '\t' || (next > 0x7f && Character.isSpaceChar(next))) {
                plain = plain.charAt(index) == next ? plain.replace(next, ' ') : plain;
            }
        }
        return plain;
    }

    private static String word(String name) {
        return NOT_A_WORD.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("")
                + (IN_SECONDS.matcher(name).matches() ? "." : "");
    }
}
