package dev.tollgate.analysis.querylog;

import dev.tollgate.model.InvalidInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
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
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** A table as a spreadsheet saves it: with any usual separator, a title above the header, and empty rows. */
final class Sheet {
    private static final int MOST_TITLE_LINES = 50;
    private static final Pattern SPACES = Pattern.compile("\\h");
    private static final Pattern NOT_A_WORD = Pattern.compile("[^a-z0-9]");
    private static final Pattern LIST_MARKS = Pattern.compile("[\\s,;|\\[\\]\"]+");

    /** A column, by the names that it may have. The first is the usual one. */
    record Column(String name, List<String> names) {
        static Column of(String... names) {
            return new Column(names[0], Stream.of(names).map(Sheet::word).toList());
        }
    }

    record Row(long line, List<String> cells) {}

    private final char separator;
    private final Row header;
    private final List<Row> rows;
    private final Map<Column, Integer> positions = new HashMap<>();

    private Sheet(char separator, Row header, List<Row> rows, List<Column> columns) {
        this.separator = separator;
        this.header = header;
        this.rows = rows;
        for (Column column : columns) {
            for (int position = 0; position < header.cells().size(); position++) {
                if (column.names().contains(word(header.cells().get(position)))) {
                    claim(column, position);
                }
            }
        }
    }

    /** The header is the first line that has all the required columns. */
    static Sheet read(Path file, @Nullable Charset encoding, List<Column> required, List<Column> optional)
            throws IOException {
        try (BufferedReader text = new BufferedReader(open(file, encoding))) {
            for (int number = 1; number <= MOST_TITLE_LINES; number++) {
                String line = text.readLine();
                for (char separator : ",;\t|".toCharArray()) {
                    List<String> cells = line == null ? List.of() : headerCells(line, separator);
                    if (required.stream().allMatch(column -> names(cells, column))) {
                        Row header = new Row(number, cells);
                        List<Column> columns = Stream.concat(required.stream(), optional.stream())
                                .toList();
                        return new Sheet(separator, header, body(file, text, separator, header), columns);
                    }
                }
            }
        } catch (CharacterCodingException fault) {
            throw new InvalidInputException(
                    "",
                    file + " is not " + (encoding == null ? "Unicode" : encoding)
                            + " text. Save it as CSV UTF-8, or give --encoding, such as --encoding windows-1252.");
        }
        throw new InvalidInputException(
                "",
                file + " has no header in its first " + MOST_TITLE_LINES + " lines. Add one with the columns "
                        + required.stream().map(Column::name).toList() + ".");
    }

    List<Row> rows() {
        return rows;
    }

    boolean has(Column column) {
        return positions.containsKey(column);
    }

    Numbers numbers(Spelling spelling, Column... columns) {
        return new Numbers(cells(columns), spelling.decimal(), separator == ',');
    }

    Stream<String> cells(Column... columns) {
        return rows.stream().flatMap(row -> Stream.of(columns).map(column -> optional(row, column)));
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
        Integer position = positions.get(column);
        return position == null || position >= row.cells().size()
                ? ""
                : row.cells().get(position);
    }

    String required(Row row, Column column) {
        String text = optional(row, column);
        if (text.isEmpty()) {
            throw new InvalidInputException(column.name(), "is empty. Fill it in.");
        }
        return text;
    }

    List<String> list(Row row, Column column) {
        return LIST_MARKS
                .splitAsStream(optional(row, column))
                .filter(item -> !item.isEmpty())
                .toList();
    }

    private void claim(Column column, int position) {
        Integer other = positions.put(column, position);
        if (other != null) {
            throw new InvalidInputException(
                    column.name(),
                    "is in two columns, '" + header.cells().get(other) + "' and '"
                            + header.cells().get(position) + "'. Remove or rename one.");
        }
    }

    private static Reader open(Path file, @Nullable Charset encoding) throws IOException {
        return encoding == null
                ? new UnicodeReader(Files.newInputStream(file))
                : Files.newBufferedReader(file, encoding);
    }

    private static boolean names(List<String> cells, Column column) {
        return cells.stream().map(Sheet::word).anyMatch(column.names()::contains);
    }

    private static List<String> headerCells(String line, char separator) throws IOException {
        try (CSVParser parser = CSVParser.parse(line, format(separator))) {
            return parser.stream().findFirst().map(Sheet::cleaned).orElse(List.of());
        } catch (UncheckedIOException notWithThisSeparator) {
            return List.of();
        }
    }

    private static List<Row> body(Path file, Reader text, char separator, Row header) throws IOException {
        List<Row> rows = new ArrayList<>();
        long line = header.line() + 1;
        try (CSVParser parser = CSVParser.parse(text, format(separator))) {
            for (Iterator<CSVRecord> records = parser.iterator(); records.hasNext(); ) {
                List<String> cells = cleaned(records.next());
                if (!cells.isEmpty() && !cells.equals(header.cells())) {
                    rows.add(new Row(line, cells));
                }
                line = header.line() + parser.getCurrentLineNumber() + 1;
            }
        } catch (UncheckedIOException fault) {
            if (fault.getCause() instanceof CSVException) {
                throw new InvalidInputException(
                        "", "line " + line + " of " + file + " has a stray quote. Close it, or double it.");
            }
            throw fault.getCause();
        }
        return rows;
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
        List<String> cells = record.stream()
                .map(cell -> SPACES.matcher(cell).replaceAll(" ").strip())
                .toList();
        int width = cells.size();
        while (width > 0 && cells.get(width - 1).isEmpty()) {
            width--;
        }
        return cells.subList(0, width);
    }

    private static String word(String name) {
        return NOT_A_WORD.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
    }
}
