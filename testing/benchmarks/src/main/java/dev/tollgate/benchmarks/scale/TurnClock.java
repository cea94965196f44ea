package dev.tollgate.benchmarks.scale;

import static dev.tollgate.benchmarks.scale.StandInSettings.STARTED;

import dev.tollgate.admission.SideWork;
import dev.tollgate.admission.Tracer.Phase;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.function.IntConsumer;

/** Turns a leader's CPU time into virtual time, divides it among the phases, and stands in for its planner threads. */
final class TurnClock {
    /** As on a machine of 8 cores. */
    private static final int HELPERS = 4;

    private static final long WAKING_NANOS = 50_000;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Agenda agenda;
    private final Tally tally;
    private final double slow;
    private final PhaseTimes byPhase = new PhaseTimes();
    private long cpuAtStart;
    private long nanosAtStart;
    private long markedAt;
    private long ownNanos;
    private long ownInTurn;
    private long draftNanos;
    private boolean drafting;

    TurnClock(Agenda agenda, Tally tally, double slow) {
        this.agenda = agenda;
        this.tally = tally;
        this.slow = slow;
    }

    static long cpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    void beginTurn() {
        cpuAtStart = cpuNanos();
        nanosAtStart = markedAt = System.nanoTime();
        ownInTurn = 0;
        byPhase.clear();
    }

    /** Returns how long it took in virtual time. Wall time only divides its CPU, so a collection counts for nothing. */
    long endTurn() {
        double scale = Math.min(1, (double) (cpuNanos() - cpuAtStart) / Math.max(1, markedAt - nanosAtStart));
        tally.nanos.addAll(byPhase, scale);
        tally.leaderNanos += scale * ownInTurn;
        tally.count("turns", 1);
        return agenda.now < STARTED ? 0 : (long) (slow * scale * ownInTurn / 1000);
    }

    void spent(Phase phase) {
        long time = System.nanoTime();
        if (drafting) {
            draftNanos += time - markedAt;
        } else {
            charge(phase, time - markedAt);
        }
        markedAt = time;
    }

    private void charge(Phase phase, long nanos) {
        ownNanos += nanos;
        ownInTurn += nanos;
        byPhase.add(phase, (double) nanos);
    }

    long stopwatch() {
        long since = System.nanoTime() - markedAt;
        long nanos = ownNanos + (drafting ? (draftNanos + since) / HELPERS : since);
        return agenda.now < STARTED ? 0 : (long) (slow * nanos / 1000);
    }

    /** The drafts are made at once, on the helpers' account. A leader that does not wait for them shares what is left. */
    SideWork beginSideBySide(int pieces, List<IntConsumer> hands, Runnable onDone) {
        spent(Phase.BOOKING);
        drafting = true;
        draftNanos = 0;
        long before = cpuNanos();
        for (int piece = 0; piece < pieces; piece++) {
            hands.get(0).accept(piece);
        }
        long work = cpuNanos() - before;
        spent(Phase.PLANNING);
        drafting = false;
        tally.count("drafts", pieces);
        tally.plannerNanos += work;
        int helpers = Math.min(HELPERS, hands.size() - 1);
        tally.count("planners woken", helpers);
        // A collection in this turn would otherwise put the end off by all of its pause.
        double doneAt = machineNanos()
                - Math.max(0, ownInTurn - (before - cpuAtStart))
                + WAKING_NANOS
                + (double) work / helpers;
        boolean takesTime = slow > 0 && agenda.now >= STARTED;
        if (takesTime) {
            agenda.at((long) (slow * doneAt / 1000) + 1, onDone);
        }
        return new SideWork() {
            @Override
            public boolean isUnderWay() {
                return takesTime && machineNanos() < doneAt;
            }

            @Override
            public void finish() {
                spent(Phase.BOOKING);
                long share = isUnderWay() ? (long) ((doneAt - machineNanos()) * helpers / (helpers + 1)) : 0;
                tally.plannerNanos -= share;
                charge(Phase.PLANNING, share);
            }
        };
    }

    private double machineNanos() {
        return 1000.0 * agenda.now / slow + ownInTurn;
    }
}
