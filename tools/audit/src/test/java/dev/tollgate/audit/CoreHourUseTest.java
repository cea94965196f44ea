package dev.tollgate.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Planted faults against a budget of one core-hour a day, each beside its sound twin. Ten cores have a margin of 1,500 core-s. */
class CoreHourUseTest {
    private final Story story = new Story();

    @BeforeEach
    void setTheBudget() {
        Topology plain = Fixtures.topology(10);
        ClusterConfig limited = ClusterConfig.found(
                plain.withTenants(List.of(
                        TenantLimit.named("default").maxDailyCoreHours(1.0).build())),
                Fixtures.charter(10).cells());
        story.histories.values().forEach(history -> history.set(0, new Event.Amend(1, Story.ANY_TIME, limited)));
    }

    @ParameterizedTest
    @CsvSource({"360, 0", "600, 1"})
    void anOpenPlanCounts(int durationS, int faults) throws IOException {
        admit(query("q@a", 10, durationS), 0);

        assertFaults(faults);
    }

    @ParameterizedTest
    @CsvSource({"0, 500, 0", "0, 520, 1", "86000, 86900, 0", "86000, 86920, 1"})
    void usePastThePlanCountsOnItsOwnDay(int fromS, int untilS, int faults) throws IOException {
        admit(query("q@a", 10, 1), fromS);
        release("q@a", untilS);

        assertFaults(faults);
    }

    @ParameterizedTest
    @CsvSource({"10, 0", "300, 1"})
    void whatWasNotUsedOfAPlanDoesNotCount(int ranS, int faults) throws IOException {
        admit(query("first@a", 10, 360), 0);
        release("first@a", ranS);
        admit(query("second@a", 10, 350), ranS);

        assertFaults(faults);
    }

    @ParameterizedTest
    @CsvSource({"400, 0", "600, 1"})
    void aReplacementAndTheRoomThatIsKeptForItsPredecessorCount(int keptS, int faults) throws IOException {
        admit(query("old@a", 10, 1), 0);
        release("old@a", 1);
        admit(query("new@a", 1, 1).withReplaces("old@a"), 1);
        story.event("east", seq -> new Event.Keep(seq, at(1), "new@a", Map.of("a", 9000L)));
        release("new@a", 2);
        story.event("east", seq -> new Event.Keep(seq, at(2), "new@a", Map.of("a", 1000L)));
        story.event("east", seq -> new Event.Keep(seq, at(keptS), "new@a", Map.of("a", -10_000L)));

        assertFaults(faults);
    }

    @ParameterizedTest
    @CsvSource({"5000, 0", "5200, 1"})
    void spareCountsAfterTheReleaseToo(double coreS, int faults) throws IOException {
        admit(query("q@a", 10, 1), 0);
        release("q@a", 1);
        story.event("east", seq -> new Event.Spare(seq, at(30), "q@a", "a", coreS));

        assertFaults(faults);
    }

    private void assertFaults(int faults) throws IOException {
        assertThat(story.violations()).hasSize(faults).allMatch(fault -> fault.contains("core-hours-day:default"));
    }

    private static Query query(String id, int cores, int durationS) {
        return Query.of(id, durationS, Fixtures.query(id, "a", cores).inputs());
    }

    private void admit(Query query, int atS) {
        story.event("east", seq -> new Event.Admit(seq, at(atS), query.id(), query, Fixtures.admission(query, "a")));
    }

    private void release(String id, int atS) {
        story.event("east", seq -> new Event.Release(seq, at(atS), id, Lease.State.COMPLETED, null));
    }

    private static Instant at(int seconds) {
        return Story.ANY_TIME.plusSeconds(seconds);
    }
}
