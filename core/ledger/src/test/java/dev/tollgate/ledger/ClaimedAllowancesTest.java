package dev.tollgate.ledger;

import static dev.tollgate.ledger.TwoCells.admit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantLimitBuilder;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The ledger checks a claim by itself, whatever its leader planned. The query q has a planned bill of $1. */
class ClaimedAllowancesTest {
    @Test
    void aSitesFirstClaimWinsAndIsBilledOnce() {
        TwoCells cells = withQuery(TenantLimit.named("default").maxDailyUsd(2.0));
        cells.apply(claim("fra", 1, 1, 250_000));
        cells.apply(claim("fra", 2, 1, 250_000));

        assertThat(cells.ledger.snapshot().leases().get(0).transfer().claims())
                .containsExactly(new Transfer.Claim("fra", 1, 1, 250_000));
        assertThat(cells.ledger.books().reserved(cells.estate().resourceIndex("usd-day:default")))
                .isEqualTo(1_250_000);
    }

    @Test
    void claimsAreRefusedPastABudgetOrACap() {
        for (var limit : List.of(
                TenantLimit.named("default").maxDailyUsd(1.5),
                TenantLimit.named("default").maxQueryUsd(1.5))) {
            TwoCells cells = withQuery(limit);

            assertThat(cells.apply(claim("fra", 1, 1, 300_000))).isInstanceOf(Outcome.Found.class);
            assertThat(cells.apply(claim("iad", 2, 1, 200_001))).isInstanceOf(Outcome.Refused.class);
            assertThat(cells.apply(claim("iad", 2, 1, 200_000))).isInstanceOf(Outcome.Found.class);
        }
    }

    @Test
    void bytesThatAreSentAgainAreBilledOnceToTheSameRunAndWithinTheLimits() {
        for (var limit : List.of(
                TenantLimit.named("default").maxDailyUsd(1.5),
                TenantLimit.named("default").maxQueryUsd(1.5))) {
            TwoCells cells = withQuery(limit);
            cells.apply(resent(1, 50_000));
            cells.apply(claim("fra", 1, 1, 250_000));
            List.of(resent(1, 100_000), resent(1, 100_000), resent(1, 60_000), resent(2, 200_000))
                    .forEach(cells::apply);

            assertThat(cells.apply(resent(1, 250_001))).isInstanceOf(Outcome.Refused.class);
            Outcome.Found last = (Outcome.Found) cells.apply(resent(1, 250_000));
            assertThat(last.record().lease().claimedUsd()).isEqualTo(0.5);
            assertThat(cells.history.events())
                    .filteredOn(Event.Claim.class::isInstance)
                    .extracting(event -> ((Event.Claim) event).usd())
                    .containsExactly(0.25, 0.1, 0.15);
        }
    }

    @Test
    void theAnswerThatEndsACappedQueryHasAllItsClaims() {
        assertThat(claimedAtEnd(FeatureLevel.SIX, 2.0, claim("fra", 1, 1, 250_000), resent(1, 100_000)))
                .isEqualTo(0.35);
        assertThat(claimedAtEnd(FeatureLevel.SIX, 2.0)).isZero();
        assertThat(claimedAtEnd(FeatureLevel.SIX, null)).isNull();
        assertThat(claimedAtEnd(FeatureLevel.FIVE, 2.0)).isNull();
    }

    private static @Nullable Double claimedAtEnd(int level, @Nullable Double maxUsd, Entry... claims) {
        TwoCells cells = new TwoCells(level, TenantLimit.named("default").build());
        Entry.Admit plain = admit("q", "fra", 1, 10, null, 1);
        cells.apply(new Entry.Admit(plain.query().toBuilder().maxUsd(maxUsd).build(), plain.decision()));
        List.of(claims).forEach(cells::apply);
        return ((Outcome.Found) cells.apply(new Entry.Cancel("q")))
                .record()
                .lease()
                .claimedUsd();
    }

    private static Entry resent(long run, long inAllMicroUsd) {
        return new Entry.ClaimAllowance("q", new Transfer.Claim("fra", run, 1, 250_000, inAllMicroUsd));
    }

    @Test
    void aLeaseThatHasEndedIsNotBilled() {
        TwoCells cells = withQuery(TenantLimit.named("default"));
        cells.apply(new Entry.Cancel("q"));
        cells.apply(claim("fra", 1, 1, 250_000));

        assertThat(cells.history.events()).noneMatch(Event.Claim.class::isInstance);
    }

    @Test
    void aReplacementThatWasPlannedOnCreditIsRefusedAfterAClaim() {
        TwoCells cells = withQuery(TenantLimit.named("default"));
        Entry.Admit next = admit("next", "fra", 1, 10, "q", 1);
        cells.apply(claim("fra", 1, 0, 0));

        assertThat(cells.apply(new Entry.Admit(next.query(), next.decision(), null, null, 1L, null, null, null)))
                .isInstanceOf(Outcome.Refused.class);
        assertThat(cells.apply(next)).isInstanceOf(Outcome.Found.class);
    }

    @Test
    void eachPartOfAClaimIsInTheDigest() {
        assertThat(Stream.of(
                                new Entry.Read("q"),
                                claim("fra", 1, 1, 1),
                                claim("iad", 1, 1, 1),
                                claim("fra", 2, 1, 1),
                                claim("fra", 1, 0.5, 1),
                                claim("fra", 1, 1, 2))
                        .map(entry -> {
                            TwoCells cells = withQuery(TenantLimit.named("default"));
                            cells.apply(entry);
                            return cells.ledger.digest();
                        }))
                .doesNotHaveDuplicates();
    }

    private static TwoCells withQuery(TenantLimitBuilder limit) {
        TwoCells cells = new TwoCells(FeatureLevel.LATEST, limit.build());
        assertThat(cells.apply(admit("q", "fra", 1, 10, null, 1))).isInstanceOf(Outcome.Found.class);
        return cells;
    }

    private static Entry claim(String site, long run, double margin, long microUsd) {
        return new Entry.ClaimAllowance("q", new Transfer.Claim(site, run, margin, microUsd));
    }
}
