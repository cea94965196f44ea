package dev.tollgate.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One site of 100 cores and 1,000 GB, and one tenant. */
class TenantLimitsReplayTest {
    private static final TenantLimit UNLIMITED = TenantLimit.named("t").build();

    @Test
    void aQueryThatMaxRunCutsShortIsMissedThoughItIsTheLast() {
        List<TraceLine> trace =
                List.of(new TraceLine(0, 50, query("short", 10, 600)), new TraceLine(1, 150, query("long", 10, 600)));

        ReplaySummary summary =
                replay("tollgate", UNLIMITED.toBuilder().maxRunS(60.0).build(), trace);

        assertThat(summary.admitted()).isEqualTo(2);
        assertThat(summary.missed()).isEqualTo(1);
        assertThat(summary.leasesLost()).isEqualTo(1);
        assertThat(summary.workOnTimePercent()).isEqualTo(25);
        assertThat(replay("tollgate", UNLIMITED.toBuilder().maxRunS(200.0).build(), trace)
                        .missed())
                .isZero();
    }

    @Test
    void aQueryThatOutrunsItsCoreHoursIsMissed() {
        List<TraceLine> trace = List.of(new TraceLine(0, 600, query("q", 20, 10)));

        assertThat(replay("tollgate", withCoreHours(1), trace).missed()).isEqualTo(1);
        assertThat(replay("tollgate", withCoreHours(4), trace).missed()).isZero();
    }

    @Test
    void spareIsChargedToCoreHoursOnce() {
        // Each is planned for 40 core-seconds, and uses 400.
        List<TraceLine> trace = IntStream.range(0, 8)
                .mapToObj(n -> new TraceLine(20 * n, 10, query("q" + n, 40, 1).withPreemptible(true)))
                .toList();

        assertThat(replay("tollgate", withCoreHours(360 / 3600.0), trace).admitted())
                .isEqualTo(1);
        assertThat(replay("tollgate", withCoreHours(2000 / 3600.0), trace).admitted())
                .isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"tollgate", "fair"})
    void aSlowedQueryThatIsResizedIsNotMissed(String policy) {
        List<TraceLine> trace = List.of(
                new TraceLine(0, 12, query("small", 10, 60).withFinishWithinS(600.0)),
                new TraceLine(
                        10, 20, query("large", 20, 60).withFinishWithinS(600.0).withReplaces("small")));

        assertThat(replay(policy, UNLIMITED, trace).missed()).isZero();
        assertThat(replay(policy, UNLIMITED, trace).workOnTimePercent()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"fair", "smallest-first", "site-queue"})
    void aBaselineSharesCoresAndReservesOnlyMemory(String baseline) {
        assertThat(replay(baseline, UNLIMITED, twoBursts(1, Query.NO_WAIT_S)).missed())
                .isZero();
        assertThat(replay(baseline, UNLIMITED, twoBursts(600, Query.NO_WAIT_S)).admitted())
                .isEqualTo(2);
        assertThat(replay(baseline, UNLIMITED, twoBursts(600, 0)).missed()).isZero();
    }

    /** Four queries of half the site come together, with 90 s for 20 s of work. */
    private static List<TraceLine> twoBursts(double memoryGb, double maxWaitS) {
        Input input = Input.of(List.of("a"), 0, 50).withResources(Map.of("memory_gb", memoryGb));
        return IntStream.range(0, 8)
                .mapToObj(n -> new TraceLine(
                        n < 4 ? 0 : 100,
                        20,
                        Query.of("q" + n, 20, List.of(input))
                                .withFinishWithinS(90.0)
                                .withMaxWaitS(maxWaitS)))
                .toList();
    }

    private static TenantLimit withCoreHours(double hours) {
        return UNLIMITED.toBuilder().maxDailyCoreHours(hours).build();
    }

    private static Query query(String id, double cores, double durationS) {
        return Query.of(id, durationS, List.of(Input.of(List.of("a"), 0, cores)))
                .withTenant("t")
                .withValue(1e6);
    }

    private static ReplaySummary replay(String policy, TenantLimit tenant, List<TraceLine> trace) {
        Site site = new Site("a", "r", 1, 100).withResources(Map.of("memory_gb", 1000.0));
        return Replay.run(
                new Topology(List.of(site), List.of(), List.of(tenant)),
                trace,
                ReplayOptions.named(policy),
                ReplayObserver.NONE);
    }
}
