package dev.tollgate.ledger;

import static dev.tollgate.ledger.TwoCells.admit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.tollgate.model.Amendment;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Query;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class DigestTest {
    static Stream<Arguments> differences() {
        return Stream.of(
                arguments("a deadline", new Entry.Renew("q"), new Entry.Read("q")),
                arguments("a pin", new Entry.Pin("q", 5000), new Entry.Pin("q", 6000)),
                arguments("a holder", new Entry.Resume("q", "a"), new Entry.Resume("q", "b")),
                arguments("how a lease ended", new Entry.Cancel("q"), new Entry.Complete("q", null)),
                arguments("which ID was rejected", new Entry.Cancel("x"), new Entry.Cancel("y")),
                arguments(
                        "which ID holds the room",
                        admit("x", "fra", 1, 10, null, 0),
                        admit("y", "fra", 1, 10, null, 0)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("differences")
    void ledgersWithEqualTotalsAreToldApart(String name, Entry one, Entry other) {
        assertThat(digestAfter(one)).isEqualTo(digestAfter(one)).isNotEqualTo(digestAfter(other));
    }

    @Test
    void endingsFromBeforeLevelFourAreToldApartAfterTheUpgrade() {
        assertThat(digestAfter(FeatureLevel.THREE, new Entry.Cancel("q")))
                .isEqualTo(digestAfter(FeatureLevel.THREE, new Entry.Cancel("q")))
                .isNotEqualTo(digestAfter(FeatureLevel.THREE, new Entry.Complete("q", null)));
    }

    @Test
    void oneStepDoesNotReadThirtyMegabytesOfOldEvents() {
        TwoCells cells = new TwoCells(FeatureLevel.THREE);
        Map<String, String> labels = new HashMap<>();
        IntStream.range(0, 60).forEach(label -> labels.put("l" + label, "x".repeat(1000)));
        for (int number = 0; number < 499; number++) {
            Query large = admit("q" + number, "fra", 1, 10, null, 0).query().withLabels(labels);
            cells.apply(new Entry.Reject(large, Ledger.cancellation(large.id())));
        }
        cells.apply(new Entry.Amend(new Amendment(cells.estate().charter(), List.of()).raise(FeatureLevel.LATEST)));

        cells.apply(new Entry.DigestOldEvents(500));

        assertThat(cells.ledger.undigestedEvents())
                .as("the events that are left for later steps, which every release must count alike")
                .isEqualTo(491);
    }

    private static long digestAfter(Entry entry) {
        return digestAfter(FeatureLevel.LATEST, entry);
    }

    private static long digestAfter(int featureLevel, Entry entry) {
        TwoCells cells = new TwoCells(featureLevel);
        cells.apply(admit("q", "fra", 60, 100, null, 0));
        cells.pass(1);
        cells.apply(entry);
        cells.apply(new Entry.Barrier());
        cells.apply(new Entry.Amend(new Amendment(cells.estate().charter(), List.of()).raise(FeatureLevel.LATEST)));
        while (cells.ledger.books().progress().undigestedEvents() > 0) {
            cells.apply(new Entry.DigestOldEvents(2));
        }
        return cells.ledger.digest();
    }
}
