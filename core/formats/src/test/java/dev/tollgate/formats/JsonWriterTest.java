package dev.tollgate.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.QueryRecord;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class JsonWriterTest {
    @Property(seed = "5", tries = 1000)
    void aRecordIsWrittenExactlyAsJacksonWritesIt(@ForAll("records") QueryRecord record) {
        assertThat(new String(new JsonWriter(0).value(record).take(), UTF_8)).isEqualTo(Json.text(record));
    }

    @Property(seed = "5", tries = 2000)
    void soIsAnyNumber(@ForAll long bits, @ForAll int whole) {
        for (double number : new double[] {Double.longBitsToDouble(bits), (double) bits, whole, whole / 1000.0}) {
            assertThat(new JsonWriter(0).number(number).take()).isEqualTo(Json.bytes(number));
        }
    }

    /** Only canonical constructors are used, so that a new field cannot be forgotten. */
    @Provide
    Arbitrary<QueryRecord> records() {
        Arbitrary<String> text = Arbitraries.oneOf(
                Arbitraries.of("fra", "fra>ams", "", "a\"b", "a\\b", "a/b\u007f"),
                Arbitraries.strings().ascii().ofMaxLength(5),
                Arbitraries.strings().ofMaxLength(5));
        Arbitrary<List<String>> texts = text.list().ofMaxSize(3);
        Arbitrary<Double> number = Arbitraries.oneOf(
                Arbitraries.of(1.0, 1.0, 0.0, -0.0, -3.0, 9_999_999.0, 1e7, 1e-5, Double.NaN, Double.POSITIVE_INFINITY),
                Arbitraries.doubles());
        Arbitrary<Map<String, Long>> amounts =
                Arbitraries.maps(text, Arbitraries.longs()).ofMaxSize(3);
        Arbitrary<Placement> placements = Combinators.combine(
                        Combinators.combine(Arbitraries.integers(), number, text, texts, texts)
                                .as(Placement.Part::new)
                                .list()
                                .ofMaxSize(3),
                        Combinators.combine(amounts, amounts).as(Placement.Reserved::new),
                        number,
                        number,
                        Combinators.combine(number, number, number)
                                .as(Placement.Deadline::new)
                                .injectNull(0.5))
                .as(Placement::new);
        Arbitrary<Decision> admissions =
                Combinators.combine(text, placements, number, number).as(Decision.Admission::new);
        Arbitrary<Decision> rejections = Combinators.combine(
                        text,
                        text,
                        Arbitraries.of(true, false),
                        number.injectNull(0.5),
                        Combinators.combine(text, Arbitraries.longs(), Arbitraries.longs())
                                .as(Decision.Blocker::new)
                                .list()
                                .ofMaxSize(3),
                        text)
                .as(Decision.Rejection::new);
        Arbitrary<Lease> leases = Combinators.combine(Arbitraries.of(Lease.State.class), number, texts)
                .as(Lease::new);
        return Combinators.combine(Arbitraries.oneOf(admissions, rejections), leases.injectNull(0.2))
                .as(QueryRecord::new);
    }
}
