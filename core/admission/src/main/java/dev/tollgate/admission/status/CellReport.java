package dev.tollgate.admission.status;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.ledger.Tally;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Problem;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One cell's committed accounts and present prices. The arrays are by resource. A leader of the first release leaves
 * out {@code held} and all after it.
 *
 * @param waiting the queries with no decision yet
 * @param borrowed what it holds on loan, in use or idle
 * @param capacity less unhealthy cores
 * @param loans those of its own resources that are out
 * @param held what it keeps free for waiting queries
 * @param usedByOthers what other cells use, as it last heard
 * @param withheld of what has moved to it, the most that queries from before the move may still use
 * @param peers the other cells
 * @param inLine the part of {@code waiting} that is in the waiting room. A leader of an earlier release leaves it out.
 * @param dateErrorMs how far its leader's machine has the date ahead of the other nodes, or 0
 * @param dateDoubtMs how far apart the earliest and latest possible dates are, or {@link Long#MAX_VALUE} with no latest
 * @param protectedRoom what long floors pay a premium for, since urgent queries need it
 */
public record CellReport(
        int cell,
        String leader,
        Tally tally,
        long live,
        long waiting,
        List<Integer> fencedCells,
        long[] reserved,
        long[] borrowed,
        long[] capacity,
        double[] price,
        boolean[] reachable,
        List<CapacityView.LoanView> loans,
        long[] held,
        long[] usedByOthers,
        long[] withheld,
        List<Contact> peers,
        List<CapacityView.ReplicaView> replicas,
        @Nullable Long inLine,
        long dateErrorMs,
        long dateDoubtMs,
        List<Problem> archiveProblems,
        @Nullable OnSpare onSpare,
        long[] protectedRoom) {

    /**
     * By resource, what admitted queries would use above their floors.
     *
     * @param ofOthers as the cells that are not fenced last said, however long ago
     * @param incomplete the leader is new, and has not counted all of its own
     */
    public record OnSpare(Map<Integer, Long> own, Map<Integer, Long> ofOthers, boolean incomplete) {}

    /**
     * This leader's contact with another cell.
     *
     * @param everHeard if not, {@code quietMs} counts from when this leader began
     * @param seen what a fence of that cell must state. Null below feature level 6.
     * @param leasesEndInMs how long its queries may still run. Null unless it is fenced, and below that level.
     */
    public record Contact(
            int cell,
            boolean silent,
            boolean everHeard,
            long quietMs,
            @Nullable String seen,
            @Nullable Long leasesEndInMs) {
        public Contact(int cell, boolean silent, boolean everHeard, long quietMs) {
            this(cell, silent, everHeard, quietMs, null, null);
        }
    }

    public CellReport {
        held = requireNonNullElse(held, new long[reserved.length]);
        usedByOthers = requireNonNullElse(usedByOthers, new long[reserved.length]);
        withheld = requireNonNullElse(withheld, new long[reserved.length]);
        protectedRoom = requireNonNullElse(protectedRoom, new long[reserved.length]);
        peers = requireNonNullElse(peers, List.of());
        replicas = requireNonNullElse(replicas, List.of());
        archiveProblems = requireNonNullElse(archiveProblems, List.of());
    }

    /** A cell may not have taken up the latest topology yet. */
    boolean knows(int resource) {
        return resource < reserved.length;
    }

    /** With a cell that this leader does not know yet, it has had none. */
    public Contact contact(int other) {
        for (Contact peer : peers) {
            if (peer.cell() == other) {
                return peer;
            }
        }
        return new Contact(other, false, false, 0);
    }

    /** Joins the reports of the cells that answered. */
    public static CapacityView merge(Estate estate, List<CellReport> reports) {
        return merge(estate, reports, 0);
    }

    /** The reports may be {@code waitedMs} old already, after the wait for a cell that did not answer. */
    public static CapacityView merge(Estate estate, List<CellReport> reports, long waitedMs) {
        return new MergedReports(estate, reports, waitedMs).view();
    }

    /** The core knows nothing of replication, so the replica adds this. */
    public CellReport withReplicas(List<CapacityView.ReplicaView> states) {
        return new CellReport(
                cell,
                leader,
                tally,
                live,
                waiting,
                fencedCells,
                reserved,
                borrowed,
                capacity,
                price,
                reachable,
                loans,
                held,
                usedByOthers,
                withheld,
                peers,
                states,
                inLine,
                dateErrorMs,
                dateDoubtMs,
                archiveProblems,
                onSpare,
                protectedRoom);
    }
}
