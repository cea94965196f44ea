package dev.tollgate.analysis.workload;

import dev.tollgate.formats.Documents;
import dev.tollgate.formats.DraftFile;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Input;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Synthetic traffic for an estate. Each iterator makes the same lines, one at a time, so the length does not matter.
 * The load is kept when the rate changes: more queries are smaller queries.
 *
 * @param idPrefix IDs are this, a number, and the submitter's site
 * @param maxWaitS of every query
 */
public record Workload(
        Shape shape,
        Topology topology,
        long seed,
        double perMinute,
        double seconds,
        double load,
        double maxWaitS,
        String idPrefix)
        implements Iterable<TraceLine> {
    public Workload {
        requirePositive("per_minute", perMinute, 1e9);
        requirePositive("seconds", seconds, 1e9);
        requirePositive("load", load, 1000);
    }

    /** The shape on its usual estate, at its usual rate, length and load. */
    public static Workload of(String shapeName, long seed) {
        Shape shape = Shapes.named(shapeName);
        Topology topology = shape.estate() == null ? Estates.builtIn() : Estates.synthetic(shape.estate(), seed);
        Shape.Pace pace = shape.pace();
        return new Workload(shape, topology, seed, pace.perMinute(), pace.minutes() * 60, pace.load(), 0, "q");
    }

    /** The query with that many times the cores and the bytes. */
    public static Query resized(Query query, double size) {
        return query.withInputs(query.inputs().stream()
                .map(input -> new Input(
                        input.name(),
                        input.sites(),
                        input.gb() * size,
                        input.cores() * size,
                        input.outputGb() * size,
                        input.splittable(),
                        input.group(),
                        input.allowedSites(),
                        input.days(),
                        input.resources()))
                .toList());
    }

    public Workload on(Topology other) {
        return new Workload(shape, other, seed, perMinute, seconds, load, maxWaitS, idPrefix);
    }

    /** On a synthetic estate of this size, of the shape's kind. */
    public Workload onSites(int sites) {
        Estates.Plan plan = shape.estate() == null ? Estates.equalMesh(sites) : shape.estate();
        return on(Estates.synthetic(plan.withSites(sites), seed));
    }

    public Workload withPerMinute(double other) {
        return new Workload(shape, topology, seed, other, seconds, load, maxWaitS, idPrefix);
    }

    public Workload withSeconds(double other) {
        return new Workload(shape, topology, seed, perMinute, other, load, maxWaitS, idPrefix);
    }

    public Workload withLoad(double other) {
        return new Workload(shape, topology, seed, perMinute, seconds, other, maxWaitS, idPrefix);
    }

    public Workload withMaxWaitS(double other) {
        return new Workload(shape, topology, seed, perMinute, seconds, load, other, idPrefix);
    }

    public Workload withIdPrefix(String other) {
        return new Workload(shape, topology, seed, perMinute, seconds, load, maxWaitS, other);
    }

    @Override
    public Iterator<TraceLine> iterator() {
        return new SyntheticTraffic(this, site -> true);
    }

    /** What these sites send. It follows the same laws as their part of the whole, whose other queries are not made. */
    public Iterable<TraceLine> sentFrom(Set<String> sites) {
        return () -> new SyntheticTraffic(this, sites::contains);
    }

    /** Writes topology.json and trace.jsonl into the folder, and returns the number of queries. */
    public long write(Path folder) throws IOException {
        return write(folder, UnaryOperator.identity());
    }

    /** Likewise, with each line edited. */
    public long write(Path folder, UnaryOperator<TraceLine> edit) throws IOException {
        Files.createDirectories(folder);
        long lines = 0;
        try (DraftFile trace = new DraftFile(folder.resolve("trace.jsonl"))) {
            OutputStream out = trace.out();
            for (TraceLine line : this) {
                out.write(Json.bytes(edit.apply(line)));
                out.write('\n');
                lines++;
            }
            Documents.replace(folder.resolve("topology.json"), topology);
            trace.publish();
        }
        return lines;
    }

    private static void requirePositive(String field, double value, double most) {
        if (!(value > 0 && value <= most)) {
            throw new InvalidInputException(
                    field, "is " + value + ". Give a number above 0 and at most " + (long) most + ".");
        }
    }
}
