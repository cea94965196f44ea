package dev.tollgate.spark.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tollgate.spark.PlacementException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FoldersTest {
    private static final List<String> FRA = List.of("fra");
    private static final List<String> EUROPE = List.of("fra", "ams");

    private final Folders folders = new Folders(
            List.of(
                    new Folder("open", "file:/open/", FRA, null, false),
                    new Folder("inner", "file:/open/inner/", FRA, FRA, false),
                    new Folder("abroad", "file:/open/mixed/origin=iad/", List.of("iad"), null, false),
                    new Folder("copied", "file:/copied/", List.of("fra", "iad"), null, false),
                    new Folder("europe", "file:/europe/", FRA, EUROPE, false),
                    new Folder("counted", "file:/counted/", FRA, EUROPE, true),
                    new Folder("silent", "file:/europe/silent/", FRA, null, false),
                    new Folder("lax", "file:/europe/lax/", FRA, List.of("fra", "iad"), true),
                    new Folder("part", "file:/loose/origin=fra/", FRA, FRA, false)),
            "fra");

    @ParameterizedTest
    @CsvSource({"/open/a, open", "/open/inner/a, inner", "/open/innermost, open", "file:///europe/a, europe"})
    void aFileIsInTheInnermostFolder(String file, String folder) {
        assertThat(folders.of(new Path(file)).name()).isEqualTo(folder);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /open    | /open/t       |
            /open    | /europe/t     |
            /open    | /loose        |
            /europe  | /europe/t     |
            /europe  | /open/inner/t |
            /counted | /europe/t     |
            /counted | /counted/t    |
            /open    | /elsewhere    | does not know at which site
            /open    | /copied/t     | is kept at [fra, iad]
            /open    | /open/mixed   | is kept at [iad]
            /europe  | /open/t       | rules are looser
            /europe  | /counted/t    | rules are looser
            /europe  | /loose        | does not know at which site
            /open/inner | /europe/t  | rules are looser
            /europe/silent | /open/t | rules are looser
            /europe | /europe/silent |
            /europe | /europe/lax    |
            """)
    void rowsAreWrittenOnlyWhereTheirRulesStillHold(String source, String table, String refusal) {
        Residency rows = Residency.of(folders.of(new Path(source)));
        if (refusal == null) {
            assertThatCode(() -> folders.checkWrite(new Path(table), rows)).doesNotThrowAnyException();
        } else {
            assertThatThrownBy(() -> folders.checkWrite(new Path(table), rows)).hasMessageContaining(refusal);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /open/mixed/*                     | true
            /open/mixed/origin=*/part-*       | true
            /open/{a,mixed/origin=iad}/b      | true
            /open/mixed                       | true
            /open/mixed/origin=fra            | false
            /open/mixed/*.csv                 | false
            /copied/*                         | true
            """)
    void anRddIsRefusedIfItsPatternCouldMatchAbroad(String pattern, boolean refused) {
        assertThat(
                        catchThrowable(() -> folders.checkRddPath(new Path(pattern), new Configuration()))
                                instanceof PlacementException)
                .isEqualTo(refused);
    }

    @ParameterizedTest
    @CsvSource({
        "/lake/t, /lake/t",
        "/lake/t/origin=sin/day=1, /lake/t",
        "/lake/*/t, /lake",
        "'/lake/t/{a,b}/c', /lake/t"
    })
    void aPartitionOrPatternBelongsToTheTableAboveIt(String path, String table) {
        assertThat(Scan.tableOf(new Path(path))).isEqualTo(new Path(table));
    }

    @Test
    void aFolderHasTheRulesOfThoseAroundItToo() {
        assertThat(folders.residencyUnder(new Path("/europe/silent/a")).sites()).isEqualTo(EUROPE);
        Residency both = Residency.of(folders.of(new Path("/europe/lax/a")));
        assertThat(both.sites()).isEqualTo(FRA);
        assertThat(both.ofAggregates().sites()).isEqualTo(EUROPE);
    }
}
