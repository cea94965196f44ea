package dev.tollgate.testbed.execution;

import dev.tollgate.model.Input;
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

/** A placement, dealt out to workers. A part that no one worker has room for is shared among its site's workers. */
final class Assignment {
    private record Duties(List<Job.Stream> reads, List<Job.Task> tasks, List<Job.Stream> results) {}

    private final TraceLine line;
    private final Crew crew;
    private final double scale;
    private final Map<Hand, Duties> duties = new HashMap<>();
    private final List<Job.Stream> streams = new ArrayList<>();

    Assignment(TraceLine line, Crew crew, double scale) {
        this.line = line;
        this.crew = crew;
        this.scale = scale;
    }

    /** Books the cores. Call {@link #release} in the end, even if this throws. */
    void deal(Placement.Part part) {
        Input input = line.query().inputs().get(part.input());
        long millicores = (long) (part.share() * input.cores() * 1000);
        long left = millicores;
        do {
            Hand hand = crew.freestAt(part.site());
            long taken = hand.freeMillicores() > 0 ? Math.min(left, hand.freeMillicores()) : left;
            double share = millicores == 0 ? part.share() : part.share() * taken / millicores;
            Job.Stream read = read(part.route(), hand, bytes(share * input.gb()));
            Job.Stream output = output(part.resultRoute(), hand, bytes(share * input.outputGb()));
            dutiesOf(hand).tasks.add(new Job.Task(taken, read, output));
            hand.bookedMillicores += taken;
            left -= taken;
        } while (left > 0);
    }

    void release() {
        duties.forEach((hand, its) -> its.tasks.forEach(task -> hand.bookedMillicores -= task.millicores()));
    }

    Set<Hand> hands() {
        return duties.keySet();
    }

    /** In the order of their IDs, from 0. */
    List<Job.Stream> streams() {
        return streams;
    }

    void forEachJob(String key, BiConsumer<Hand, Job> action) {
        duties.forEach((hand, its) -> action.accept(
                hand, new Job(key, line.query().durationS(), line.runsS(), its.reads, its.tasks, its.results)));
    }

    private Job.@Nullable Stream read(List<String> route, Hand destination, long bytes) {
        if (route.size() < 2 || bytes == 0) {
            return null;
        }
        Hand source = crew.anyAt(route.get(0));
        Job.Stream stream = stream(bytes, source, route, destination);
        dutiesOf(source).reads.add(stream);
        return stream;
    }

    private Job.@Nullable Stream output(List<String> route, Hand source, long bytes) {
        if (route.size() < 2 || bytes == 0) {
            return null;
        }
        Hand destination = crew.anyAt(route.get(route.size() - 1));
        Job.Stream stream = stream(bytes, source, route, destination);
        dutiesOf(destination).results.add(stream);
        return stream;
    }

    /** Those on the way get a job too, so that the loss of one is noticed. */
    private Job.Stream stream(long bytes, Hand source, List<String> route, Hand destination) {
        List<Hand> way = new ArrayList<>(List.of(source));
        route.subList(1, route.size() - 1).forEach(site -> way.add(crew.anyAt(site)));
        way.add(destination);
        way.forEach(this::dutiesOf);
        Job.Stream stream = new Job.Stream(
                streams.size(),
                bytes,
                way.stream().map(hand -> new Job.Place(hand.site, hand.name)).toList());
        streams.add(stream);
        return stream;
    }

    private Duties dutiesOf(Hand hand) {
        return duties.computeIfAbsent(
                hand, absent -> new Duties(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
    }

    private long bytes(double gb) {
        return Math.round(gb * 1e9 / scale);
    }
}
