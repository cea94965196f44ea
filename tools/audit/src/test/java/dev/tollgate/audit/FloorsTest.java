package dev.tollgate.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Planted faults against the rules for floors, each beside its sound twin. The queries are planned for 8 s. */
class FloorsTest {
    private final Story story = new Story();

    @BeforeEach
    void deadlinesMayBeUsed() {
        found(FeatureLevel.TWO);
    }

    @ParameterizedTest
    @CsvSource({
        "16, 16, 0.5, 4000,",
        "16, 16, 0, 0,",
        "16, 16, 1, 8000,",
        "16, 16, 0.5, 3999, less than its parts need at its floor",
        "16, 16, 0.4, 4000, too slow for its deadline",
        "16, 16, 1.1, 9000, not between 0 and 1",
        "16, 32, 0.5, 4000, neither the query's nor",
        "  , 16, 0.5, 4000, neither the query's nor",
        "  ,   , 0.5, 4000, but no deadline",
        "16,   , 1, 8000, leaves out the query's deadline"
    })
    void aFloorIsReservedAndMeetsADeadline(
            @Nullable Double asked, @Nullable Double given, double floor, long reserved, @Nullable String fault)
            throws IOException {
        admit(Fixtures.query("q@a", "a", 8).withFinishWithinS(asked), "a", given, floor, Map.of("a", reserved));
        if (fault == null) {
            assertThat(story.violations()).isEmpty();
        } else {
            assertThat(story.violations()).singleElement().asString().contains(fault);
        }
    }

    @Test
    void aTenantsDefaultIsADeadline() throws IOException {
        found(FeatureLevel.TWO, tenant(null, null, null, 2.0));
        admit(Fixtures.query("own@a", "a", 1), "a", 16.0, 0, Map.of());
        assertThat(story.violations()).isEmpty();
        admit(Fixtures.query("other@a", "a", 1).withTenant("other"), "a", 16.0, 0, Map.of());
        assertThat(story.violations()).singleElement().asString().contains("other@a is misplaced: its deadline");
    }

    @Test
    void thereIsNoDeadlineWhileANodeMayDropIt() throws IOException {
        found(FeatureLevel.ONE);
        onSpare("q@a", "a", 1);
        assertThat(story.violations()).singleElement().asString().contains("below feature level 2");
    }

    @Test
    void aCoreQuotaCountsFullSpeed() throws IOException {
        found(FeatureLevel.TWO, tenant(9.0, null, null, null));
        onSpare("one@a", "a", 9);
        assertThat(story.violations()).isEmpty();
        onSpare("two@a", "a", 1);
        assertThat(story.violations()).singleElement().asString().contains("reserves 10000 of cores:default");
    }

    @Test
    void aBandwidthQuotaCountsFullSpeed() throws IOException {
        found(FeatureLevel.TWO, tenant(null, 1.5, null, null));
        onSpare("one@a", "b", 1);
        assertThat(story.violations()).isEmpty();
        onSpare("two@a", "b", 1);
        assertThat(story.violations()).singleElement().asString().contains("reserves 2000000 of bandwidth:default");
    }

    @Test
    void aBudgetCountsTheWholeBill() throws IOException {
        found(FeatureLevel.TWO, tenant(null, null, 0.03, null));
        onSpare("one@a", "b", 1);
        assertThat(story.violations()).isEmpty();
        onSpare("two@a", "b", 1);
        assertThat(story.violations()).singleElement().asString().contains("$0.04 was admitted on usd-day:default");
    }

    @Test
    void aQueryOnSpareNeedsProofOfLife() throws IOException {
        onSpare("q@a", "b", 1);
        story.held(Op.SUBMIT, "q@a", 1000, 1010, 30);
        assertThat(story.violations()).isEmpty();
        story.outages.add(Outage.ofSite("b", Fixtures.at(500), Fixtures.at(2000)));
        story.outages.add(Outage.ofLink("a>b", Fixtures.at(500), Fixtures.at(2000)));
        assertThat(story.violations()).hasSize(2).allMatch(found -> found.startsWith("4: q@a"));
    }

    private void onSpare(String id, String site, int cores) {
        admit(Fixtures.query(id, "a", cores).withFinishWithinS(16.0), site, 16.0, 0, Map.of());
    }

    private void admit(Query query, String site, @Nullable Double deadlineS, double floor, Map<String, Long> cores) {
        Placement full = Fixtures.admission(query, site).placement();
        Placement slowed = new Placement(
                full.parts(),
                new Placement.Reserved(cores, Map.of()),
                full.usd(),
                floor,
                deadlineS == null ? null : new Placement.Deadline(deadlineS, 1, query.durationS()));
        story.admit("east", query, new Decision.Admission(query.id(), slowed, 0, 1));
    }

    private static TenantLimit tenant(
            @Nullable Double cores, @Nullable Double gbps, @Nullable Double dailyUsd, @Nullable Double deadline) {
        return new TenantLimit("default", cores, gbps, null, null, null, null, dailyUsd, null, Map.of(), deadline);
    }

    private void found(int featureLevel, TenantLimit... tenants) {
        Topology plain = Fixtures.topology(10);
        ClusterConfig config = ClusterConfig.found(
                        new Topology(plain.sites(), plain.links(), List.of(tenants)),
                        Fixtures.charter(10).cells())
                .foundedAt(featureLevel);
        story.histories.values().forEach(history -> history.set(0, new Event.Amend(1, Story.ANY_TIME, config)));
    }
}
