package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Memory and GPUs, as the leader admits them. The sites a and b have both, and c has neither. */
class NamedResourcesTest {
    private static final double LONG_S = 1000;

    private static final Topology TOPOLOGY = new Topology(
            List.of(
                    new Site("a", "r", 1, 100).withResources(Map.of("memory_gb", 100.0, "gpus", 5.0)),
                    new Site("b", "r", 1, 100).withResources(Map.of("memory_gb", 100.0, "gpus", 3.0)),
                    new Site("c", "r", 1, 100)),
            List.of(new Link("a", "b", 100, 0.01, 10), new Link("a", "c", 100, 0.01, 10)),
            List.of(
                    TenantLimit.named("dept")
                            .maxResources(Map.of("memory_gb", 160.0))
                            .build(),
                    TenantLimit.named("ml")
                            .parent("dept")
                            .maxResources(Map.of("gpus", 2.0))
                            .build(),
                    TenantLimit.named("etl").parent("dept").build(),
                    TenantLimit.named("seven").maxCores(7.0).build(),
                    TenantLimit.named("eight").maxCores(8.0).build(),
                    TenantLimit.named("keeps-one")
                            .parent("eight")
                            .guaranteedCores(Map.of("c", 1.0))
                            .build(),
                    TenantLimit.named("has-the-rest").parent("eight").build()),
            null,
            List.of("gpus"));

    private final OneCell cell = new OneCell(TOPOLOGY, LearnedPricing.policy());

    @AfterEach
    void noPlanFailed() {
        assertThat(cell.faults).isEmpty();
    }

    @Test
    void memoryBindsBeforeCoresAndTheRejectionNamesIt() {
        cell.submit(0, at("first", "a", "memory_gb", 70), 10);
        cell.submit(1, at("second", "a", "memory_gb", 40), LONG_S);
        cell.submit(2, at("waits", "a", "memory_gb", 40).withMaxWaitS(100), LONG_S);
        cell.runUntil(12);

        assertThat(placement("first").reserved().resources()).isEqualTo(Map.of("a", Map.of("memory_gb", 70.0)));
        assertThat(rejection("second").blockedBy())
                .containsExactly(new Decision.Blocker("a/memory_gb", 40_000, 30_000));
        assertThat(rejection("second").message()).contains("a/memory_gb has 30 free", "needs 40.");
        assertThat(cell.results.get("waits").outcome()).isEqualTo("admit");
        assertThat(cell.results.get("waits").atS()).isBetween(10.0, 10.2);
    }

    @Test
    void aWaiterTakesMemoryThatFallsFreeAtASiteWhichItsRefusalDidNotName() {
        cell.submit(0, at("stays", "a", "memory_gb", 90), LONG_S);
        cell.submit(0, at("ends", "b", "memory_gb", 100), 17.3);
        cell.submit(1, anywhere("waits", Map.of("memory_gb", 60.0), false).withMaxWaitS(500), LONG_S);
        cell.runUntil(18);

        assertThat(placement("waits").reserved().resources()).containsOnlyKeys("b");
        assertThat(cell.results.get("waits").atS()).isLessThan(17.5);
    }

    @Test
    void gpusAreSharedAmongSitesInWholeNumbers() {
        cell.submit(0, anywhere("seven", Map.of("gpus", 7.0, "memory_gb", 150.0), true), LONG_S);
        cell.submit(1, anywhere("nine", Map.of("gpus", 9.0), true), LONG_S);
        cell.runUntil(2);

        // Memory alone would leave 4.67 of them at a.
        assertThat(placement("seven").reserved().thousandths())
                .containsEntry("a/gpus", 4000L)
                .containsEntry("b/gpus", 3000L);
        assertThat(rejection("nine").reason()).isEqualTo(Reasons.NEVER_FITS);
        assertThat(rejection("nine").message()).contains("Ask for less gpus");
    }

    @Test
    void coresThatAreSplitAsWholeGpusStillFitTheirQuota() {
        cell.submit(0, anywhere("sixths", Map.of("gpus", 6.0), true).withTenant("seven"), LONG_S);
        cell.runUntil(1);

        assertThat(cell.results.get("sixths").outcome()).isEqualTo("admit");
        assertThat(placement("sixths").reserved().millicores().values().stream()
                        .mapToLong(one -> one)
                        .sum())
                .isEqualTo(7001);
    }

    @Test
    void theyFitWhatAGuaranteeLeavesOfAQuotaToo() {
        cell.submit(0, anywhere("sixths", Map.of("gpus", 6.0), true).withTenant("has-the-rest"), LONG_S);
        cell.runUntil(1);

        assertThat(cell.results.get("sixths").outcome()).isEqualTo("admit");
    }

