package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Work is counted in the bytes that a thread allocates. A leader that drafted the edit itself would leave the ledger to build it again. */
@Isolated("A process remembers only its last two large configurations")
@Timeout(120)
class LargeEditTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int TEAMS = 5000;

    @TempDir
    Path root;

    @Test
    void theLedgerFindsTheEstateOfAnEditBuiltAlready() throws Exception {
        try (TestCell cell = new TestCell(root, 1, TestCell.PLAIN, 0).startAll()) {
            Topology founding = Samples.charter(1).topology();
            ClusterConfig large = amend(cell, founding.withTenants(teamsOf(10)), 1);
            Object state = Internals.read(Internals.division(cell.get(0)), "state");
            Object updater = ((Supplier<?>) Internals.read(state, "stateMachineUpdater")).get();
            long applier = ((Thread) Internals.read(updater, "updater")).getId();
            long self = Thread.currentThread().getId();

            long forAnEstate = allocatedBy(self, () -> new Estate(large));
            long forTheEdit =
                    allocatedBy(applier, () -> amend(cell, founding.withTenants(teamsOf(11)), large.version()));

            assertThat(forTheEdit).isLessThan(forAnEstate);
        }
    }

    private static ClusterConfig amend(TestCell cell, Topology edited, long version) {
        return ((Answer.Synced) cell.ask(new Request.Amend(edited, version))).charter();
    }

    private static long allocatedBy(long thread, Runnable work) {
        long before = THREADS.getThreadAllocatedBytes(thread);
        work.run();
        return THREADS.getThreadAllocatedBytes(thread) - before;
    }

    private static List<TenantLimit> teamsOf(double cores) {
        List<TenantLimit> tenants = new ArrayList<>(List.of(new TenantLimit("department", 20_000.0, null, null)));
        for (int team = 0; team < TEAMS; team++) {
            tenants.add(TenantLimit.named("team" + team)
                    .parent("department")
                    .maxCores(cores)
                    .guaranteedCores(Map.of("s0", 1.0))
                    .build());
        }
        return tenants;
    }
}
