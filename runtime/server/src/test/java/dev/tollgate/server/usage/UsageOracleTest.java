package dev.tollgate.server.usage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.ledger.usage.UsageRow;
import dev.tollgate.model.Chronology;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the index's sizes, and wherever its work is interrupted, a report is a plain sum of the events. */
class UsageOracleTest {
    private static final Duration AMPLE = Duration.ofMinutes(1);

    @TempDir
    Path folder;

    private Random random;
    private RandomHistory history;
    private Sizes sizes;
    private UsageIndex index;

    @AfterEach
    void close() {
        index.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void everyReportIsAPlainSumOfTheEvents(int seed) throws IOException {
        random = new Random(7919L * seed * seed);
        history = new RandomHistory(seed, pick(1, 5, 40));
        sizes = new Sizes(
                pick(30, 100, 400),
                pick(8000, 1 << 20),
                pick(0, 1, 4, 32),
                pick(2, 16, 64),
                pick(60, 1500, 100_000),
                pick(1024, 1 << 20),
                seed % 2 == 0 ? Duration.ZERO : AMPLE,
                Duration.ZERO);
        open();
        while (history.events.size() < 6000) {
            history.grow(random.nextInt(600));
            for (int steps = pick(0, 3, 30, 3000); steps > 0 && index.work(Duration.ZERO); steps--) {
                history.grow(steps % 7 == 0 ? 1 : 0);
            }
            if (random.nextInt(4) == 0) {
                crash();
            }
            check();
        }
        check(RandomHistory.START.minusSeconds(5), RandomHistory.START.plusMillis(history.lengthMs()), "run");
        assertThat(PlainSum.of(history.events, "run", 0, Long.MAX_VALUE))
                .as("the history has values past the first thousand")
                .containsKey(Arrays.asList("label:run", "big", null, null, "admitted"));
    }

    private void open() {
        index = new UsageIndex(folder, history, history.admissions::get, () -> Chronology.NONE, sizes, false);
    }

    /** Closing writes nothing. What has not been synced may end at any byte. */
    private void crash() throws IOException {
        index.close();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path log :
                    files.filter(file -> file.toString().endsWith(".log")).toList()) {
                try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "rw")) {
                    file.setLength((long) (file.length() * Math.min(1, 1.3 * random.nextDouble())));
                }
            }
        }
        open();
    }

    private void check() {
        Instant from = RandomHistory.START.plusMillis(random.nextLong(history.lengthMs()));
        Instant to = random.nextBoolean()
                ? from.plusMillis(1 + random.nextLong(history.lengthMs()))
                : history.events.get(random.nextInt(history.events.size())).time();
        check(
                from.isBefore(to) ? from : to,
                from.isBefore(to) ? to : from,
                RandomHistory.KEYS.get(random.nextInt(RandomHistory.KEYS.size())));
    }

    /** Between its pages the index may go on, and drop postings. */
    private void check(Instant from, Instant to, String labelKey) {
        int limit = pick(0, 40, 1000);
        List<UsageRow> rows = new ArrayList<>();
        String cursor = null;
        do {
            UsageRange range = new UsageRange(from, to, List.of(Grouping.values()), limit, cursor, labelKey);
            Usage.Page page = random.nextInt(4) == 0 ? index.page(range, Duration.ZERO) : null;
            page = page != null ? page : requireNonNull(index.page(range, AMPLE));
            rows.addAll(page.rows());
            cursor = page.next();
            if (random.nextInt(10) == 0) {
                index.work(Duration.ZERO);
            }
        } while (cursor != null);

        Map<List<String>, Double> errors = new HashMap<>(PlainSum.figuresOf(rows));
        PlainSum.of(history.events, labelKey, from.toEpochMilli(), to.toEpochMilli())
                .forEach((figure, sum) -> errors.put(figure, (errors.getOrDefault(figure, 0.0) - sum) / (1 + sum)));
        errors.values().removeIf(error -> Math.abs(error) < 1e-9);
        assertThat(errors)
                .as("%s from %s to %s, with %s", labelKey, from, to, sizes)
                .isEmpty();
    }

    private int pick(int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
