package dev.tollgate.analysis.querylog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.analysis.querylog.Sheet.Column;
import dev.tollgate.analysis.querylog.Spelling.Quotes;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever its cells hold, a row is read as it was written, or is refused. */
class DialectsTest {
    private static final int FILES = 600;
    private static final List<String> NAMES = List.of("id", "first", "second", "third");
    private static final List<String> SPLINTERS = List.of("\"", "\"", "\"", "\"\"", "x", "y z", "'", "\\", "#", "é");
    private static final String TIMES = "2026-03-02T09:00:00|2026-03-02T09:10:00|01:00:00";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(chars = {',', ';', '\t', '|'})
    void quotedCellsReadBackTheSameOrTheFileIsRefused(char separator) throws IOException {
        Random random = new Random(separator);
        int read = 0;
        for (int round = 0; round < FILES; round++) {
            List<List<String>> rows = hostileRows(random, "" + separator, ",", "\n", "\r\n");
            Path file = write(rows.stream().map(DialectsTest::quoted).toList(), separator);
            assertThat(read(file, Quotes.ENCLOSE)).isEqualTo(cleaned(rows));
            List<List<String>> learned = readOrRefuse(file);
            if (learned != null) {
                assertThat(learned).as(Files.readString(file)).isEqualTo(cleaned(rows));
                read++;
            }
        }
        assertThat(read).isGreaterThan(FILES / 4);
    }

