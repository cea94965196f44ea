package dev.tollgate.testbed.execution;

import dev.tollgate.model.Input;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Placement;
import dev.tollgate.model.TraceLine;
import dev.tollgate.worker.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A placement, dealt out to workers. A part that no one worker has room for is shared among its site's workers.
 * So is a large part that may run on spare, since a site's spare lies with all of its workers, and any part
 * that holds memory.
 */
final class WorkAssignment {
    /** A part is large if it needs more than this share of its site. */
    private static final double LARGE = 0.002;

    private static final double SHORTEST_S = 0.001;

    private record Duties(List<Job.Stream> reads, List<Job.Task> tasks, List<Job.Stream> results) {}

    private final TraceLine line;
    private final double floor;
    private final WorkerPool pool;
    private final double scale;
    private final double streamingS;
    private final Map<WorkerConnection, Duties> duties = new HashMap<>();
    private final List<Job.Stream> streams = new ArrayList<>();

    WorkAssignment(TraceLine line, Placement placement, WorkerPool pool, double scale) {
        floor = placement.floor();
        streamingS = placement.deadline() == null ? line.query().durationS() : Math.max(SHORTEST_S, line.runsS());
        this.line = line;
        this.pool = pool;
        this.scale = scale;
    }

    /**
     * How long its data flows at the planned rates. With a deadline that is {@code runs_s}, as in {@code replay}, since
     * a longer time would count against it.
     */
    double streamingS() {
        return streamingS;
    }

    double gbMoved(double plannedGb) {
        return plannedGb * (streamingS / line.query().durationS());
    }

    /** Books the cores. Call {@link #release} in the end, even if this throws. */
    void deal(Placement.Part part) {
        Input input = line.query().inputs().get(part.input());
        long millicores = (long) (part.share() * input.cores() * 1000);
        if (millicores == 0 && memoryMbOf(part) == 0) {
            assign(part, pool.anyAt(part.site()), 0, 1);
        } else if (floor == 1 && memoryMbOf(part) == 0) {
            pack(part, millicores);
        } else {
            spread(part, millicores);
        }
    }

    void release() {
        duties.forEach(
                (worker, its) -> its.tasks.forEach(task -> worker.bookedMillicores -= booked(task.millicores())));
    }

    Set<WorkerConnection> hands() {
        return duties.keySet();
    }

    /** In the order of their IDs, from 0. */
    List<Job.Stream> streams() {
        return streams;
    }

    void forEachJob(String key, BiConsumer<WorkerConnection, Job> action) {
        duties.forEach((worker, its) -> action.accept(
                worker, new Job(key, streamingS, line.runsS(), floor, its.reads, its.tasks, its.results)));
    }

    private void pack(Placement.Part part, long millicores) {
        long left = millicores;
        do {
            WorkerConnection worker = pool.freestAt(part.site());
            long taken = worker.freeMillicores() > 0 ? Math.min(left, worker.freeMillicores()) : left;
            assign(part, worker, taken, (double) taken / millicores);
            left -= taken;
        } while (left > 0);
    }

    private void spread(Placement.Part part, long millicores) {
        List<WorkerConnection> workers = pool.withCoresAt(part.site());
        long site = workers.stream().mapToLong(WorkerConnection::millicores).sum();
        if (millicores <= LARGE * site && memoryMbOf(part) == 0) {
            assign(part, WorkerPool.anyOf(workers), millicores, 1);
            return;
        }
        for (WorkerConnection worker : workers) {
            double fraction = (double) worker.millicores() / site;
            assign(part, worker, (long) (fraction * millicores), fraction);
        }
    }

    private void assign(Placement.Part part, WorkerConnection worker, long millicores, double fraction) {
        Input input = line.query().inputs().get(part.input());
        double share = part.share() * fraction;
        Job.Stream read = read(part.route(), worker, bytes(share * input.gb()));
        Job.Stream output = output(part.resultRoute(), worker, bytes(share * input.outputGb()));
        dutiesOf(worker).tasks.add(new Job.Task(millicores, read, output, (long) (fraction * memoryMbOf(part))));
        worker.bookedMillicores += booked(millicores);
    }

    private double memoryMbOf(Placement.Part part) {
        return 1e3
                * part.share()
                * line.query().inputs().get(part.input()).resources().getOrDefault(NamedResources.MEMORY_GB, 0.0);
    }

    private long booked(long millicores) {
        return (long) (floor * millicores);
    }

    private Job.@Nullable Stream read(List<String> route, WorkerConnection destination, long bytes) {
        if (route.size() < 2 || bytes == 0) {
            return null;
        }
        WorkerConnection source = pool.anyAt(route.get(0));
        Job.Stream stream = stream(bytes, source, route, destination);
        dutiesOf(source).reads.add(stream);
        return stream;
    }

    private Job.@Nullable Stream output(List<String> route, WorkerConnection source, long bytes) {
        if (route.size() < 2 || bytes == 0) {
            return null;
        }
        WorkerConnection destination = pool.anyAt(route.get(route.size() - 1));
        Job.Stream stream = stream(bytes, source, route, destination);
        dutiesOf(destination).results.add(stream);
        return stream;
    }

    /** Those on the way get a job too, so that the loss of one is noticed. */
    private Job.Stream stream(long bytes, WorkerConnection source, List<String> route, WorkerConnection destination) {
        List<WorkerConnection> way = new ArrayList<>(List.of(source));
        route.subList(1, route.size() - 1).forEach(site -> way.add(pool.anyAt(site)));
        way.add(destination);
        way.forEach(this::dutiesOf);
        Job.Stream stream = new Job.Stream(
                streams.size(),
                bytes,
                way.stream()
                        .map(worker -> new Job.Place(worker.site, worker.name))
                        .toList());
        streams.add(stream);
        return stream;
    }

    private Duties dutiesOf(WorkerConnection worker) {
        return duties.computeIfAbsent(
                worker, absent -> new Duties(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
    }

    private long bytes(double gb) {
        return Math.round(gbMoved(gb) * 1e9 / scale);
    }
}
