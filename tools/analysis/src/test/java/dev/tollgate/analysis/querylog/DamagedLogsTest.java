package dev.tollgate.analysis.querylog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Seeded fuzzing of the readers. {@code -Dfuzz.rounds=N} runs longer. */
class DamagedLogsTest {
    private static final Path EXAMPLES = Path.of("../../examples/import");
    private static final List<String> SPLINTERS = List.of(
            "",
            " ",
            ",",
            ";",
            "\"",
            "\n",
            "\r",
            "\t",
            "-",
            "+",
            ".",
            ":",
            "/",
            "0",
            "9999999999",
            "e99",
            "E-99",
            "T",
            "Z",
            "PM",
            "{",
            "}",
            "[",
            "]",
            "null",
            "\\",
            "\0",
            "\uFEFF",
            "*",
            "#",
            "$",
            "@",
            "é");
    private static final List<String> TIME_FORMS = List.of(
            "uuuu-MM-dd'T'HH:mm:ss.SSSXXX",
            "uuuu-MM-dd HH:mm:ss.SSSSSS xx",
            "uuuu/M/d H:mm:ss,SSS XXX",
            "dd.MM.uuuu HH:mm:ss.SSS XXX",
            "M/d/uuuu h:mm:ss.SSS a XXX",
            "d/M/uuuu HH:mm:ss.SSS XXX",
            "MMM d, uuuu, h:mm:ss.SSS a XXX");

    @TempDir
    Path folder;

    @Test
    void aDamagedFileIsReadOrRefusedClearly() throws IOException {
        Catalog catalog = CatalogFile.read(EXAMPLES.resolve("catalog.yaml"), Spelling.LEARNED);
        Random random = new Random(17);
        for (String name : List.of("queries.csv", "trino-events.jsonl", "catalog.csv")) {
            String sound = Files.readString(EXAMPLES.resolve(name));
            int refused = 0;
            for (int round = 0; round < Integer.getInteger("fuzz.rounds", 400); round++) {
                StringBuilder damaged = new StringBuilder(sound);
                for (int edits = 1 + random.nextInt(6); edits > 0; edits--) {
                    int at = random.nextInt(damaged.length());
                    damaged.replace(at, at + random.nextInt(4), SPLINTERS.get(random.nextInt(SPLINTERS.size())));
                }
                List<String> faults = faults(Files.write(folder.resolve(name), List.of(damaged)), catalog);
                assertThat(String.join("\n", faults)).as("%s", damaged).doesNotContain("dev.tollgate", "java.");
                refused += faults.size();
            }
            assertThat(refused).isPositive();
        }
    }

    @Test
    void rowsInAnyOrderGiveOneTraceAndEachIsAccountedFor() throws IOException {
        List<String> rows = new ArrayList<>(IntStream.range(0, 600)
                .mapToObj(row -> "q" + row % 500 + "," + (1_773_738_000 + row % 500) + ",1,1,hive.web.x")
                .toList());
        Collections.shuffle(rows, new Random(3));
        rows.add(0, "id,start,duration_s,cpu_s,tables");
        Imported all = Imported.of(
                Files.write(folder.resolve("a.csv"), rows),
                CatalogFile.read(EXAMPLES.resolve("catalog.yaml"), Spelling.LEARNED),
                TeamsFile.NONE,
                folder);

        assertThat(all.trace())
                .hasSize(500)
                .allMatch(line -> line.query().id().equals("q" + (int) line.atS() + "@fra"));
        assertThat(all.leftOut()).containsEntry("logged twice", 100L);
        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("a.csv", "imported.jsonl");
    }

    @Property(seed = "9")
    void aTimeIsReadRightOrRefusedAsAmbiguous(
            @ForAll @LongRange(min = 1_000_000_000_000L, max = 7_000_000_000_000L) long millis,
            @ForAll @IntRange(min = -48, max = 56) int quarterHours,
            @ForAll @IntRange(max = 6) int form) {
        Instant instant = Instant.ofEpochMilli(millis);
        String text = DateTimeFormatter.ofPattern(TIME_FORMS.get(form), Locale.US)
                .format(instant.atOffset(ZoneOffset.ofTotalSeconds(900 * quarterHours)));
        Times times = new Times(Spelling.LEARNED);
        times.learn(text);
        assertThat(times.instant("start", "" + millis)).isEqualTo(instant);
        assertThat(times.instant("start", millis + "000")).isEqualTo(instant);
        try {
            assertThat(times.instant("start", text)).isEqualTo(instant);
        } catch (InvalidInputException refused) {
            assertThat(text).matches("(\\d|1[0-2])/(\\d|1[0-2])/.*");
        }
    }

    /** Each was once read as another time, or crashed. */
    @Test
    void aTimeThatCannotBeIsRefused() {
        for (String text : List.of("9999999999", "2026-03-17 24:00", "+999999999-01-01 00:00", "1/1/2026 x 09:00")) {
            assertThatThrownBy(() -> new Times(Spelling.LEARNED).instant("start", text))
                    .isInstanceOf(InvalidInputException.class);
        }
    }

    private List<String> faults(Path file, Catalog catalog) throws IOException {
        try {
            if (file.endsWith("catalog.csv")) {
                assertThat(CatalogFile.read(file, Spelling.LEARNED).tables()).isNotEmpty();
                return List.of();
            }
            return Imported.of(file, catalog, TeamsFile.NONE, folder).faults();
        } catch (InvalidInputException fault) {
            return List.of(String.valueOf(fault.getMessage()));
        }
    }
}
