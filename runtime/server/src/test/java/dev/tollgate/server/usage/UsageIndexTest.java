package dev.tollgate.server.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.ledger.usage.Account;
import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Holding;
import dev.tollgate.ledger.usage.Meter;
import dev.tollgate.ledger.usage.Posting;
import dev.tollgate.ledger.usage.Sheet;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.ledger.usage.UsageRow;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.DateCorrection;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageIndexTest {
    private static final int BLOCK = 50;
    private static final Duration AMPLE = Duration.ofMinutes(1);

    private Chronology chronology = Chronology.NONE;

    @TempDir
    Path folder;

    private List<Event> history = history(1);
    private int eventsRead;
    private int readsOfTheFirstEvent;

    @Test
    void aPageSaysWhichParentsWereInForceOverItsRange() {
        history = new ArrayList<>(history);
        for (int seq : List.of(701, 1401, 2101, 2801)) {
            Topology plain = ((Event.Amend) history.get(seq - 1)).charter().topology();
            List<TenantLimit> tenants = List.of(
                    TenantLimit.named("finance").build(),
                    TenantLimit.named("sales").weight((double) seq / 100).build(),
                    TenantLimit.named("team")
                            .parent(seq < 2000 ? "finance" : "sales")
                            .build());
            history.set(seq - 1, new Event.Amend(seq, at(seq + 4), ClusterConfig.found(plain.withTenants(tenants))));
        }
        for (int opening = 0; opening < 2; opening++) {
            try (UsageIndex index = index()) {
                assertThat(index.page(range(0, 5000, 0, null), AMPLE).parents())
                        .containsExactly(parents(1, 0), parents(701, 705), parents(2101, 2105));
                assertThat(index.page(range(1500, 2105, 0, null), AMPLE).parents())
                        .containsExactly(parents(701, 1500));
                assertThat(index.page(range(1500, 2106, 0, null), AMPLE).parents())
                        .containsExactly(parents(701, 1500), parents(2101, 2105));
                check(index, 100, 2500, 3);
            }
        }
    }

    @Test
    void anyRangeHasTheSumsOfTheWholeHistoryAndReadsOnlyItsEdges() {
        Random random = new Random(2);
        try (UsageIndex index = index()) {
            check(index, 0, 5000, 0);
            for (int round = 0; round < 200; round++) {
                int from = random.nextInt(3200);
                eventsRead = 0;
                check(index, from, from + 1 + random.nextInt(round % 2 == 0 ? 10 : 2000), round % 5);
                assertThat(eventsRead).isLessThan(history.size() / 10);
            }
        }
    }

    @Test
    void aLostCellsOpenLeasesCountOnlyUntilItsHistoryEnds(@TempDir Path another) {
        int end = (int) history.stream()
                .mapToLong(event -> Duration.between(at(0), event.time()).toSeconds())
                .max()
                .orElseThrow();
        Map<String, Event.Admit> admissions = admissions(history);
        UsageIndex.Events events =
                (after, limit) -> history.stream().skip(after).limit(limit).toList();
        try (UsageIndex living = index();
                UsageIndex lost =
                        UsageIndex.ofLostCell(another, events, admissions::get, () -> Chronology.NONE, BLOCK)) {
            assertThat(coreHours(living, end + 1, end + 3600)).isPositive();
            assertThat(lost.page(range(end + 1, end + 3600, 0, null), AMPLE).rows())
                    .isEmpty();
            assertThat(coreHours(lost, 0, end + 3600)).isCloseTo(coreHours(living, 0, end), within(1e-9));
            assertThat(coreHours(lost, 1000, 2000)).isCloseTo(coreHours(living, 1000, 2000), within(1e-9));
        }
    }

    private static double coreHours(UsageIndex index, int from, int to) {
        return index.page(range(from, to, 0, null), AMPLE).rows().stream()
                .filter(row -> row.by().equals("tenant"))
                .mapToDouble(UsageRow::coreHours)
                .sum();
    }

    @Test
    void coresCountWhileTheyAreHeld() {
        Map<String, Instant> since = new HashMap<>();
        Instant now = Instant.EPOCH;
        double coreHours = 0;
        for (Event event : history) {
            now = event.time().isAfter(now) ? event.time() : now;
            if (event instanceof Event.Admit admit) {
                since.put(admit.id(), now);
            } else if (event instanceof Event.Release release) {
                coreHours += coreHoursFrom1000To2000(since.remove(release.id()), now);
            }
        }
        coreHours += since.values().stream()
                .mapToDouble(start -> coreHoursFrom1000To2000(start, at(5000)))
                .sum();
        try (UsageIndex index = index()) {
            assertThat(index
                            .page(new UsageRange(at(1000), at(2000), List.of(Grouping.TENANT), 0, null, null), AMPLE)
                            .rows()
                            .stream()
                            .mapToDouble(UsageRow::coreHours)
                            .sum())
                    .isPositive()
                    .isCloseTo(coreHours, within(1e-9));
        }
    }

    @Test
    void blocksOutlastARestartButNotDamageOrAnotherHistory() throws IOException {
        Files.write(folder.resolve("25000-1.sums"), new byte[] {31, -117, 8}); // The last release's.
        checkAfterRestart();
        checkAfterRestart();
        assertThat(eventsRead).isLessThan(history.size() / 10);

        history = history(3);
        checkAfterRestart();
        for (String victim : List.of(".sst", "CURRENT", ".log")) {
            checkAfterRestart();
            try (Stream<Path> files = Files.list(folder)) {
                Path file = files.filter(each -> each.toString().endsWith(victim))
                        .findFirst()
                        .orElseThrow();
                byte[] bytes = Files.size(file) == 0 ? new byte[100] : Files.readAllBytes(file);
                bytes[bytes.length / 2] ^= 1;
                Files.write(file, bytes);
            }
            checkAfterRestart();
        }
    }

    @Test
    void aFoundingOnAWrongDateChangesNoReport() {
        UsageRange middle = range(1000, 2000, 0, null);
        List<UsageRow> right;
        try (UsageIndex index = index()) {
            right = index.page(middle, AMPLE).rows();
        }
        history.set(0, new Event.Amend(1, at(400 * 86_400), ((Event.Amend) history.get(0)).charter()));
        eventsRead = 0;

        try (UsageIndex index = index()) {
            assertThat(index.page(middle, AMPLE).rows()).isNotEmpty().isEqualTo(right);
        }
        assertThat(eventsRead)
                .as("blocks that may have gone by that date are made again")
                .isGreaterThan(1000);
    }

    @Test
    void aCorrectionOfDatesReachesBlocksThatWereSummedBeforeIt() {
        UsageRange early = range(100, 2000, 0, null);
        List<Event> right = List.copyOf(history);
        List<UsageRow> rightRows;
        try (UsageIndex index = index()) {
            rightRows = index.page(early, AMPLE).rows();
        }
        for (long errorMs : new long[] {-500_000_000, 500_000_000}) {
            chronology = Chronology.NONE;
            history.replaceAll(event -> DateCorrection.apply(
                    List.of(new DateCorrection(0, 1500, errorMs)), right.get((int) event.seq() - 1)));
            try (UsageIndex index = index()) {
                assertThat(index.page(range(0, 1_000_000, 0, null), AMPLE)).isNotNull();
                assertThat(index.page(early, AMPLE).rows()).isNotEqualTo(rightRows);

                chronology = new Chronology(List.of(new DateCorrection(0, 1500, -errorMs)), null, null, List.of());

                assertThat(index.page(early, AMPLE).rows()).isNotEmpty().isEqualTo(rightRows);
            }
        }
    }

    @Test
    void anOutageReachesBlocksThatWereSummedBeforeItAndEachLeaseCountsForItsOwnPartOfIt() {
        history = new ArrayList<>(history.subList(0, 1));
        Event.Admit model = admissions(history(1)).values().iterator().next();
        for (int seq = 2; seq < 3 * BLOCK; seq++) {
            String id = "q" + seq;
            Query query = model.query().withId(id).withLeaseS(seq == 2 ? 7200 : 30);
            history.add(
                    seq <= 3 || seq > 2 * BLOCK + 10
                            ? new Event.Admit(seq, at(seq <= 3 ? 100 : 90_100), id, query, model.decision())
                            : seq == BLOCK + 5
                                    ? new Event.Release(seq, at(90_100), "q3", Lease.State.EXPIRED, null)
                                    : new Event.Fence(seq, at(0), "other"));
        }
        try (UsageIndex index = index()) {
            assertThat(coreHours(index, 0, 90_100) + coreHours(index, 90_100, 90_101))
                    .isCloseTo(coreHours(index, 0, 90_101), within(1e-9))
                    .isGreaterThan(200);
            double afterwards = coreHours(index, 90_100, 90_101);

            chronology = new Chronology(null, List.of(period(100, 90_100)), null, null);

            assertThat(coreHours(index, 0, 90_101)).isCloseTo(4 * 7230 / 3600.0 + afterwards, within(1e-9));
            assertThat(coreHours(index, 3700, 50_000)).isCloseTo(4, within(1e-9));
            assertThat(coreHours(index, 7300, 90_100)).isZero();
        }
    }

    @Test
    void whatIsUndatedHasRowsOfItsOwnAndIsCountedOnce() {
        try (UsageIndex index = index()) {
            List<UsageRow> inside =
                    index.page(range(1000, 2000, 0, null), AMPLE).rows();
            double outside = coreHours(index, 500, 1000) + coreHours(index, 2000, 2500);
            assertThat(index.page(range(500, 2500, 0, null), AMPLE).undated()).isNull();

            chronology = new Chronology(null, null, List.of(period(1000, 2000), period(2500, 2600)), null);

            assertThat(coreHours(index, 500, 2500)).isCloseTo(outside, within(1e-9));
            assertThat(index.page(range(1200, 1300, 0, null), AMPLE).rows()).isEmpty();
            List<UsageRow> undated = new ArrayList<>();
            String cursor = null;
            do {
                Usage.Page page = index.page(range(500, 2500, 3, cursor), AMPLE);
                undated.addAll(Objects.requireNonNullElse(page.undated(), List.of()));
                cursor = page.next();
            } while (cursor != null);
            assertThat(sorted(undated)).isNotEmpty().isEqualTo(sorted(inside));
        }
    }

    @Test
    void eventsThatAnEarlierReleaseMovedByAGuessAreUndated() {
        // A real log's dates do not step back by seconds, as those of this history do.
        history.replaceAll(event -> DateCorrection.apply(
                List.of(new DateCorrection(0, 1499, -20_000), new DateCorrection(1499, 1500, -10_000)), event));
        try (UsageIndex index = index()) {
            long all = admitted(index.page(range(-100, 5000, 0, null), AMPLE).rows());
            history.replaceAll(event -> DateCorrection.apply(List.of(new DateCorrection(0, 1500, 500_000_000)), event));

            chronology = new Chronology(List.of(new DateCorrection(0, 1500, -500_000_000)), null, null, null);

            Usage.Page page = index.page(range(-100, 5000, 0, null), AMPLE);
            long late = history.stream()
                    .skip(1500)
                    .filter(Event.Admit.class::isInstance)
                    .count();
            assertThat(admitted(page.rows())).isEqualTo(late);
            assertThat(admitted(page.undated())).isEqualTo(all - late);
        }
    }

    private static long admitted(List<UsageRow> rows) {
        return rows.stream()
                .filter(row -> row.by().equals("tenant"))
                .mapToLong(UsageRow::admitted)
                .sum();
    }

    private static Chronology.Period period(int from, int to) {
        return new Chronology.Period(at(from).toEpochMilli(), at(to).toEpochMilli());
    }

    @Test
    void aNewBlockDoesNotFetchTheFirstEventAgainSinceItMayBeArchived() {
        try (UsageIndex index = index()) {
            index.page(range(0, 1000, 0, null), AMPLE);
            readsOfTheFirstEvent = 0;

            check(index, 1000, 5000, 0);

            assertThat(readsOfTheFirstEvent).isZero();
        }
    }

    @Test
    void theDateOfALoanChangesNoReport() {
        int place = history.indexOf(history.stream()
                .filter(Event.Reject.class::isInstance)
                .findFirst()
                .orElseThrow());
        history.set(place, new Event.Loan(place + 1, at(400 * 86_400), "cores:t", "r", "s", 1, 0));

        try (UsageIndex index = index()) {
            assertThat(index.page(range(1000, 2000, 0, null), AMPLE).rows()).anyMatch(row -> row.admitted() > 0);
        }
    }

    @Test
    void anIndexThatIsFarBehindSaysSoAndGoesOn() {
        try (UsageIndex index = index()) {
            assertThat(index.page(range(0, 5000, 0, null), Duration.ZERO)).isNull();
            assertThat(eventsRead).isLessThan(2 * BLOCK);
            check(index, 0, 5000, 0);
        }
    }

    @Test
    void aCursorOutlastsItsLeaderAndABadOneIsNamed() {
        String cursor;
        List<UsageRow> rows = new ArrayList<>();
        try (UsageIndex index = index()) {
            Usage.Page first = index.page(range(0, 2000, 2, null), AMPLE);
            rows.addAll(first.rows());
            cursor = first.next();
        }
        try (UsageIndex index = index()) {
            rows.addAll(index.page(range(0, 3000, 1000, cursor), AMPLE).rows());
            assertThat(sorted(rows))
                    .isEqualTo(sorted(index.page(range(0, 2000, 0, null), AMPLE).rows()));
            for (String bad : List.of("", "1", "1.", "x.AAAAAAA", "1.fwAAAAA", "1.AH__")) {
                assertThatThrownBy(() -> index.page(range(0, 2000, 2, bad), AMPLE), bad)
                        .isInstanceOf(InvalidInputException.class);
            }
        }
    }

    @Test
    void aCursorIsTheSameAsThatOfTheLastReleaseWhichMayReadTheNextPage() {
        String ofLastRelease = "7.AwACdAADZnI";
        Account.Key after = new Account.Key(new Breakdown(Grouping.TENANT_SITE, null), "t", "fr", null);

        assertThat(Report.Cursor.parse(ofLastRelease).after()).isEqualTo(after);
        assertThat(new Report.Cursor(7, after).text()).isEqualTo(ofLastRelease);
    }

    private void checkAfterRestart() {
        eventsRead = 0;
        try (UsageIndex index = index()) {
            check(index, 0, 5000, 0);
        }
    }

    private void check(UsageIndex index, int from, int to, int limit) {
        Map<Account.Key, Account> earlier = accountsAt(from);
        List<UsageRow> expected = accountsAt(to).entrySet().stream()
                .map(each -> each.getValue()
                        .since(
                                earlier.getOrDefault(each.getKey(), new Account()),
                                each.getKey(),
                                at(from).toEpochMilli(),
                                at(to).toEpochMilli(),
                                Chronology.NONE))
                .filter(Objects::nonNull)
                .toList();
        Usage.Page page = index.page(range(from, to, limit, null), AMPLE);
        page = page == null ? index.page(range(from, to, limit, null), AMPLE) : page;
        List<UsageRow> rows = new ArrayList<>(page.rows());
        while (page.next() != null) {
            assertThat(page.rows()).hasSizeLessThanOrEqualTo(limit);
            page = index.page(range(from, to, limit, page.next()), AMPLE);
            rows.addAll(page.rows());
        }
        assertThat(sorted(rows)).as("from %d to %d", from, to).isEqualTo(sorted(expected));
    }

    /** In one stretch, with no blocks. */
    private Map<Account.Key, Account> accountsAt(int seconds) {
        Meter meter = new Meter(Meter.Mark.START, null, Holding.Cache.NONE, admissions(history)::get, Chronology.NONE);
        List<Posting> postings = history.stream()
                .takeWhile(event -> event.seq() == 1 || event.time().isBefore(at(seconds)))
                .map(meter::add)
                .filter(Objects::nonNull)
                .toList();
        Map<Account.Key, Account> accounts = new HashMap<>();
        for (Grouping grouping : Grouping.values()) {
            Breakdown by = new Breakdown(grouping, grouping.isByLabel() ? "team" : null);
            Map<String, Sheet> sheets = new HashMap<>();
            for (Posting posting : postings) {
                Posting.Label label = posting.labels().get(0);
                if (!grouping.isByLabel() || label.key().equals("team")) {
                    String tenant = grouping == Grouping.SITE || grouping == Grouping.LINK ? null : posting.tenant();
                    sheets.computeIfAbsent(tenant, first -> new Sheet(grouping))
                            .book(posting, grouping.isByLabel() ? label.value() : null, Chronology.NONE);
                }
            }
            sheets.forEach((tenant, sheet) -> sheet.lines()
                    .forEach(line -> line.accounts.forEach((place, account) ->
                            accounts.put(new Account.Key(by, tenant, place, line.value), account))));
        }
        return accounts;
    }

    private static double coreHoursFrom1000To2000(Instant start, Instant end) {
        long seconds = Math.min(end.getEpochSecond(), at(2000).getEpochSecond())
                - Math.max(start.getEpochSecond(), at(1000).getEpochSecond());
        return 4 * Math.max(0, seconds) / 3600.0;
    }

    private static UsageRange range(int from, int to, int limit, String cursor) {
        return new UsageRange(at(from), at(to), List.of(Grouping.values()), limit, cursor, "team");
    }

    private static Map<String, Event.Admit> admissions(List<Event> history) {
        return history.stream()
                .filter(Event.Admit.class::isInstance)
                .map(Event.Admit.class::cast)
                .collect(Collectors.toMap(Event.Admit::id, admit -> admit));
    }

    private UsageIndex index() {
        Map<String, Event.Admit> admissions = admissions(history);
        return new UsageIndex(
                folder,
                (after, limit) -> {
                    List<Event> page = history.stream()
                            .skip(after)
                            .limit(Math.min(limit, 7))
                            .toList();
                    eventsRead += page.size();
                    readsOfTheFirstEvent += after == 0 ? 1 : 0;
                    return page;
                },
                admissions::get,
                () -> chronology,
                BLOCK);
    }

    private static List<UsageRow> sorted(List<UsageRow> rows) {
        return rows.stream()
                .sorted(Comparator.comparing(row -> row.by() + row.tenant() + row.place() + row.label()))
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
                    .withTenant("é".repeat(1 + random.nextInt(3)))
                    .withLabels(Map.of(List.of("team", "tear", "tea").get(seq % 3), "x".repeat(seq % 2)));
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

    private static Usage.Parents parents(long seq, int fromS) {
        return new Usage.Parents(seq, at(fromS).toEpochMilli());
    }

    private static Instant at(int seconds) {
        return Instant.ofEpochSecond(1_000_000 + seconds);
    }
}
