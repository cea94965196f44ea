package dev.tollgate.ledger;

import static dev.tollgate.ledger.TwoCells.admit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.tollgate.model.Amendment;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class DigestTest {
    static Stream<Arguments> differences() {
        return Stream.of(
                arguments("whether there is an archive", archived(0, 0), new Entry.Barrier()),
                arguments("how much is archived", archived(0, 1), archived(0, 2)),
                arguments("the archive's branch", archived(0, 1), archived(1, 1)),
                arguments(
                        "a borrower's implied shares",
                        new Entry.GrantTerm(TwoCells.NA, term(true, 1)),
                        new Entry.GrantTerm(TwoCells.NA, term(false, 1))),
                arguments(
                        "what is listed beside implied shares",
                        new Entry.GrantTerm(TwoCells.NA, term(true, 1)),
                        new Entry.GrantTerm(TwoCells.NA, term(true, 2))),
                arguments(
                        "this cell's implied shares",
                        new Entry.HoldTerm(TwoCells.NA, new Terms.Held(term(true, 1), List.of())),
                        new Entry.HoldTerm(TwoCells.NA, new Terms.Held(term(false, 1), List.of()))),
                arguments("a deadline", new Entry.Renew("q"), new Entry.Read("q")),
                arguments("a pin", new Entry.Pin("q", 5000), new Entry.Pin("q", 6000)),
                arguments("a holder", new Entry.Resume("q", "a"), new Entry.Resume("q", "b")),
                arguments("how a lease ended", new Entry.Cancel("q"), new Entry.Complete("q", null)),
                arguments("which ID was rejected", new Entry.Cancel("x"), new Entry.Cancel("y")),
                arguments(
                        "which ID holds the room",
                        admit("x", "fra", 1, 10, null, 0),
                        admit("y", "fra", 1, 10, null, 0)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("differences")
    void ledgersWithEqualTotalsAreToldApart(String name, Entry one, Entry other) {
        assertThat(digestAfter(one)).isEqualTo(digestAfter(one)).isNotEqualTo(digestAfter(other));
    }

    @Test
    void endingsFromBeforeLevelFourAreToldApartAfterTheUpgrade() {
        assertThat(digestAfter(FeatureLevel.THREE, new Entry.Cancel("q")))
                .isEqualTo(digestAfter(FeatureLevel.THREE, new Entry.Cancel("q")))
                .isNotEqualTo(digestAfter(FeatureLevel.THREE, new Entry.Complete("q", null)));
    }

    @Test
    void oneStepDoesNotReadThirtyMegabytesOfOldEvents() {
        TwoCells cells = new TwoCells(FeatureLevel.THREE);
        Map<String, String> labels = new HashMap<>();
        IntStream.range(0, 60).forEach(label -> labels.put("l" + label, "x".repeat(1000)));
        for (int number = 0; number < 499; number++) {
            Query large = admit("q" + number, "fra", 1, 10, null, 0).query().withLabels(labels);
            cells.apply(new Entry.Reject(large, Ledger.cancellation(large.id())));
        }
        cells.apply(new Entry.Amend(new Amendment(cells.estate().charter(), List.of()).raise(FeatureLevel.LATEST)));

        cells.apply(new Entry.DigestOldEvents(500));

        assertThat(cells.ledger.undigestedEvents())
                .as("the events that are left for later steps, which every release must count alike")
                .isEqualTo(491);
    }

    @Test
    void aLimitOnTheRunTimeCountsBeforeItHasCutAnyDeadline() {
        assertThat(LongStream.of(1000, 2000).map(maxRunS -> {
                    TwoCells cells = new TwoCells(
                            FeatureLevel.LATEST,
                            TenantLimit.named("*").maxRunS((double) maxRunS).build());
                    cells.apply(admit("q", "fra", 60, 100, null, 0));
                    return cells.ledger.digest();
                }))
                .doesNotHaveDuplicates();
    }

    @Test
    void aReplacedLeaseKeepsItsLimitOnTheRunTime() {
        TwoCells cells = new TwoCells(
                FeatureLevel.LATEST, TenantLimit.named("*").maxRunS(1000.0).build());
        cells.apply(admit("q", "fra", 60, 100, null, 0));
        cells.apply(admit("r", "fra", 20, 100, "q", 0));

        assertThat(cells.ledger.snapshot().replaced())
                .extracting(old -> old.lease().runLimitMs())
                .containsExactly(1_000_000L);
    }

    @Test
    void noEventIsArchivedUntilTheDigestCoversIt() {
        TwoCells cells = new TwoCells(FeatureLevel.THREE);
        cells.apply(new Entry.Cancel("x"));
        cells.apply(new Entry.Amend(new Amendment(cells.estate().charter(), List.of()).raise(FeatureLevel.LATEST)));

        assertThat(cells.apply(archived(0, 2))).isInstanceOf(Outcome.Refused.class);
        assertThat(cells.ledger.books().progress().archivedSeq()).isZero();

        cells.apply(new Entry.DigestOldEvents(10));
        cells.apply(archived(0, 2));
        assertThat(cells.ledger.books().progress().archivedSeq()).isEqualTo(2);
    }

    private static Entry archived(long branch, long lastSeq) {
        return new Entry.Archived(new ArchiveMark(branch, lastSeq));
    }

    private static TermRequest term(boolean impliesShares, long pinned) {
        List<TermRequest.Pin> pins = List.of(new TermRequest.Pin(TwoCells.FRA, pinned, TermRequest.FOR_EVER));
        return new TermRequest(1, 1, 0, 1, 0, pins, 0L, List.of(), Map.of(), impliesShares);
    }

    private static long digestAfter(Entry entry) {
        return digestAfter(FeatureLevel.LATEST, entry);
    }

    private static long digestAfter(int featureLevel, Entry entry) {
        TwoCells cells = new TwoCells(featureLevel);
        cells.apply(admit("q", "fra", 60, 100, null, 0));
        cells.pass(1);
        cells.apply(entry);
        cells.apply(new Entry.Barrier());
        cells.apply(new Entry.Amend(new Amendment(cells.estate().charter(), List.of()).raise(FeatureLevel.LATEST)));
        while (cells.ledger.books().progress().undigestedEvents() > 0) {
            cells.apply(new Entry.DigestOldEvents(2));
        }
        return cells.ledger.digest();
    }
}
