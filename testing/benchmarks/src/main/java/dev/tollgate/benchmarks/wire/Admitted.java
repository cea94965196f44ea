package dev.tollgate.benchmarks.wire;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import java.util.ArrayList;
import java.util.List;

/** A query and its placement, which make up most of what is stored and sent. */
public record Admitted(Query query, Placement placement) {
    static List<Admitted> of(String shape) {
        Workload workload = Workload.of(shape, 1).withSeconds(300);
        List<Admitted> all = new ArrayList<>();
        Replay.run(
                workload.topology(),
                workload,
                ReplayOptions.of(Policies.named(Policies.DEFAULT)),
                new ReplayObserver() {
                    @Override
                    public void decided(TraceLine line, Decision decision, double atS) {
                        if (decision instanceof Decision.Admission admission) {
                            all.add(new Admitted(line.query(), admission.placement()));
                        }
                    }
                });
        return all;
    }
}
