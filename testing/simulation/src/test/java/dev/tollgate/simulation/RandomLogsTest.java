package dev.tollgate.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.simulation.invariants.TwinLedgers;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A ledger follows from its log's bytes alone, whatever the log holds. {@code -Dlogs=N} tries more of them. */
class RandomLogsTest {
    private static final int LOGS = Integer.getInteger("logs", 40);
    private static final int BATCHES = 400;

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.TWO, FeatureLevel.THREE, FeatureLevel.LATEST})
    void replicasAgreeWhileTheLevelStays(int level) {
        assertThat(firstDifference(level, level, entry -> entry, stored -> stored))
                .isEmpty();
    }

    @Test
    void replicasAgreeWhileTheLevelRises() {
        assertThat(firstDifference(FeatureLevel.TWO, FeatureLevel.LATEST, entry -> entry, stored -> stored))
                .isEmpty();
    }

    @Test
    void aRestoreThatForgetsReplacedLeasesIsCaught() {
        UnaryOperator<Snapshot> forgetful = stored -> new Snapshot(
                stored.log(),
                stored.topology(),
                stored.queries(),
                stored.loans(),
                stored.clockMs(),
                stored.leases(),
                List.of());
        assertThat(firstDifference(FeatureLevel.LATEST, FeatureLevel.LATEST, entry -> entry, forgetful))
                .get()
                .asString()
                .contains("at a restored replica");
    }

    @Test
    void aRecordThatChangesAsItIsEncodedIsCaught() {
        UnaryOperator<Entry> halved =
                entry -> entry instanceof Entry.Resume resume ? new Entry.Resume(resume.id(), "x\ud83d") : entry;
        assertThat(firstDifference(FeatureLevel.LATEST, FeatureLevel.LATEST, halved, stored -> stored))
                .get()
                .asString()
                .contains("at a follower");
    }

    /**
     * Replicas of two releases compare their digests. If a figure of a released level changes, either the digest or a rule of
     * that level has, and a rolling upgrade would part the replicas.
     */
    @ParameterizedTest
    @CsvSource({"2, 51852511893017162", "3, 3897741128503865180", "4, 5295137813530130008"})
    void aLogHasTheSameDigestInEveryProcessAndRelease(int level, long expected) {
        long sum = 0;
        for (long seed = 0; seed < 20; seed++) {
            RandomLog log = new RandomLog(seed, level, level);
            Ledger ledger = new Ledger(log.founding, new MemoryHistory());
            for (int count = 0; count < BATCHES; count++) {
                ledger.apply(log.next(ledger));
                sum += ledger.digest();
            }
        }
        assertThat(sum).isEqualTo(expected);
    }

    private static Optional<String> firstDifference(
            int firstLevel, int highestLevel, UnaryOperator<Entry> proposing, UnaryOperator<Snapshot> restoring) {
        return LongStream.range(0, LOGS)
                .mapToObj(seed -> {
                    String difference = run(new RandomLog(seed, firstLevel, highestLevel), proposing, restoring);
                    return difference == null ? null : "seed " + seed + ": " + difference;
                })
                .filter(Objects::nonNull)
                .findFirst();
    }

    private static String run(RandomLog log, UnaryOperator<Entry> proposing, UnaryOperator<Snapshot> restoring) {
        TwinLedgers twins = new TwinLedgers(log.founding, 3, restoring);
        MemoryHistory history = new MemoryHistory();
        Ledger ledger = new Ledger(log.founding, history);
        String difference = null;
        for (int count = 0; count < BATCHES && difference == null; count++) {
            Batch drawn = log.next(ledger);
            Batch batch = new Batch(
                    drawn.epoch(),
                    drawn.seq(),
                    drawn.timeMs(),
                    drawn.entries().stream().map(proposing).toList());
            int before = history.events().size();
            Applied applied = ledger.apply(batch);
            history.events().subList(before, history.events().size()).forEach(twins::recorded);
            difference = twins.follow(batch, applied, ledger);
        }
        return difference;
    }
}
