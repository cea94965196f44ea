package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.ArchiveMark;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader's part in leaving settled IDs to the archive. */
class ArchivedIdsTest {
    private static final Topology TOPOLOGY = new Topology(List.of(new Site("a", "r", 1, 100)), List.of());

    /** A new leader only takes a holder's submit back, if the ID is undecided. */
    @Test
    void aHolderThatCancelsAnArchivedIdIsToldItsRecord() {
        OneCell cell = new OneCell(TOPOLOGY, FirstCopyPricing.POLICY);
        cell.submit(0, Holder.named(query("job"), "a"), 1);
        cell.runUntil(3);
        cell.archived.add("job");
        cell.elect();

        List<Answer> answers = new ArrayList<>();
        cell.leader.request(new Request.Cancel("job", "a"), answers::add, cell.now());
        cell.runUntil(4);

        assertThat(answers)
                .containsExactly(new Answer.Recorded(cell.history.find("job").record()));
    }

    @Test
    @KnownBug("NEW5160")
    void aShrinkOfAnOldLeaseReadsNothingOnTheLeadersThread() {
        OneCell cell = new OneCell(TOPOLOGY, FirstCopyPricing.POLICY);
        cell.submit(
                0, Query.of("old", 100, List.of(Input.of(List.of("a"), 0, 100))).withPreemptible(true), 1000);
        cell.at(
                1,
                () -> cell.leader.request(
                        new Request.Amend(new Topology(List.of(new Site("a", "r", 1, 10)), List.of()), 1),
                        unheard -> {},
                        cell.now()));
        cell.submit(
                2,
                Query.of("less", 100, List.of(Input.of(List.of("a"), 0, 50)))
                        .withPreemptible(true)
                        .withReplaces("old"),
                1000);
        cell.runUntil(5);

        assertThat(cell.readInFull).isEmpty();
    }

    @Test
    void anUploadIsLoggedOnceTheEventsOfAnEarlierReleaseAreDigested() {
        OneCell cell = new OneCell(
                ClusterConfig.found(TOPOLOGY).foundedAt(FeatureLevel.THREE),
                FirstCopyPricing.POLICY,
                LeaseMemory.UNBOUNDED);
        cell.inherit(IntStream.range(0, 10_000)
                .mapToObj(place -> new Entry.Cancel("q" + place))
                .toArray(Entry[]::new));
        cell.runUntil(0.3);
        cell.uploaded = new ArchiveMark(0, 1000);

        cell.leader.request(new Request.RaiseFeatureLevel(FeatureLevel.FIVE), unheard -> {}, cell.now());
        cell.runUntil(0.5);
        assertThat(cell.ledger().estate().hasLevel(FeatureLevel.FIVE)).isTrue();
        assertThat(cell.ledger().progress().undigestedEvents()).isPositive();
        assertThat(cell.ledger().progress().archived()).isNull();
        cell.runUntil(6);
        assertThat(cell.ledger().progress().archived()).isEqualTo(cell.uploaded);
    }

    private static Query query(String id) {
        return Query.of(id, 1, List.of(Input.of(List.of("a"), 0, 1)));
    }
}
