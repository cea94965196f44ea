package dev.tollgate.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UserInputTest {
    private static final String QUERY = """
            {"id": "q@fra", "duration_s": 60, "labels": {"team": "a"}, "result_site": "fra", "tenant": "t",
             "inputs": [{"name": "n", "sites": ["fra", "ams"], "gb": 40, "cores": 64, "output_gb": 0.5}]}""";
    private static final String YAML_QUERY = """
            id: q@fra
            duration_s: 60
            inputs:
              - {sites: [fra, ams], gb: 40, cores: 64}
            """;
    private static final List<String> SPLINTERS = List.of(
            "",
            "null",
            "\"",
            "{",
            "}",
            "[",
            "]",
            ",",
            ":",
            "-",
            "e999",
            "\\",
            "\\u0000",
            "\\ud83d\\ude00",
            "é",
            "\uFEFF");

    @Property(seed = "7", tries = 3000)
    void aDamagedQueryIsRefusedClearlyOrIsStoredExactly(
            @ForAll @IntRange(max = 185) int at,
            @ForAll @IntRange(max = 5) int length,
            @ForAll @IntRange(max = 15) int splinter) {
        byte[] damaged = new StringBuilder(QUERY)
                .replace(at, at + length, SPLINTERS.get(splinter))
                .toString()
                .getBytes(UTF_8);
        try {
            Query query = Json.parse(damaged, Query.class);
            assertThat(Binary.decode(Binary.encode(query), Query.class)).isEqualTo(query);
        } catch (InvalidInputException fault) {
            assertThat(fault.getMessage()).doesNotContain("dev.tollgate", "java.", "Feature");
        }
    }

    @Property(seed = "7", tries = 200)
    void aListIsCutIntoItsEntries(@ForAll @Size(max = 8) List<String> texts, @ForAll int number) {
        List<Object> entries = List.of(texts, Map.of("a", texts), number, texts.toString(), true);
        byte[] json = ("\uFEFF " + Json.text(Map.of("ops", entries)) + "\r\n").getBytes(UTF_8);
        assertThat(JsonList.split(json, "ops", 5))
                .containsExactlyElementsOf(entries.stream().map(Json::bytes).toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\ud800x", "\\uDC00", "x\\ud83d", "\\ud83d\\ude00", "\\\\udder"})
    void noEscapeInOneEntrysFieldNameFailsTheList(String name) {
        String entry = "{\"" + name + "\": 1}";
        assertThat(JsonList.split(("{\"ops\": [" + entry + ", {}]}").getBytes(UTF_8), "ops", 5))
                .containsExactly(entry.getBytes(UTF_8), "{}".getBytes(UTF_8));
    }

    @ParameterizedTest
    @ValueSource(strings = {"max_usd", "value", "lease_s", "single_site"})
    void aBlankIsNotAMissingValue(String field) {
        for (String blank : List.of("", " ")) {
            String query = QUERY.replace("\"labels\"", "\"%s\": \"%s\", \"labels\"".formatted(field, blank));
            assertThatThrownBy(() -> Json.parse(query.getBytes(StandardCharsets.UTF_8), Query.class))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContaining(field);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"-1", "1e10", "null", "\"8 GB\"", "\"NaN\"", "[1]"})
    void aBadAmountOfAResourceNamesItsField(String amount) {
        String query = QUERY.replace("\"gb\"", "\"resources\": {\"gpus\": %s}, \"gb\"".formatted(amount));
        assertThatThrownBy(() -> Json.parse(query.getBytes(UTF_8), Query.class))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith("inputs[0].resources.gpus");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{gpus: 1.5} | whole_resources: [gpus] | sites[0].resources.gpus",
                "{gpus: 1} | whole_resources: [gpu] | whole_resources",
                "{gpus: 1} | tenants: [{name: t, max_resources: {gpu: 1}}] | tenants[0].max_resources.gpu",
                "{gpus: -1} | links: [] | sites[0].resources.gpus",
                "{a/b: 1} | links: [] | sites[0].resources",
                "{fra: 1} | links: [] | sites[0].name",
                "{a: 1, b: 1, c: 1, d: 1, e: 1, f: 1, g: 1, h: 1, i: 1} | links: [] | sites[0].resources"
            })
    void aTopologyWithBadResourcesNamesTheField(String resources, String more, String field) {
        String topology = "sites: [{name: fra, region: r, servers: 1, cores_per_server: 1, resources: %s}]%n%s"
                .formatted(resources, more);
        assertThatThrownBy(() -> Documents.parse(topology.getBytes(UTF_8), Topology.class))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(field + ":");
    }

    @Test
    void aYamlKeyWithNoValueIsAMissingOne(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("query.yaml"), YAML_QUERY + "max_usd:\n");
        assertThat(Documents.read(file, Query.class).maxUsd()).isNull();
    }

    @Test
    void twoTenantsMayNotShareTheEmptyName() {
        String topology = """
                {"sites": [{"name": "a", "region": "r", "servers": 1, "cores_per_server": 1}], "links": [],
                 "tenants": [{"name": "", "max_cores": 1}, {"name": ""}]}""";
        Topology stored = Json.parse(topology.getBytes(StandardCharsets.UTF_8), Topology.class);
        assertThatThrownBy(() -> ClusterConfig.found(stored)).hasMessageContaining("empty name");
    }

    @Test
    void halfACharacterCanNeitherBeStoredNorBreakAFrame() {
        assertThatThrownBy(
                        () -> Json.parse(QUERY.replace("\"a\"", "\"\\ud83d\"").getBytes(UTF_8), Query.class))
                .hasMessageStartingWith("labels.team:");
        assertThat(Binary.decode(Binary.encode("unknown site " + (char) 0xd83d), String.class))
                .isEqualTo("unknown site \uFFFD");
    }

    @Test
    void brokenYamlIsNamedByItsOwnLine() {
        assertThatThrownBy(() -> Documents.parse("id: a\n\n\tduration_s: 4\n".getBytes(UTF_8), Query.class))
                .hasMessageStartingWith("cannot be read at line 3, column 1: found character '\\t(TAB)'")
                .hasMessageNotContaining("'reader'");
        assertThatThrownBy(() ->
                        Documents.parse("id: a\ninputs:\n  - sites: [a\n    gb: 4\n".getBytes(UTF_8), Query.class))
                .hasMessageContaining("at line 4, column 7: expected ',' or ']'")
                .hasMessageNotContaining("'reader'");
    }

    @Test
    void aWholeNumberMayHaveAPointButNoFraction() {
        String site = "{\"name\": \"a\", \"region\": \"r\", \"servers\": %s, \"cores_per_server\": 32}";
        assertThat(Documents.parse(site.formatted("300.0").getBytes(UTF_8), Site.class))
                .isEqualTo(new Site("a", "r", 300, 32));
        for (String bad : List.of("300.5", "1e30")) {
            assertThatThrownBy(() -> Documents.parse(site.formatted(bad).getBytes(UTF_8), Site.class))
                    .hasMessage("servers: has the wrong form. Give a whole number.");
        }
    }

    @Test
    void aPastedDocumentReadsLikeACleanOne(@TempDir Path folder) throws IOException {
        Query clean = parseQuery(YAML_QUERY);
        for (String pasted : List.of(
                YAML_QUERY.replace("id: ", "id:\u00A0"),
                YAML_QUERY.replace("duration_s: ", "duration_s:\u202F"),
                YAML_QUERY.replace("  ", "\u00A0\u00A0"),
                YAML_QUERY.replace("\n", "\u00A0\r\n"),
                YAML_QUERY.replace(' ', '\u00A0'),
                "```yaml\r\n" + YAML_QUERY + "```\r\n")) {
            assertThat(parseQuery(pasted)).isEqualTo(clean);
            assertThat(Documents.read(Files.writeString(folder.resolve("query.yaml"), pasted), Query.class))
                    .isEqualTo(clean);
        }
        for (String pasted : List.of(
                "\u00A0" + QUERY.replace(' ', '\u00A0'), "\uFEFF// A note.\n" + QUERY, "```json\n" + QUERY + "\n```")) {
            assertThat(parseQuery(pasted)).isEqualTo(parseQuery(QUERY));
        }
    }

    @Test
    void aPastedDocumentsOwnFaultIsTheOneNamed() {
        String pasted = "```\n" + YAML_QUERY.replace(' ', '\u00A0');
        assertThatThrownBy(() -> parseQuery(pasted.replace("60", "soon")))
                .hasMessage("duration_s: has the wrong form. Give a number.");
        assertThatThrownBy(() -> parseQuery(pasted.replace("duration_s", "\tduration_s")))
                .hasMessageContaining("line 3");
    }

    @Test
    void aSoundDocumentKeepsItsNonBreakingSpaces() {
        assertThat(parseQuery(YAML_QUERY + "labels: {team: a\u00A0b}").labels()).containsEntry("team", "a\u00A0b");
    }

    @Test
    void aliasesCommentsAndTrailingCommasReadLikeAPlainFile() {
        String yaml = """
                sites:
                  - {name: "no", region: &home europe, servers: &many 300, cores_per_server: 32}
                  - {name: ams, region: *home, servers: *many, cores_per_server: 32}
                """;
        String json = """
                {"sites": [ // Two for now.
                  {"name": "no", "region": "europe", "servers": 300, "cores_per_server": 32},
                  {"name": "ams", "region": "europe", "servers": 300, "cores_per_server": 32},]}""";
        Topology expected = Documents.parse(json.getBytes(UTF_8), Topology.class);
        assertThat(Documents.parse(yaml.getBytes(UTF_8), Topology.class)).isEqualTo(expected);
        assertThat(Documents.parse(yaml.replace("\"", "").getBytes(UTF_8), Topology.class))
                .isEqualTo(expected);
    }

    private static Query parseQuery(String document) {
        return Documents.parse(document.getBytes(UTF_8), Query.class);
    }
}
