package dev.tollgate.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Input;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.yaml.snakeyaml.DumperOptions;

class YamlTest {
    private static final String ESTATE = """
            # Two sites.
            sites:
              - &big {name: fra, region: eu, servers: 300, cores_per_server: 32}
              - <<: *big
                name: "ams"
            links:
              - {a: fra, b: ams, gbps: 40, usd_per_gb: 0.02, rtt_ms: 8}
            """;
    private static final List<String> SPLINTERS = List.of(
            "",
            " ",
            "\n",
            "\t",
            "&big ",
            "*big",
            "<<: ",
            "[",
            "]",
            "{",
            "}",
            ",",
            ": ",
            "- ",
            "? ",
            "|",
            ">",
            "'",
            "\"",
            "#",
            "---\n",
            "...\n",
            "!!",
            "!x ",
            "%TAG ",
            "\"\\U99999999\"",
            "\"\\ud800\"",
            "0",
            "e999",
            "~",
            "\0",
            "😀");

    @Test
    void numbersAreDecimalOrRefused() {
        assertThat(parse("name: 010\nregion: 1.10\nservers: 010\ncores_per_server: 1_000", Site.class))
                .isEqualTo(new Site("010", "1.10", 10, 1000));
        assertThat(parse("a: no\nb: 1e3\ngbps: 040\nusd_per_gb: .5\nrtt_ms: +1e1", Link.class))
                .isEqualTo(new Link("no", "1e3", 40, 0.5, 10));
        for (String doubtful : List.of("1d", "2f", "0x10", "0o10", "0b1", "1:30", "0x1p3", "1,5", ".inf", "NaN")) {
            assertThatThrownBy(() -> parse("sites: [a]\ncores: 1\ngb: " + doubtful, Input.class))
                    .hasMessage("gb: has the wrong form. Give a number.");
            assertThatThrownBy(() -> parse("{\"gb\": \"" + doubtful + "\"}", Input.class))
                    .hasMessage("gb: has the wrong form. Give a number.");
        }
        assertThat(parse("sites: [a]\ncores: 1\ngb: 1\nsplittable: No", Input.class)
                        .splittable())
                .isFalse();
    }

    @Test
    void ownFieldsOverrideMergedOnesAndEarlierMergesLaterOnes() {
        String yaml = """
                sites:
                  - &big {name: fra, region: eu, servers: 300, cores_per_server: 32}
                  - &ams {<<: *big, name: ams}
                  - &small {name: mad, servers: 3, <<: *ams}
                  - {<<: [*small, *big], name: lis}
                """;
        assertThat(parse(yaml, Topology.class).sites())
                .containsExactly(
                        new Site("fra", "eu", 300, 32),
                        new Site("ams", "eu", 300, 32),
                        new Site("mad", "eu", 3, 32),
                        new Site("lis", "eu", 3, 32));
    }

    @Test
    void whatWouldBeDroppedUnsaidIsRefused() {
        Map.of(
                        ESTATE + "links: []",
                        "line 8, column 1: the field \"links\" is given twice",
                        ESTATE + "---\nsites: []",
                        "line 9, column 1: a second document",
                        ESTATE.replace("eu", "!env REGION"),
                        "the tag !env",
                        ESTATE.replace("*big", "*huge"),
                        "the anchor &huge",
                        ESTATE.replace("*big", "big"),
                        "<< takes a mapping")
                .forEach((yaml, problem) ->
                        assertThatThrownBy(() -> parse(yaml, Topology.class)).hasMessageContaining(problem));
        assertThat(parse("---\n" + ESTATE + "---\n", Topology.class)).isEqualTo(parse(ESTATE, Topology.class));
    }

    @Test
    void aLargeCatalogIsRead() {
        String yaml = IntStream.range(0, 60_000)
                .mapToObj(table -> "  - {name: hive.sales.orders_" + table + ", sites: [fra, iad], gb: 120} # 😀\n")
                .collect(Collectors.joining("", "tables:\n", ""));
        assertThat(parse(yaml, Catalog.class).tables()).hasSize(60_000);
    }

    /** Each of these took minutes, or all memory. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anOutsizedDocumentIsRefusedBeforeItIsRead() {
        String word = "x".repeat(15 << 20);
        StringBuilder bomb = new StringBuilder("a0: &a0 [x, x]\n");
        for (int level = 1; level < 30; level++) {
            bomb.append("a%d: &a%d [*a%d, *a%d, *a%d]\n".formatted(level, level, level - 1, level - 1, level - 1));
        }
        Map.of(
                        "sites: " + word,
                        "characters",
                        "sites: '" + word + "'",
                        "characters",
                        "sites: |\n  " + word,
                        "characters",
                        "#" + word,
                        "characters",
                        "sites: a" + word.replace('x', ' ') + "b",
                        "characters",
                        "sites: " + word.replace("xx", "x "),
                        "characters",
                        "sites: " + word.replace('x', '['),
                        "nested",
                        bomb.toString(),
                        "aliases")
                .forEach((yaml, problem) ->
                        assertThatThrownBy(() -> parse(yaml, Topology.class)).hasMessageContaining(problem));
    }

    @Property(seed = "5", tries = 300)
    void anyTextThatAYamlLibraryWritesIsReadBack(
            @ForAll @Size(max = 6) Map<@StringLength(max = 20) String, @StringLength(max = 200) String> labels,
            @ForAll DumperOptions.FlowStyle style) {
        DumperOptions options = new DumperOptions();
        options.setDefaultFlowStyle(style);
        options.setNonPrintableStyle(DumperOptions.NonPrintableStyle.ESCAPE);
        String written = new org.yaml.snakeyaml.Yaml(options).dump(Map.of("labels", labels));
        String yaml = "id: q\nduration_s: 1\ninputs: [{sites: [a], gb: 1, cores: 1}]\n<<:\n" + written.indent(2);
        assertThat(parse(yaml, Query.class).labels()).isEqualTo(labels);
    }

    @Test
    void aDamagedDocumentIsReadOrRefusedClearly() {
        Random random = new Random(11);
        int read = 0;
        for (int round = 0; round < Integer.getInteger("fuzz.rounds", 5000); round++) {
            StringBuilder damaged = new StringBuilder(ESTATE);
            for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
                int at = random.nextInt(damaged.length());
                damaged.replace(at, at + random.nextInt(4), SPLINTERS.get(random.nextInt(SPLINTERS.size())));
            }
            try {
                Topology topology = parse(damaged.toString(), Topology.class);
                assertThat(Json.parse(Json.bytes(topology), Topology.class)).isEqualTo(topology);
                read++;
            } catch (InvalidInputException fault) {
                assertThat(fault.getMessage()).as("%s", damaged).doesNotContain("dev.tollgate", "java.", "snakeyaml");
            }
        }
        assertThat(read).isPositive();
    }

    private static <T> T parse(String document, Class<T> type) {
        return Documents.parse(document.getBytes(UTF_8), type);
    }
}
