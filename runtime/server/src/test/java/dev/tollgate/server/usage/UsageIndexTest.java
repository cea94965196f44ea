package dev.tollgate.server.usage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.ledger.usage.UsageRow;
import dev.tollgate.model.Actual;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageIndexTest {
    private static final int BLOCK = 50;
    private static final Duration AMPLE = Duration.ofMinutes(1);

    @TempDir
    Path folder;

    private List<Event> history = history(1);
    private int eventsRead;

    @Test
    void anyRangeHasTheSumsOfTheWholeHistoryAndReadsOnlyItsEdges() throws IOException {
        Random random = new Random(2);
        try (UsageIndex index = index()) {
            check(index, 0, 5000);
            for (int round = 0; round < 200; round++) {
                int from = random.nextInt(3200);
                eventsRead = 0;
                check(index, from, from + 1 + random.nextInt(round % 2 == 0 ? 10 : 2000));
                assertThat(eventsRead).isLessThan(history.size() / 10);
            }
        }
    }

    @Test
    void blocksOutlastARestartButNotDamageOrAnotherHistory() throws IOException {
        check(index(), 0, 5000);
        eventsRead = 0;
        check(index(), 0, 5000);
        assertThat(eventsRead).isLessThan(history.size() / 10);

        history = history(3);
        check(index(), 0, 5000);
        for (int victim : List.of(0, 20, blocks().size() - 1)) {
            Files.write(blocks().get(victim), new byte[] {31, -117, 8});
            check(index(), 0, 5000);
            Files.delete(blocks().get(victim));
            check(index(), 0, 5000);
        }
    }

    @Test
    void anIndexThatIsFarBehindSaysSoAndGoesOn() throws IOException {
        try (UsageIndex index = index()) {
            assertThat(index.sum(at(0), at(5000), Duration.ZERO)).isNull();
            assertThat(blocks()).hasSize(1);
            check(index, 0, 5000);
        }
    }

    private void check(UsageIndex index, int from, int to) throws IOException {
        Usage whole = new Usage(at(from), at(to));
        history.forEach(whole::add);
        whole.endHistory();
        Usage sum = index.sum(at(from), at(to), AMPLE);
        sum = sum == null ? index.sum(at(from), at(to), AMPLE) : sum;
        assertThat(sorted(sum))
                .as("from %d to %d", from, to)
                .usingRecursiveComparison()
                .withEqualsForType(
                        (a, b) -> Objects.equals(a, b) || (a != null && b != null && Math.abs(a - b) < 1e-9),
                        Double.class)
                .isEqualTo(sorted(whole));
    }

    private UsageIndex index() {
        return new UsageIndex(
                folder,
                (after, limit) -> {
                    List<Event> page = history.stream().skip(after).limit(limit).toList();
                    eventsRead += page.size();
                    return page;
                },
                BLOCK);
    }

    private List<Path> blocks() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted(Comparator.comparingLong(
                            file -> Long.parseLong(file.getFileName().toString().split("-", -1)[0])))
                    .toList();
        }
    }

    private static List<UsageRow> sorted(Usage usage) {
        return usage.allRows().stream()
                .sorted(Comparator.comparing(row -> row.by() + row.tenant() + row.place()))
                .toList();
    }

    /** The clock sometimes goes back, the link's price changes, and the first query never ends. */
    private static List<Event> history(long seed) {
        Random random = new Random(seed);
        List<Event> events = new ArrayList<>();
        List<String> held = new ArrayList<>();
        for (int seq = 1; seq <= 3020; seq++) {
            Instant time = at(seq + random.nextInt(-3, 3));
            Query query = Query.of("q" + seq, 60, List.of(Input.of(List.of("a"), 8, 4)))
                    .withTenant("t" + random.nextInt(3));
            if (seq % 700 == 1) {
                List<Site> sites =
                        List.of(new Site("a", "r", 1, 8), new Site("b", "r", 1, 8), new Site("c", "r", 1, 8));
                List<Link> links =
                        List.of(new Link("a", "b", 10, random.nextDouble(), 5), new Link("b", "c", 10, 0.5, 5));
                events.add(new Event.Amend(seq, time, ClusterConfig.found(new Topology(sites, links))));
            } else if (held.size() > 1 + random.nextInt(20)) {
                Actual actual = random.nextInt(50) == 0 ? new Actual(1.0, 60.0, Map.of("a>b", 5L)) : null;
                events.add(new Event.Release(
                        seq, time, held.remove(random.nextInt(1, held.size())), Lease.State.COMPLETED, actual));
            } else if (random.nextInt(5) == 0) {
                List<Decision.Blocker> blockers = List.of(new Decision.Blocker("a>b", 2, 1));
                events.add(new Event.Reject(
                        seq,
                        time,
                        query.id(),
                        query,
                        new Decision.Rejection(query.id(), "congested", true, null, blockers, "")));
            } else {
                Placement placement = new Placement(
                        List.of(new Placement.Part(0, 1, "c", List.of("a", "b", "c"), List.of("c"))),
                        new Placement.Reserved(Map.of("c", 4000L), Map.of("a>b", 1L, "b>c", 1L)),
                        random.nextDouble());
                events.add(new Event.Admit(
                        seq, time, query.id(), query, new Decision.Admission(query.id(), placement, 0, 1)));
                held.add(query.id());
            }
        }
        return events;
    }

    private static Instant at(int seconds) {
        return Instant.ofEpochSecond(1_000_000 + seconds);
    }
}
