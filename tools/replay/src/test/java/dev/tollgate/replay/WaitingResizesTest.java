package dev.tollgate.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On one site of 100 cores, of which another query has half for a time. Every query may wait for 20 s. */
class WaitingResizesTest implements ReplayObserver {
    private static final Topology ESTATE = new Topology(List.of(new Site("a", "r", 10, 10)), List.of());

    private final Map<String, String> outcomes = new HashMap<>();
    private final Map<String, Double> decidedAtS = new HashMap<>();
    private final Map<String, String> replaced = new HashMap<>();

    @ParameterizedTest
    @ValueSource(strings = {"tollgate", "fair"})
    void aGrowthWaitsOnlyUntilItsHoldersNextResize(String policy) {
        replay(policy, growthAndTwoShrinks(10));

        assertThat(outcomes)
                .containsEntry("growth", "no_capacity")
                .containsEntry("smaller", "admit")
                .containsEntry("smallest", "admit");
        assertThat(decidedAtS.get("smaller")).isCloseTo(8, within(0.1));
        assertThat(decidedAtS.get("smallest")).isCloseTo(16, within(0.1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"tollgate", "fair"})
    void aGrowthTakesRoomThatComesBeforeItsHoldersNextResize(String policy) {
        replay(policy, growthAndTwoShrinks(6));

        assertThat(outcomes.values()).hasSize(5).containsOnly("admit");
        assertThat(replaced).containsEntry("smaller", "growth").containsEntry("smallest", "smaller");
    }

    @Test
    void theWaitsOfManyRefusedGrowthsDoNotAddUp() {
        List<TraceLine> trace =
                new ArrayList<>(List.of(line("other", 0, 9000, 50, null), line("first", 1, 3002, 30, null)));
        for (int atS = 2; atS <= 3000; atS++) {
            trace.add(line("growth" + atS, atS, 3003 - atS, 90, "first"));
        }
        trace.add(line("smaller", 3001, 10, 25, "first"));
        replay("tollgate", trace);

        assertThat(outcomes).containsEntry("smaller", "admit");
        assertThat(decidedAtS.get("smaller")).isCloseTo(3001, within(0.1));
    }

    @Test
    void theResizesOfAQueryThatStartedLateKeepTheirDistances() {
        List<TraceLine> trace = new ArrayList<>(List.of(line("blocker", 0, 11, 50, null)));
        trace.addAll(growthAndTwoShrinks(100));
        replay("tollgate", trace);

        assertThat(outcomes).containsEntry("growth", "no_capacity").containsEntry("smallest", "admit");
        assertThat(decidedAtS.get("smaller")).isCloseTo(decidedAtS.get("first") + 7, within(0.1));
    }

    /** As {@code history} writes it: each line runs for 2 s past the next admission. */
    private static List<TraceLine> growthAndTwoShrinks(double otherRunsS) {
        return List.of(
                line("other", 0, otherRunsS, 50, null),
                line("first", 1, 9, 30, null),
                line("growth", 3, 7, 90, "first"),
                line("smaller", 8, 10, 25, "first"),
                line("smallest", 16, 20, 20, "smaller"));
    }

    private void replay(String policy, List<TraceLine> trace) {
        Replay.run(ESTATE, trace, ReplayOptions.named(policy), this);
    }

    @Override
    public void decided(TraceLine line, Decision decision, double atS) {
        outcomes.put(decision.id(), decision instanceof Decision.Rejection refusal ? refusal.reason() : "admit");
        decidedAtS.put(decision.id(), atS);
        if (line.query().replaces() != null) {
            replaced.put(decision.id(), line.query().replaces());
        }
    }

    private static TraceLine line(String id, double atS, double runsS, int cores, @Nullable String replaces) {
        return new TraceLine(
                atS,
                runsS,
                Query.of(id, 600, List.of(Input.of(List.of("a"), 0, cores)))
                        .withValue(1e9)
                        .withMaxWaitS(20)
                        .withReplaces(replaces));
    }
}
