package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Actual;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica of an older release skips a field that it does not know, and would then keep another history. */
class OlderReplicasTest {
    @ParameterizedTest
    @CsvSource({"2,", "3, 7"})
    void aCompletionLogsOnlyTheFiguresOfItsFeatureLevel(int featureLevel, Double logged) {
        Topology topology = new Topology(List.of(new Site("a", "r", 1, 100)), List.of());
        OneCell cell = new OneCell(
                ClusterConfig.found(topology).foundedAt(featureLevel), FirstCopyPricing.POLICY, LeaseMemory.UNBOUNDED);
        cell.submit(0, Query.of("q", 10, List.of(Input.of(List.of("a"), 1, 1))), 100);
        cell.at(
                1,
                () -> cell.leader.request(
                        new Request.Complete("q", new Actual(1.0, 2.0, null, 7.0)), unheard -> {}, cell.now()));
        cell.runUntil(2);

        assertThat(cell.history.events())
                .last()
                .isInstanceOfSatisfying(
                        Event.Release.class,
                        release -> assertThat(release.actual()).isEqualTo(new Actual(1.0, 2.0, null, logged)));
    }
}
