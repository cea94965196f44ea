package dev.tollgate.analysis.querylog;

import dev.tollgate.model.InvalidInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** The rows below a file's header, all cut into cells by one dialect. */
record Rows(Path file, @Nullable Charset encoding, Dialect dialect, long headerLine) {
    private static final Pattern ENCLOSED = Pattern.compile("\"[^\"]+\"");

    /**
     * The same rows, in the dialect that the whole file shows itself to have. A file that two dialects would cut in
     * different places is refused, since the wrong one would join the cells of different queries.
     */
    Rows withQuotingLearned(int leastWidth) throws IOException {
        AtomicLong doubtful = new AtomicLong();
        OptionalLong strayQuote = readUntilStrayQuote((cells, line) -> {
            if (doubtful.get() == 0 && dialect.mayHaveJoined(cells, leastWidth)) {
                doubtful.set(line);
            }
        });
        if (strayQuote.isPresent()) {
            return dialect.isOftenUnquoted() ? withQuotesAsText(strayQuote.getAsLong()) : this;
        }
        if (doubtful.get() > 0) {
            throw new InvalidInputException(
                    "",
                    "line " + doubtful + " of " + file + " has a quote that may enclose one cell, or may be text in"
                            + " several. If it encloses a cell, put quotes around a name in the header too, or import"
                            + " the log with --quotes enclose. If it is text, as in sacct's output, give --quotes text.");
        }
        return this;
    }

    /** A file that also encloses cells is refused, since {@code "ana"} and {@code ana} would become two tenants. */
    private Rows withQuotesAsText(long strayQuote) throws IOException {
        Rows plain = new Rows(file, encoding, dialect.unquoted(), headerLine);
        plain.forEach((cells, line) -> {
            if (cells.stream().anyMatch(ENCLOSED.asMatchPredicate())) {
                throw new InvalidInputException(
                        "",
                        "line " + line + " of " + file + " has quotes around a cell, but line " + strayQuote
                                + " has quotes that are text. Enclose that cell and double its quotes, or give"
                                + " --quotes text to keep every quote of a log.");
            }
        });
        return plain;
    }

    /** Gives each row's cells, and the line on which it begins. */
    void forEach(ObjLongConsumer<List<String>> each) throws IOException {
        OptionalLong strayQuote = readUntilStrayQuote(each);
        if (strayQuote.isPresent()) {
            throw new InvalidInputException(
                    "",
                    "line " + strayQuote.getAsLong() + " of " + file + " has a stray quote. Close it, or double it."
                            + " If this is a log that quotes no cells, give --quotes text.");
        }
    }

    static InvalidInputException notText(Path file, @Nullable Charset encoding) {
        return new InvalidInputException(
                "",
                file + " is not " + (encoding == null ? "Unicode" : encoding)
                        + " text. Save it as CSV UTF-8, or give import an encoding, such as --encoding windows-1252.");
    }

    /** Returns the line of the first row that breaks the rules of quoting, if one does. */
    private OptionalLong readUntilStrayQuote(ObjLongConsumer<List<String>> each) throws IOException {
        long line = headerLine + 1;
        try (BufferedReader text = TextFiles.open(file, encoding)) {
            for (int skipped = 0; skipped < headerLine; skipped++) {
                text.readLine();
            }
            CSVParser parser = CSVParser.parse(text, dialect.format());
            for (CSVRecord record : parser) {
                each.accept(List.of(record.values()), line);
                line = headerLine + parser.getCurrentLineNumber() + 1;
            }
            return OptionalLong.empty();
        } catch (UncheckedIOException fault) {
            if (fault.getCause() instanceof CSVException) {
                return OptionalLong.of(line);
            }
            if (fault.getCause() instanceof CharacterCodingException) {
                throw notText(file, encoding);
            }
            throw fault.getCause();
        }
    }
}
