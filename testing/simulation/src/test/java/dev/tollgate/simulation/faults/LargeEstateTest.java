package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Request;
import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.world.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The seeds' estates are too small for shared routes. Here those go stale under every invariant. */
class LargeEstateTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final int SECONDS = 12;

    @Test
    void routesThatOutliveACrashAndADrainBreakNoPromiseAndRepeatExactly() {
        List<Stage.Admitted> admitted = run();

        assertThat(admitted).hasSizeGreaterThan(40 * SECONDS).isEqualTo(run());
    }

    private static List<Stage.Admitted> run() {
        Workload workload = Workload.of("wide", SEED)
                .onSites(64)
                .withPerMinute(4800)
                .withLoad(3)
                .withSeconds(SECONDS);
        Stage stage = new Stage(workload.topology(), 3, SEED);
        stage.world.setDraftingTimes(() -> 3 * Scheduler.MILLISECOND);
        stage.runFor(3);
        for (TraceLine line : workload) {
            stage.scheduler.after(
                    Scheduler.micros(line.atS()),
                    () -> stage.submit(line.query().withLeaseS(8)));
        }
        for (int second = 1; second < SECONDS - 3; second += 2) {
            int site = stage.estate.siteIndex(stage.anySite());
            stage.scheduler.after(Scheduler.micros(second), () -> stage.world.setSiteDown(site, true));
            stage.scheduler.after(Scheduler.micros(second + 3), () -> stage.world.setSiteDown(site, false));
        }
        stage.runFor(SECONDS / 2.0);
        Topology topology = workload.topology();
        stage.change(new Request.Amend(
                topology.withSites(topology.sites().stream()
                        .map(site -> site.name().endsWith("s0") ? site.withState(Site.State.DRAINING) : site)
                        .toList()),
                1));
        assertThat(stage.world.group(0).books().estate().site(0).state()).isEqualTo(Site.State.DRAINING);
        new EveryQueryEnds(stage.world, stage.calls).await();
        return stage.admitted;
    }
}
