package dev.tollgate.server.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.ledger.ArchiveException;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.ledger.usage.UsageRow;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the index reads and stores, counted. */
class UsageWorkTest {
    private static final Duration AMPLE = Duration.ofMinutes(1);
    private static final int BLOCK = 200;
    private static final int LONGEST_PERIOD = 16;

    private final RandomHistory history = new RandomHistory(1, 20);

    @TempDir
    Path folder;

    private int lookUps;
    private Duration stretchCost = AMPLE;

    /** Events up to this one cannot be read. */
    private long unreadableSeq;

    @Test
    void queriesWithManyLabelsAreReadOnceAndTakeLittleDisk() throws IOException {
        history.grow(20_000);
        try (UsageIndex index = new UsageIndex(folder, history, this::admission, () -> Chronology.NONE, 1000)) {
            assertThat(index.page(range(1, Grouping.SITE, null), AMPLE).rows()).isNotEmpty();
        }
        assertThat(history.eventsRead).isLessThan(21_000);
        assertThat(lookUps).as("look-ups that found an admission").isZero();
        try (Stream<Path> files = Files.list(folder)) {
            assertThat(files.mapToLong(file -> file.toFile().length()).sum() / 20_000)
                    .as("bytes for each event, before compression")
                    .isLessThan(100);
        }
    }

    @Test
    void postingsAreDroppedOnceSummedAndAnOldEdgeReadsOnlyItsPeriodAgain() {
        history.grow(100 * BLOCK);
        try (UsageIndex index = index(Duration.ZERO)) {
            assertThat(index.work(AMPLE)).isFalse();
            history.eventsRead = 0;
            rows(index, 1, AMPLE);
            assertThat(history.eventsRead).as("up to the present").isLessThan(BLOCK);

            rows(index, 0.45, AMPLE);
            assertThat(history.eventsRead).isBetween(3L * BLOCK, 2L * LONGEST_PERIOD * BLOCK);
        }
    }

    @Test
    void requestsThatHaveNoTimeStillFinishTheReportBetweenThem() {
        history.grow(100 * BLOCK);
        try (UsageIndex index = index(AMPLE)) {
            List<UsageRow> hurried = rows(index, 0.45, Duration.ZERO);

            assertThat(hurried).isNotEmpty().containsExactlyInAnyOrderElementsOf(rows(index, 0.45, AMPLE));
        }
    }

    @Test
    void anArchiveThatIsDownStopsOnlyTheReportsThatNeedItAndLosesNothing() {
        history.grow(100 * BLOCK);
        try (UsageIndex index = index(Duration.ZERO)) {
            index.work(AMPLE);
            List<UsageRow> early = rows(index, 0.45, AMPLE);
            List<UsageRow> all = rows(index, 1, AMPLE);
            index.work(AMPLE);

            unreadableSeq = 44L * BLOCK;
            assertThatThrownBy(() -> rows(index, 0.45, AMPLE)).isInstanceOf(ArchiveException.class);
            assertThat(rows(index, 1, AMPLE)).isEqualTo(all);

            unreadableSeq = 0;
            history.eventsRead = 0;
            assertThat(rows(index, 0.45, AMPLE)).isEqualTo(early);
            assertThat(history.eventsRead).isLessThan(2L * LONGEST_PERIOD * BLOCK);
        }
    }

    @Test
    void lookUpsThatAreSlowBringTheirNeighboursAlong() {
        history.grow(20 * BLOCK);
        List<Integer> counts = new ArrayList<>();
        for (Duration cost : List.of(AMPLE, AMPLE, Duration.ZERO)) {
            stretchCost = cost;
            lookUps = 0;
            try (UsageIndex index = index(Duration.ZERO)) {
                index.work(AMPLE);
                rows(index, 0.45, AMPLE);
            }
            counts.add(lookUps);
        }
        assertThat(counts.get(2)).isPositive().isLessThan(counts.get(1) / 2);
    }

    private UsageIndex index(Duration keptForReports) {
        Sizes sizes = new Sizes(BLOCK, 1 << 20, 32, LONGEST_PERIOD, 100_000, 1 << 20, stretchCost, keptForReports);
        UsageIndex.Events events = (after, limit) -> {
            if (after > 1 && after < unreadableSeq) {
                throw new ArchiveException("The archive does not answer.", null);
            }
            return history.read(after, limit);
        };
        return new UsageIndex(folder, events, this::admission, () -> Chronology.NONE, sizes, false);
    }

    private Event.Admit admission(String id) {
        Event.Admit admit = history.admissions.get(id);
        lookUps += admit == null ? 0 : 1;
        return admit;
    }

    private List<UsageRow> rows(UsageIndex index, double share, Duration patience) {
        List<UsageRow> rows = new ArrayList<>();
        String cursor = null;
        for (int requests = 0; requests < 10_000; requests++) {
            Usage.Page page = index.page(range(share, Grouping.LABEL_SITE, cursor), patience);
            if (page != null) {
                rows.addAll(page.rows());
                cursor = page.next();
                if (cursor == null) {
                    return rows;
                }
            }
        }
        throw new AssertionError("The report never ends.");
    }

    /** From the start, over that share of the history. */
    private UsageRange range(double share, Grouping by, String cursor) {
        Instant to = RandomHistory.START.plusMillis((long) (share * history.lengthMs()));
        return new UsageRange(Instant.EPOCH, to, List.of(by), 10_000, cursor, "job");
    }
}