    @Test
    void whatFitsOnlyWithHalfAGpuNeverFits() {
        cell.submit(0, anywhere("odd", Map.of("gpus", 3.0, "memory_gb", 190.0), true), LONG_S);
        cell.submit(0, at("lacks", "c", "gpus", 1), LONG_S);
        cell.runUntil(2);

        assertThat(rejection("odd").reason()).isEqualTo(Reasons.NEVER_FITS);
        assertThat(rejection("lacks").reason()).isEqualTo(Reasons.NEVER_FITS);
        assertThat(rejection("lacks").message()).contains("inputs[0] may run has gpus");
    }

    @ParameterizedTest
    @CsvSource({"true, true,", "true, false,", "false, true, 4000"})
    void workThatMayBeSlowedOrStoppedReservesItsMemoryInFull(
            boolean preemptible, boolean canSlow, Double finishWithinS) {
        UnaryOperator<Query> paced = query -> query.toBuilder()
                .preemptible(preemptible)
                .canSlow(canSlow)
                .finishWithinS(finishWithinS)
                .maxWaitS(0.5)
                .build();
        // A tenant gets a floor under 1 only once enough of its queries have ended in time.
        for (int run = 0; run < 8; run++) {
            cell.submit(0, Query.of("known" + run, 1, List.of(Input.of(List.of("c"), 0, 1))), 1);
        }
        cell.submit(2, paced.apply(at("batch", "a", "memory_gb", 70)), LONG_S);
        cell.submit(3, paced.apply(at("next", "a", "memory_gb", 40)), LONG_S);
        cell.submit(3, at("urgent", "a", "memory_gb", 40), LONG_S);
        cell.runUntil(6);

        assertThat(placement("batch").floor()).isLessThan(1);
        assertThat(placement("batch").reserved().thousandths()).isEqualTo(Map.of("a/memory_gb", 70_000L));
        assertThat(rejection("next").blockedBy().get(0).resource()).isEqualTo("a/memory_gb");
        assertThat(rejection("urgent").blockedBy().get(0).resource()).isEqualTo("a/memory_gb");
    }

    @Test
    void quotasBindAtEveryLevelAndAQueryMayTakeJustAllOfOne() {
        cell.submit(0, anywhere("all", Map.of("memory_gb", 160.0), true).withTenant("etl"), 5);
        cell.submit(1, at("sibling", "b", "memory_gb", 1).withTenant("ml"), LONG_S);
        cell.submit(1, at("alone", "a", "gpus", 3).withTenant("ml"), LONG_S);
        cell.submit(6, at("later", "b", "memory_gb", 1).withTenant("ml"), LONG_S);
        cell.runUntil(7);

        assertThat(placement("all").reserved().resources()).hasSize(2);
        assertThat(rejection("sibling").reason()).isEqualTo(Reasons.OVER_QUOTA);
        assertThat(rejection("sibling").blockedBy().get(0).resource()).isEqualTo("resources.memory_gb:dept");
        assertThat(rejection("alone").retryable()).isFalse();
        assertThat(rejection("alone").message()).contains("resources.gpus:ml");
        assertThat(cell.results.get("later").outcome()).isEqualTo("admit");
    }