    @ParameterizedTest
    @ValueSource(chars = {'\t', '|'})
    void unquotedCellsNeverMoveToAnotherColumnOrRow(char separator) throws IOException {
        Random random = new Random(separator);
        int read = 0;
        for (int round = 0; round < FILES; round++) {
            List<List<String>> rows = hostileRows(random, "" + separator);
            List<List<String>> sound = cleaned(rows.stream()
                    .filter(row -> row.stream().allMatch(cell -> cell.indexOf(separator) < 0))
                    .toList());
            Path file = write(rows, separator);
            assertThat(read(file, Quotes.TEXT)).isEqualTo(sound);
            List<List<String>> learned = readOrRefuse(file);
            if (learned != null) {
                // A cell such as "x" is the same cell in both dialects, with or without its quotes.
                assertThat(withoutQuotes(learned)).as(Files.readString(file)).isEqualTo(withoutQuotes(sound));
                read++;
            }
        }
        assertThat(read).isGreaterThan(FILES / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"|", "\t", ",", ";"})
    void aSeparatorInAValueIsNoticedThoughTheLastCellIsEmpty(String separator) throws IOException {
        String log = "JobID|Start|End|cpu_s|tables|JobName|User|Comment\n1|" + TIMES + "|t|load|eu|ana|\n";
        Imported all = imported(log.replace("|", separator), null);
        assertThat(all.trace()).isEmpty();
        assertThat(all.faults()).singleElement().asString().contains("line 2 ", "9 cells", "header has 8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"|", "\t", ",", ";"})
    void quotesInTwoJobsNamesDoNotJoinTheJobs(String separator) throws IOException {
        String log = """
                JobID|JobName|User|Start|End|cpu_s|tables
                1|"nightly|ana|%1$s|t
                2|load|ben|%1$s|t
                3|rollup"|cy|%1$s|t
                """.formatted(TIMES).replace("|", separator);
        assertThatThrownBy(() -> imported(log, null)).hasMessageContainingAll("line 2 ", "--quotes text");
        assertThat(imported(log, Quotes.TEXT).trace())
                .extracting(line -> line.query().tenant())
                .containsExactly("ana", "ben", "cy");
    }

    @Test
    void quotesInTwoShortRowsDoNotJoinThem() {
        String log = """
                JobID|JobName|User|Start|End|cpu_s|tables|Comment
                1|"nightly|ana|%1$s|t
                2|rollup"|cy|%1$s|t
                """.formatted(TIMES).replace("|", ",");
        assertThatThrownBy(() -> imported(log, null)).hasMessageContainingAll("line 2 ", "--quotes text");
    }

    @Test
    void quotesDoNotJoinAShortRowToALongerOne() {
        String log = """
                JobID|JobName|User|Start|End|cpu_s|tables|Comment
                1|"nightly|ana|%1$s|t
                2|rollup"|cy|%1$s|t|again
                """.formatted(TIMES).replace("|", ",");
        assertThatThrownBy(() -> imported(log, null)).hasMessageContainingAll("line 2 ", "--quotes text");
    }

    @Test
    void aFileThatUsesQuotesBothToEncloseAndAsTextIsRefused() throws IOException {
        String log = """
                id|start|end|cpu_s|tables|user
                1|%1$s|t|"ana"
                2|%1$s|"lake"."orders"|ana
                """.formatted(TIMES).replace('|', '\t');
        assertThatThrownBy(() -> imported(log, null)).hasMessageContainingAll("line 2 ", "line 3 ", "--quotes text");
        assertThat(imported(log, Quotes.TEXT).trace()).hasSize(2);
    }

    @Test
    void aRunningJobIsLeftOutThoughTheFileHasAColumnOfDurations() throws IOException {
        Imported all = imported("""
                JobID|Start|End|cpu_s|tables|duration_s
                1|2026-03-02T09:04:00|Unknown|00:00:10|t|
                2|2026-03-02T09:04:00|Unknown|00:00:10|t|5
                """, null);
        assertThat(all.faults()).isEmpty();
        assertThat(all.trace()).hasSize(1);
        assertThat(all.leftOut()).isEqualTo(Map.of("still running", 1L));
    }

    @Test
    void aJobThatALineBreakHasCutIsRefusedInBothPieces() throws IOException {
        Imported all = imported("JobID|Start|End|cpu_s|tables|JobName|User\n1|" + TIMES + "|t|two\nlines|ana\n", null);
        assertThat(all.trace()).isEmpty();
        assertThat(all.faults()).hasSize(2).allMatch(fault -> fault.contains("line breaks"));
    }

    @Test
    void aDatabasesQuotedNamesAreReadBetweenTabs() throws IOException {
        String log = "id|start|end|cpu_s|tables\n1|" + TIMES + "|\"lake\".\"orders\"\n";
        assertThat(imported(log.replace('|', '\t'), null).firstInputs().get(0).name())
                .isEqualTo("lake.orders");
    }

    @Test
    void aQuotedHeaderShowsThatQuotesEncloseCells() throws IOException {
        String log = "\"id\"|start|end|cpu_s|tables|user\n1|" + TIMES + "|\"a|b\"|ana\n";
        assertThat(imported(log, null).firstInputs()).hasSize(2);
    }

    @Test
    void jobsThatHaveNotStartedOrEndedAreLeftOutAndCounted() throws IOException {
        Imported all = imported("""
                JobID|Start|End|cpu_s|tables
                1|%s|t
                2|None|2026-03-02T09:04:00|00:00:00|t
                3|Unknown|Unknown|00:00:00|t
                4|2026-03-02T09:04:00|Unknown|00:00:00|t
                """.formatted(TIMES), null);
        assertThat(all.faults()).isEmpty();
        assertThat(all.trace()).hasSize(1);
        assertThat(all.leftOut()).isEqualTo(Map.of("never started", 2L, "still running", 1L));
    }

    private static List<List<String>> hostileRows(Random random, String... marks) {
        List<String> splinters =
                Stream.concat(SPLINTERS.stream(), Stream.of(marks)).toList();
        List<List<String>> rows = new ArrayList<>();
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
            List<String> row = new ArrayList<>(List.of("row" + count));
            while (row.size() < NAMES.size()) {
                row.add(random.ints(random.nextInt(3), 0, splinters.size())
                        .mapToObj(splinters::get)
                        .collect(Collectors.joining()));
            }
            rows.add(row);
        }
        return rows;
    }

    private static List<String> quoted(List<String> row) {
        return row.stream()
                .map(cell -> cell.matches("[\\w ]*") ? cell : '"' + cell.replace("\"", "\"\"") + '"')
                .toList();
    }

    private static List<List<String>> cleaned(List<List<String>> rows) {
        return rows.stream()
                .map(row -> row.stream()
                        .map(cell -> cell.replace('\t', ' ').strip())
                        .toList())
                .toList();
    }

    private static String withoutQuotes(List<List<String>> rows) {
        return rows.toString().replace("\"", "");
    }

    private Path write(List<List<String>> rows, char separator) throws IOException {
        return Files.write(
                folder.resolve("rows.txt"),
                IntStream.rangeClosed(0, rows.size())
                        .mapToObj(line -> String.join("" + separator, line == 0 ? NAMES : rows.get(line - 1)))
                        .toList());
    }

    private static @Nullable List<List<String>> readOrRefuse(Path file) throws IOException {
        try {
            return read(file, null);
        } catch (InvalidInputException refused) {
            assertThat(refused).hasMessageMatching("line \\d+ of .*--quotes.*");
            return null;
        }
    }

    /** The rows that are not refused one by one. */
    private static List<List<String>> read(Path file, @Nullable Quotes quotes) throws IOException {
        List<Column> columns = NAMES.stream().map(Column::of).toList();
        Sheet sheet =
                Sheet.open(file, null, quotes, columns.stream().map(List::of).toList(), List.of());
        List<List<String>> rows = new ArrayList<>();
        sheet.forEachRow(row -> {
            if (sheet.fitsHeader(row)) {
                rows.add(columns.stream()
                        .map(column -> sheet.optional(row, column))
                        .toList());
            }
        });
        return rows;
    }

    private Imported imported(String log, @Nullable Quotes quotes) throws IOException {
        return Imported.of(
                Files.writeString(folder.resolve("sacct.txt"), log),
                new Spelling(null, null, null, ZoneOffset.UTC, quotes),
                new Catalog(List.of(new Catalog.Table("*", List.of("fra"), 1, null))),
                TeamsFile.NONE,
                folder);
    }
}
