package dev.tollgate.benchmarks.scale;

import static dev.tollgate.benchmarks.scale.StandInSettings.FOUNDED;
import static dev.tollgate.benchmarks.scale.StandInSettings.S;
import static dev.tollgate.benchmarks.scale.StandInSettings.STARTED;

import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * The estate of journal/three-hundred-sites.md in one process: 24 real leaders and ledgers on virtual time. Run it with
 * {@code testing/benchmarks/stand-in}.
 *
 * <p>A leader's turn lasts as long in virtual time as it took of this machine's CPU. So a leader can be overloaded, and
 * runs do not repeat exactly. Raft is a fixed delay, agents answer at once, and there is no HTTP, TLS, encoding,
 * collector or compiler in the waits.
 *
 * <p>To skip the first half minute, the queries that would then be running are admitted first, in copies that share a plan.
 */
public final class StandIn {
    /** About so many different queries fill the estate. */
    private static final int OLD_QUERIES_PER_SITE = 150;

    private final StandInSettings settings;
    private final StandInEstate world;
    private final List<StandInCell> cells = new ArrayList<>();
    private long phaseBeganAt = System.nanoTime();

    StandIn(StandInSettings settings) {
        this.settings = settings;
        world = new StandInEstate(settings);
        while (cells.size() < settings.cells) {
            cells.add(new StandInCell(cells.size(), cells, settings, world));
        }
    }

    public static void main(String[] args) throws Exception {
        System.out.println("StandIn " + String.join(" ", args));
        new StandIn(new StandInSettings(args)).run().print();
    }

    StandInReport run() throws InterruptedException, ExecutionException, ReflectiveOperationException {
        Lockstep lockstep = new Lockstep(cells, world, settings.threads);
        int copies =
                (int) Math.max(1, Math.round(settings.rate * settings.age / OLD_QUERIES_PER_SITE / settings.sites));
        CompletableFuture<Void> traffic = CompletableFuture.runAsync(() -> makeTraffic(copies));
        cells.parallelStream().forEach(StandInCell::open);
        lockstep.runUntil(FOUNDED);
        traffic.join();
        cells.forEach(cell -> cell.clients.start(copies));
        ended("founding");

        lockstep.runUntil(STARTED - S / 4);
        world.filled();
        lockstep.runUntil(STARTED);
        ended("filling");

        lockstep.runUntil(settings.from);
        cells.forEach(cell -> cell.tally.clear());
        ended("settling");

        profiler("start,event=ctimer,interval=1ms");
        lockstep.runUntil(settings.until);
        profiler("stop,collapsed,file=" + settings.profile);
        ended("timing");
        return new StandInReport(settings, world.estate, cells);
    }

    private void makeTraffic(int copies) {
        for (TraceLine line : world.workload(1.0 / copies, settings.age).withIdPrefix(StandInClients.OLD)) {
            cells.get(world.home(line.query())).clients.old.add(line);
        }
        for (TraceLine line : world.workload(1, (settings.until - STARTED) / 1e6)) {
            cells.get(world.home(line.query())).clients.fresh.add(line);
        }
    }

    private void ended(String phase) {
        long now = System.nanoTime();
        System.out.printf(Locale.ROOT, "%s took %.0f s%n", phase, (now - phaseBeganAt) / 1e9);
        phaseBeganAt = now;
    }

    /** The profiler is no dependency of the project, so it is looked up by name. */
    private void profiler(String command) throws ReflectiveOperationException {
        if (settings.profile != null) {
            Class<?> type = Class.forName("one.profiler.AsyncProfiler");
            type.getMethod("execute", String.class)
                    .invoke(type.getMethod("getInstance").invoke(null), command);
        }
    }
}