    @Test
    void aReplacementTakesOverMemoryAndANewLeaderStillCountsIt() {
        cell.submit(0, at("old", "a", "memory_gb", 90), LONG_S);
        cell.submit(1, at("new", "a", "memory_gb", 100).withReplaces("old"), LONG_S);
        cell.at(2, cell::elect);
        cell.submit(3, at("other", "a", "memory_gb", 0.0001), LONG_S);
        cell.runUntil(5);

        assertThat(cell.results.get("new").outcome()).isEqualTo("admit");
        assertThat(rejection("other").reason()).isEqualTo(Reasons.NO_CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQueryMayShrinkItsMemoryAtADrainingSiteButNotGrowIt(boolean preemptible) {
        UnaryOperator<Query> terms = query -> query.withPreemptible(preemptible);
        Topology drained = TOPOLOGY.withSites(TOPOLOGY.sites().stream()
                .map(site -> site.name().equals("a") ? site.withState(Site.State.DRAINING) : site)
                .toList());
        cell.submit(0, terms.apply(at("old", "a", "memory_gb", 50)), LONG_S);
        cell.at(1, () -> cell.leader.request(new Request.Amend(drained, 1), answer -> {}, cell.now()));
        cell.submit(3, terms.apply(at("larger", "a", "memory_gb", 51)).withReplaces("old"), LONG_S);
        cell.submit(6, terms.apply(at("smaller", "a", "memory_gb", 40)).withReplaces("old"), LONG_S);
        cell.runUntil(9);

        assertThat(rejection("larger").reason()).isEqualTo(Reasons.NO_CAPACITY);
        assertThat(placement("smaller").reserved().thousandths()).isEqualTo(Map.of("a/memory_gb", 40_000L));
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, 90_000})
    void aQueryMayShrinkAResourceThatNoSiteListsAnyMore(long healthyMillicores) {
        cell.healthyMillicores = healthyMillicores;
        Topology without = new Topology(
                TOPOLOGY.sites().stream()
                        .map(site -> site.withResources(Map.of()))
                        .toList(),
                TOPOLOGY.links());
        cell.submit(0, at("old", "a", "memory_gb", 50), LONG_S);
        cell.at(1, () -> cell.leader.request(new Request.Amend(without, 1), answer -> {}, cell.now()));
        cell.submit(2, at("fresh", "a", "memory_gb", 1), LONG_S);
        cell.submit(2, at("misspelt", "a", "memory", 40).withReplaces("old"), LONG_S);
        cell.submit(3, at("larger", "a", "memory_gb", 51).withReplaces("old"), LONG_S);
        cell.submit(6, at("smaller", "a", "memory_gb", 40).withReplaces("old"), LONG_S);
        cell.runUntil(9);

        assertThat(cell.results.get("smaller").outcome()).isEqualTo("admit");
        assertThat(placement("smaller").reserved().thousandths()).isEqualTo(Map.of("a/memory_gb", 40_000L));
        assertThat(rejection("larger").reason()).isEqualTo(Reasons.NEVER_FITS);
        assertThat(cell.results.get("fresh").outcome()).isEqualTo("Invalid");
        assertThat(cell.results.get("misspelt").outcome()).isEqualTo("Invalid");
    }

    @ParameterizedTest
    @CsvSource({"a, b, false", "c, c, true"})
    void aResourceIsBlamedOnlyIfThereWouldBeASiteWithoutIt(String first, String second, boolean isBlamed) {
        List<Input> inputs = List.of(
                new Input("", List.of(first), 1, 1, 0, true, null, List.of(first), null, Map.of("memory_gb", 1.0)),
                new Input("", List.of(second), 1, 1, 0, true, null, List.of(second), null, Map.of()));
        cell.submit(0, Query.builder("q", 10, inputs).singleSite(true).build(), LONG_S);
        cell.runUntil(1);

        assertThat(rejection("q").reason()).isEqualTo(Reasons.NEVER_FITS);
        assertThat(rejection("q").message()).contains("single_site");
        assertThat(rejection("q").message().contains("has memory_gb")).isEqualTo(isBlamed);
    }

    @ParameterizedTest
    @CsvSource({"memory, 1, no site has", "gpus, 1.5, whole number"})
    void aBadAmountIsInvalid(String name, double amount, String problem) {
        cell.submit(0, at("bad", "a", name, amount), LONG_S);
        cell.runUntil(1);

        Answer.Invalid invalid = (Answer.Invalid) cell.results.get("bad").answer();
        assertThat(invalid.field()).isEqualTo("inputs[0].resources." + name);
        assertThat(invalid.toString()).contains(problem);
    }

    @Test
    void belowTheLevelSitesAndQueriesMayNameNone() {
        ClusterConfig old = ClusterConfig.found(new Topology(List.of(new Site("a", "r", 1, 100)), List.of()))
                .foundedAt(FeatureLevel.LAST_RELEASE);

        assertThatThrownBy(() -> old.amend(TOPOLOGY))
                .hasMessageContainingAll("sites[0].resources", "runs this release");
        assertThatThrownBy(() -> new Estate(old).checkLevel(at("q", "a", "gpus", 1)))
                .hasMessageContainingAll("inputs[0].resources", "runs this release");
    }

    private static Query at(String id, String site, String resource, double amount) {
        return anywhere(id, Map.of(resource, amount), true).toBuilder()
                .computeSites(List.of(site))
                .build();
    }

    private static Query anywhere(String id, Map<String, Double> resources, boolean splittable) {
        Input input = new Input("", List.of("a"), 1, 7, 0, splittable, null, null, null, resources);
        return Query.of(id, 100, List.of(input)).withValue(1000);
    }

    private Placement placement(String id) {
        return ((Decision.Admission) cell.results.get(id).decision()).placement();
    }

    private Decision.Rejection rejection(String id) {
        return (Decision.Rejection) cell.results.get(id).decision();
    }
}
