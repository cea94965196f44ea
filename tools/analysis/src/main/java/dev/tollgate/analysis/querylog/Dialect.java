package dev.tollgate.analysis.querylog;

import java.util.List;
import org.apache.commons.csv.CSVFormat;

/**
 * How the text of a file is cut into rows and cells.
 *
 * @param quoted whether quotes may enclose a cell, as in RFC 4180. If not, a quote is text, and each line is a row.
 */
record Dialect(char separator, boolean quoted) {
    static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

    CSVFormat format() {
        return CSVFormat.RFC4180
                .builder()
                .setDelimiter(separator)
                .setQuote(quoted ? Character.valueOf('"') : null)
                .setIgnoreSurroundingSpaces(true)
                .get();
    }

    Dialect unquoted() {
        return new Dialect(separator, false);
    }

    /** Slurm and databases put tabs or bars between cells and quote nothing, while spreadsheets quote with any separator. */
    boolean isOftenUnquoted() {
        return separator == '\t' || separator == '|';
    }

    /**
     * People and spreadsheets leave out the empty cells that end a row. Programs do not, so in their files a short row
     * is a piece of one that a line break has cut.
     */
    boolean allowsShortRows() {
        return quoted && separator != '|';
    }

    /**
     * Whether a row that was read with quotes may really be other cells or several rows, whose text happens to have quotes.
     *
     * @param leastWidth the fewest cells that a readable row can have
     */
    boolean mayHaveJoined(List<String> cells, int leastWidth) {
        if (isOftenUnquoted() && cells.stream().anyMatch(cell -> cell.indexOf(separator) >= 0)) {
            return true;
        }
        List<String> lines =
                String.join(String.valueOf(separator), cells).lines().toList();
        int whole = Math.min(leastWidth, cells.size());
        return lines.size() > 1 && width(lines.get(0)) >= whole && width(lines.get(lines.size() - 1)) >= whole;
    }

    private long width(String line) {
        return 1 + line.chars().filter(next -> next == separator).count();
    }
}
