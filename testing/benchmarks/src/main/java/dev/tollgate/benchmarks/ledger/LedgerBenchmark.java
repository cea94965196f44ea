package dev.tollgate.benchmarks.ledger;

import static java.util.Objects.requireNonNull;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.History;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replica.activity.Activity;
import dev.tollgate.replica.store.EncodedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** What a replica does for one query, less the disk: its admission, and the completion of an earlier one. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@OperationsPerInvocation(LedgerBenchmark.QUERIES)
@Fork(1)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
public class LedgerBenchmark {
    static final int QUERIES = 100;
    private static final int BATCHES = 500;

    /** Forgets everything, so that IDs can be used again. */
    private static final class NoHistory implements History {
        @Override
        public void append(Event event) {}

        @Override
        public @Nullable Decided find(String id) {
            return null;
        }
    }

    /** Light enough that any half of its queries fit together. */
    private final Workload workload =
            Workload.of("day", 2).withPerMinute(60_000).withLoad(0.05);

    private final Snapshot founding =
            Snapshot.founding(ClusterConfig.found(workload.topology(), CellLayout.of(workload.topology(), 1, 3)), 0);
    private final Ledger ledger = new Ledger(founding, new NoHistory());
    private final Activity activity = new Activity(founding, null, new NoHistory());
    private final Ledger counted = new Ledger(founding, activity);
    private final List<List<Entry>> cycle = new ArrayList<>();
    private final List<byte[]> encoded = new ArrayList<>();
    private int seq;

    @Setup
    public void prepare() {
        List<Entry.Admit> admissions = admissions();
        for (int batch = 0; batch < BATCHES; batch++) {
            List<Entry> entries = new ArrayList<>();
            for (int index = batch * QUERIES; index < (batch + 1) * QUERIES; index++) {
                entries.add(admissions.get(index));
                Query earlier = admissions
                        .get((index + BATCHES * QUERIES / 2) % (BATCHES * QUERIES))
                        .query();
                entries.add(new Entry.Complete(earlier.id(), null));
            }
            cycle.add(entries);
            encoded.add(EncodedBatch.of(new Batch(1, batch + 1, 0, entries), FeatureLevel.LATEST)
                    .bytes());
        }
        ledger.apply(Batch.opening(1, 0));
        counted.apply(Batch.opening(1, 0));
    }

    @Benchmark
    public Applied apply() {
        Applied applied = requireNonNull(ledger.apply(next()));
        if (!(applied.outcomes().get(0) instanceof Outcome.Found found && found.first())) {
            throw new IllegalStateException(
                    "Not admitted: " + applied.outcomes().get(0));
        }
        return applied;
    }

    /** The same, with the counting of the last day. */
    @Benchmark
    public Applied applyAndCount() {
        Batch batch = next();
        Applied applied = requireNonNull(counted.apply(batch));
        activity.applied(batch);
        return applied;
    }

    @Benchmark
    public byte[] encode() {
        return EncodedBatch.of(next(), FeatureLevel.LATEST).bytes();
    }

    @Benchmark
    public Batch decode() {
        return EncodedBatch.read(encoded.get(++seq % BATCHES)).batch();
    }

    private Batch next() {
        return new Batch(1, ++seq, seq, cycle.get(seq % BATCHES));
    }

    private List<Entry.Admit> admissions() {
        List<Entry.Admit> admissions = new ArrayList<>();
        List<TraceLine> trace = StreamSupport.stream(workload.spliterator(), false)
                .limit(BATCHES * QUERIES * 11L / 10)
                .toList();
        Replay.run(
                workload.topology(),
                trace,
                ReplayOptions.of(Policies.named(Policies.DEFAULT)).withCells(1),
                new ReplayObserver() {
                    @Override
                    public void decided(TraceLine line, Decision decision, double atS) {
                        if (decision instanceof Decision.Admission admission) {
                            admissions.add(new Entry.Admit(line.query(), admission));
                        }
                    }
                });
        return admissions;
    }
}
