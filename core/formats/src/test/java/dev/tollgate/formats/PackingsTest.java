package dev.tollgate.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

class PackingsTest {
    @Property(seed = "3", tries = 300)
    void aPlacementComesBackExactly(
            @ForAll @Size(max = 40) List<String> names,
            @ForAll Map<String, Long> amounts,
            @ForAll double number,
            @ForAll int input) {
        Placement placement = new Placement(
                List.of(new Placement.Part(input, number, "fra", names, List.of("fra"))),
                new Placement.Reserved(amounts, Map.of()),
                number / 3);

        Placement read = Binary.decode(Binary.encode(placement), Placement.class);
        assertThat(read).isEqualTo(placement).hasSameHashCodeAs(placement);
        assertThat(placement).isEqualTo(read);
        assertThat(Json.text(read)).isEqualTo(Json.text(placement));
    }

    @Property(seed = "3", tries = 300)
    void aQueryComesBackExactly(
            @ForAll @StringLength(min = 1, max = 300) String text,
            @ForAll @DoubleRange(min = 1, max = 1e4) double number,
            @ForAll boolean flag) {
        List<String> sites = flag ? List.of("ams", "fra") : null;
        Input input =
                new Input(text, List.of("lon"), number / 3, number / 7, number / 9, flag, flag ? null : text, sites);
        Query query = Query.builder(
                        "q@fra",
                        number,
                        List.of(input.withDays(flag ? (int) number : null), Input.of(List.of("sin"), 1, 2)))
                .value(number + 1)
                .tenant(text)
                .labels(Map.of(text, "a", "b" + text, text))
                .resultSite("fra")
                .maxWaitS(number + 2)
                .maxUsd(flag ? number / 11 : null)
                .leaseS(number + 3)
                .computeSites(sites)
                .singleSite(flag)
                .build();

        assertThat(Binary.decode(Binary.encode(query), Query.class)).isEqualTo(query);
    }

    @Example
    void whetherAQueryCanSlowIsStored() {
        Query plain = Query.of("q", 2, List.of(Input.of(List.of("a"), 1, 3)));
        for (Query query : List.of(
                plain.withPreemptible(true),
                plain.withPreemptible(true).withCanSlow(false),
                plain.withCanSlow(true),
                plain.withCanSlow(false).withFinishWithinS(4.0))) {
            assertThat(Binary.decode(Binary.encode(query), Query.class)).isEqualTo(query);
        }
    }

    /** So the first release, which stops after the inputs, reads the same query without its days. */
    @Example
    void daysOnlyAddBytesAtTheEnd() {
        Input all = Input.of(List.of("a"), 1, 3);
        Query plain = Query.of("q", 2, List.of(all, all));
        Query recent = plain.withInputs(List.of(all, all.withDays(7)));

        assertThat(packed(recent)).isEqualTo(packed(plain) + "010007");
        assertThat(recent.repeats(plain)).isTrue();
        assertThat(plain.repeats(recent)).isFalse();
        assertThat(recent.repeats(plain.withInputs(List.of(all, all.withDays(8)))))
                .isFalse();
    }

    @Property(seed = "3", tries = 5000)
    void damagedBytesGiveAValueOrAnInputError(
            @ForAll @IntRange(min = 6, max = 200) int at, @ForAll byte value, @ForAll boolean placement) {
        Query query =
                Query.of("q@a", 2, List.of(Input.of(List.of("a", "b"), 1, 3).withDays(300)));
        Object original = placement
                ? new Placement(
                        List.of(new Placement.Part(0, 1, "a", List.of("b", "a"), List.of("a"))),
                        new Placement.Reserved(Map.of("a", 3000L), Map.of("b>a", 7L)),
                        0.5)
                : query;
        byte[] bytes = Binary.encode(original);
        bytes[6 + at % (bytes.length - 6)] = value;
        try {
            assertThat(Binary.decode(bytes, original.getClass())).isNotNull();
        } catch (UncheckedIOException damage) {
            assertThat(damage).hasMessageFindingMatch("is damaged|of a later release");
        }
    }

    /** Without Smile's header and the length. */
    private static String packed(Query query) {
        return HexFormat.of().formatHex(Binary.encode(query)).substring(12);
    }

    /** Stored data has these bytes. */
    @Example
    void theLayoutStaysTheSame() {
        Query query = Query.of("q", 2, List.of(Input.of(List.of("a"), 1, 3)));
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "a", List.of("b", "a"), List.of("a"))),
                new Placement.Reserved(Map.of("a", 3000L), Map.of("b>a", 7L)),
                0.5);

        assertThat(HexFormat.of().formatHex(Binary.encode(List.of(query, placement, Instant.ofEpochMilli(1500)))))
                .isEqualTo("3a290a05f8fda501017140bfe0030764656661756c7400000000c07c00000100010161bfe003c010000100"
                        + "00fd9e010100bfe00301610201620161010161010161b8170103623e6107bfc003fd87010180cab5ee01f9");
    }
}
