package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Request;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.Watchers;
import dev.tollgate.simulation.ThreeContinents;
import dev.tollgate.simulation.invariants.Invariant;
import dev.tollgate.simulation.invariants.TenantPromisesKept;
import dev.tollgate.simulation.invariants.Violation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Guarantees and caps, with every cell deciding for each tenant at once. Each site has 320 cores. */
class TenantPromisesTest {
    private static final TenantLimit DASHBOARD = tenant("dashboard", null, null, null, null, Map.of("eu0", 100.0));
    private static final TenantLimit ALERTS = tenant("alerts", null, null, null, null, Map.of("eu0", 20.0));
    /** A transfer costs 10 cents. */
    private static final TenantLimit MOVER = tenant("mover", 60.0, 0.15, 2.05, 3.05, Map.of());

    private int queries;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 12})
    void guaranteedCoresAreThereWhateverOthersBid(int cells) {
        Stage stage = stage(cells, DASHBOARD, ALERTS);
        grab(stage, "batch", 1e9, 60);
        assertThat(admitted(stage, "batch")).isEqualTo(20);

        for (int i = 0; i < 11; i++) {
            stage.submit(compute(stage, "dashboard").withValue(0.01));
            stage.runFor(1.5);
        }
        assertThat(admitted(stage, "dashboard")).isEqualTo(10);
        grab(stage, "alerts", 1, 10);
        assertThat(admitted(stage, "alerts")).isEqualTo(2);
    }

    @Test
    void aTenantMayUseTheSharedCoresBesideItsOwn() {
        Stage stage = stage(3, DASHBOARD, ALERTS);
        grab(stage, "dashboard", 1e9, 60);
        assertThat(admitted(stage, "dashboard")).isEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 12})
    void budgetsAreSpentToTheLastQueryAndReturnWithTheCalendar(int cells) {
        Stage stage = stage(cells, MOVER);
        assertThat(spend(stage)).as("the day's").isEqualTo(20);

        stage.world.groups().forEach(group -> group.leader().crash());
        stage.runFor(15);
        assertThat(spend(stage))
                .as("with new leaders, once the leases have ended")
                .isEqualTo(20);

        passDays(stage, 1);
        assertThat(spend(stage)).as("the rest of the month's").isEqualTo(30);
        passDays(stage, 31);
        assertThat(spend(stage)).isEqualTo(50);
    }

    @Test
    void aBudgetThatMovesKeepsWhatWasSpentAndOffersTheRest() {
        Stage stage = stage(3, MOVER);
        assertThat(spend(stage)).isEqualTo(20);
        for (int cell = 0; cell < 3; cell++) {
            stage.change(new Request.Assign(
                    stage.world.group(cell).name(),
                    new Assignment(false, List.of(), List.of("mover"), null, 60),
                    stage.world.group(0).books().estate().charter().version()));
        }
        assertThat(stage.world.group(0).books().estate().moves()).hasSizeGreaterThan(3);
        assertThat(spend(stage)).isEqualTo(20);

        passDays(stage, 1);
        assertThat(spend(stage)).as("the rest of the month's").isEqualTo(30);
        passDays(stage, 31);
        assertThat(spend(stage)).isEqualTo(50);
    }

    @Test
    void whatACutOffCellHasSpentDoesNotLapse() {
        Stage stage = stage(3, MOVER);
        assertThat(spend(stage)).isEqualTo(20);
        for (int cell = 0; cell < 3; cell++) {
            int[] sites = stage.estate.cells().get(cell).sites().stream()
                    .mapToInt(stage.estate::siteIndex)
                    .toArray();
            stage.world.network().isolate(sites);
            stage.runFor(120);
            spend(stage);
            stage.world.network().heal();
        }
        assertThat(spend(stage)).isEqualTo(20);
    }

    static Stream<TenantLimit> brokenPromises() {
        return Stream.of(
                DASHBOARD,
                tenant("mover", 5.0, null, null, null, Map.of()),
                tenant("mover", null, 0.05, null, null, Map.of()),
                tenant("mover", null, null, 2.05, null, Map.of()),
                tenant("mover", null, null, null, 2.05, Map.of()));
    }

    /** The planted bug is a cluster that has lost the setting. */
    @ParameterizedTest
    @MethodSource("brokenPromises")
    void theCheckCatchesEachBrokenPromise(TenantLimit promised) {
        Stage stage = stage(3);
        List<Invariant> misled = Invariant.all(stage.world).stream()
                .filter(one -> one instanceof Invariant.Bookkeeper || one instanceof TenantPromisesKept)
                .toList();
        Watcher check = new Watchers(misled);
        ClusterConfig config = ClusterConfig.found(with(promised), stage.estate.cells());
        IntStream.range(0, 3).forEach(cell -> check.recorded(cell, new Event.Amend(1, Instant.EPOCH, config)));
        stage.watch(check);
        assertThatThrownBy(() -> {
                    spend(stage);
                    grab(stage, "batch", 1e9, 60);
                })
                .isInstanceOf(Violation.class)
                .hasMessageContaining("TenantPromisesKept");
    }

    private static void passDays(Stage stage, int days) {
        stage.world.moveDateOn(Duration.ofDays(days));
        stage.runFor(15);
    }

    /** Returns how many transfers have been admitted so far. */
    private long spend(Stage stage) {
        for (int i = 0; i < 40; i++) {
            Input input = new Input("", List.of("na0"), 2, 1, 0, false, null, List.of("na0", "eu1"));
            Query moved = Query.builder(id(stage), 60, List.of(input))
                    .value(1e6)
                    .tenant("mover")
                    .maxWaitS(8)
                    .leaseS(10)
                    .computeSites(List.of("eu1"))
                    .build();
            stage.submit(moved);
        }
        stage.runFor(12);
        return admitted(stage, "mover");
    }

    private void grab(Stage stage, String tenant, double value, int count) {
        for (int i = 0; i < count; i++) {
            stage.submit(compute(stage, tenant).withValue(value).withMaxWaitS(8));
        }
        stage.runFor(12);
    }

    private Query compute(Stage stage, String tenant) {
        Input input = new Input("", List.of("eu0"), 0, 10, 0, false, null, List.of("eu0"));
        return Query.of(id(stage), 600, List.of(input)).withTenant(tenant).withLeaseS(60);
    }

    private String id(Stage stage) {
        return "q" + queries++ + "@" + stage.anySite();
    }

    private static long admitted(Stage stage, String tenant) {
        return stage.admitted.stream()
                .filter(one -> one.event().query().tenant().equals(tenant))
                .count();
    }

    private static Stage stage(int cells, TenantLimit... tenants) {
        Stage stage = new Stage(with(tenants), cells, 1);
        stage.runFor(70);
        return stage;
    }

    private static Topology with(TenantLimit... tenants) {
        return new Topology(ThreeContinents.TOPOLOGY.sites(), ThreeContinents.TOPOLOGY.links(), List.of(tenants));
    }

    private static TenantLimit tenant(
            String name,
            Double leaseS,
            Double queryUsd,
            Double dailyUsd,
            Double monthlyUsd,
            Map<String, Double> cores) {
        return new TenantLimit(name, null, null, null, null, leaseS, queryUsd, dailyUsd, monthlyUsd, cores);
    }
}
