package dev.tollgate.analysis.usage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.usage.UsageRow;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UsageTextTest {
    @Test
    void joinersAreKeptAndOtherHiddenCharactersAreNot() throws IOException {
        List<UsageRow> rows = List.of(new UsageRow(
                "tenant",
                "a\u200Cb\u200Dc\u202E",
                null,
                1,
                0,
                0,
                0,
                0,
                null,
                null,
                Map.of(),
                null,
                null,
                null,
                0,
                null,
                Map.of()));
        assertThat(UsageText.csv(rows, false)).contains("a\u200Cb\u200Dc\uFFFD");
    }

    @Test
    void aLabelStaysText() throws IOException {
        List<UsageRow> rows = List.of(new UsageRow(
                "label:a;=b", null, null, 1, 0, 0, 0, 0, null, null, Map.of(), null, "=1\033", 2.0, 0, null, Map.of()));
        assertThat(UsageText.csv(rows, true)).contains("\"label:a;'=b\"", "\"'=1\uFFFD\",2.000000");
        assertThat(UsageText.table("label:a", rows))
                .contains("cores' USD", "2.00")
                .doesNotContain("\033");
    }

    @Test
    void eachNamedResourceGetsAColumn() throws IOException {
        List<UsageRow> rows = List.of(new UsageRow(
                "tenant",
                "ml",
                null,
                1,
                0,
                0,
                0,
                0,
                null,
                null,
                Map.of(),
                null,
                null,
                null,
                0,
                null,
                Map.of("gpus", 6.5)));
        assertThat(UsageText.csv(rows, false)).contains("\"measured_gb\",\"resource_hours.gpus\"\r\n", ",6.500000\r\n");
        assertThat(UsageText.table("tenant", rows)).contains("hours of gpus", "6.50");
    }

    @Test
    void aTenantsNameStaysText() throws IOException {
        List<UsageRow> rows = List.of(" =1+1", "x;@SUM(A1)", "a\"b\n\033[2J", "data-eng").stream()
                .map(name -> new UsageRow(
                        "tenant", name, null, 1, 0, 0, 0, 1e-4, null, null, Map.of(), null, null, null, 0, null,
                        Map.of()))
                .toList();
        assertThat(UsageText.csv(rows, false))
                .contains("\"' =1+1\"", "\"x;'@SUM(A1)\"", "\"a\"\"b\uFFFD\uFFFD[2J\"", "\"data-eng\"", ",0.000100,");
        assertThat(UsageText.table("tenant", rows)).hasLineCount(5).doesNotContain("\033");
    }
}
