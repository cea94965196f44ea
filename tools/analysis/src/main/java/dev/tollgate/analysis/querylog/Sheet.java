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
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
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

    record Row(long line, List<String> cells) {}

    private final Path file;
    private final @Nullable Charset encoding;
    private final char separator;
    private final Row header;
    private final Map<String, Integer> positions = new HashMap<>();

    private Sheet(Path file, @Nullable Charset encoding, char separator, Row header, List<Column> columns) {
        this.file = file;
        this.encoding = encoding;
        this.separator = separator;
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

    /** The header is the first line that has all the required columns. Of each list of them, one is enough. */
    static Sheet open(Path file, @Nullable Charset encoding, List<List<Column>> required, List<Column> optional)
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
                for (char separator : ",;\t|".toCharArray()) {
                    Row header = new Row(number, headerCells(line, separator));
                    Sheet sheet = new Sheet(file, encoding, separator, header, columns);
                    if (sheet.lacking(required).isEmpty()) {
                        return sheet.withoutTwins();
                    }
                    if (sheet.positions.size() > (likeliest == null ? 0 : likeliest.positions.size())) {
                        likeliest = sheet;
                    }
                }
            }
        } catch (CharacterCodingException fault) {
            throw notText(file, encoding);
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
        long line = header.line() + 1;
        try (BufferedReader text = TextFiles.open(file, encoding)) {
            for (int skipped = 0; skipped < header.line(); skipped++) {
                text.readLine();
            }
            CSVParser parser = CSVParser.parse(text, format(separator));
            for (Iterator<CSVRecord> records = parser.iterator(); records.hasNext(); ) {
                List<String> cells = cleaned(records.next());
                if (!cells.isEmpty() && !cells.equals(header.cells())) {
                    each.accept(new Row(line, cells));
                }
                line = header.line() + parser.getCurrentLineNumber() + 1;
            }
        } catch (UncheckedIOException fault) {
            if (fault.getCause() instanceof CSVException) {
                throw new InvalidInputException(
                        "", "line " + line + " of " + file + " has a stray quote. Close it, or double it.");
            }
            if (fault.getCause() instanceof CharacterCodingException) {
                throw notText(file, encoding);
            }
            throw fault.getCause();
        }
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
        return separator == ',';
    }

    /** Cells past the header mean that a separator inside a value has shifted the rest. */
    void checkWidth(Row row) {
        if (row.cells().size() > header.cells().size()) {
            throw new InvalidInputException(
                    "",
                    "has " + row.cells().size() + " cells, and the header has "
                            + header.cells().size() + ". Put quotes around a value that holds the separator.");
        }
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

    private Sheet withoutTwins() {
        List<String> words = header.cells().stream().map(Sheet::word).toList();
        positions.forEach((column, position) -> {
            int last = words.lastIndexOf(words.get(position));
            if (last != position) {
                throw new InvalidInputException(
                        column,
                        "is in two columns of " + file + ", '" + header.cells().get(position) + "' and '"
                                + header.cells().get(last) + "'. Remove or rename one.");
            }
        });
        return this;
    }

    private static String describe(List<List<Column>> required) {
        return required.stream()
                .map(choices -> choices.stream().map(Column::name).collect(Collectors.joining(" or ")))
                .collect(Collectors.joining("; "));
    }

    private static InvalidInputException notText(Path file, @Nullable Charset encoding) {
        return new InvalidInputException(
                "",
                file + " is not " + (encoding == null ? "Unicode" : encoding)
                        + " text. Save it as CSV UTF-8, or give import an encoding, such as --encoding windows-1252.");
    }

    private static List<String> headerCells(String line, char separator) throws IOException {
        try (CSVParser parser = CSVParser.parse(line, format(separator))) {
            return parser.stream().findFirst().map(Sheet::cleaned).orElse(List.of());
        } catch (UncheckedIOException notWithThisSeparator) {
            return List.of();
        }
    }

    private static CSVFormat format(char separator) {
        return CSVFormat.RFC4180
                .builder()
                .setDelimiter(separator)
                .setIgnoreSurroundingSpaces(true)
                .get();
    }

    /** With plain spaces, none of them at the ends, and without the empty cells that end the row. */
    private static List<String> cleaned(CSVRecord record) {
        List<String> cells = new ArrayList<>(record.size());
        for (String cell : record.values()) {
            cells.add(withPlainSpaces(cell).strip());
        }
        while (!cells.isEmpty() && cells.get(cells.size() - 1).isEmpty()) {
            cells.remove(cells.size() - 1);
        }
        return cells;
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
