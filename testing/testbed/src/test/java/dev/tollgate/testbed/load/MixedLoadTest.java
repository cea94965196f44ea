package dev.tollgate.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.analysis.workload.Mix;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.load.Deadlines.Ending;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MixedLoadTest {
    private static final long SECOND_US = 1_000_000;

    @Test
    void aReplacementFallsDueWhileItsQueryRunsAndTakesTheRestOfTheTime() {
        Mix mix = new Mix(1);
        Replacements replacements = new Replacements(mix);
        for (int number = 0; number < 1000; number++) {
            replacements.started(new TraceLine(0, 10, mix.mixed(query("q" + number + "@fra"))), 100 * SECOND_US);
        }

        assertThat(replacements.takeDue(101 * SECOND_US)).isNull();
        List<TraceLine> due = Stream.generate(() -> replacements.takeDue(107 * SECOND_US))
                .takeWhile(Objects::nonNull)
                .toList();

        assertThat(due).hasSizeBetween(30, 70).allMatch(line -> Math.abs(line.atS() + line.runsS() - 10) < 1e-9);
        assertThat(due).map(TraceLine::atS).isSorted();
        assertThat(due)
                .map(line -> line.query().replaces())
                .doesNotContainNull()
                .doesNotHaveDuplicates();
    }

    @Test
    void eachQueryCountsUnderOneKindAndTheWarmUpHasNoWaits() {
        Kinds kinds = new Kinds();
        Query preemptible = query("a").withPreemptible(true).withFinishWithinS(20.0);
        Query replacement = preemptible.withId("b").withReplaces("a");
        Placement onSpare = new Placement(List.of(), new Placement.Reserved(Map.of(), Map.of()), 0, 0, null);

        List.of(preemptible, replacement, query("c"), query("d").withFinishWithinS(20.0))
                .forEach(kinds::sent);
        kinds.decided(preemptible, new Decision.Admission("a", onSpare, 0, 1), 2000, true);
        kinds.decided(
                replacement, new Decision.Rejection("b", Reasons.NOT_HELD, false, null, List.of(), ""), 9000, false);
        kinds.ended(preemptible, Ending.GAVE_UP);

        assertThat(kinds.report()).containsOnlyKeys("plain", "deadline", "preemptible", "replacement");
        assertThat(kinds.report().get("preemptible"))
                .isEqualTo(new LoadReport.Kind(
                        1, 1, 1, Map.of(), Map.of("gave_up", 1L), new LoadReport.Waits(2, 2, 2, 2, 2)));
        assertThat(kinds.report().get("replacement"))
                .isEqualTo(new LoadReport.Kind(
                        1, 0, 0, Map.of(Reasons.NOT_HELD, 1L), Map.of(), new LoadReport.Waits(0, 0, 0, 0, 0)));
    }

    private static Query query(String id) {
        return Query.of(id, 10, List.of(Input.of(List.of("fra"), 0, 1)));
    }
}
