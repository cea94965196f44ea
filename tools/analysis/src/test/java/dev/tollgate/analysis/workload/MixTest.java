package dev.tollgate.analysis.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;

class MixTest {
    private static final int COUNT = 10_000;

    private final Mix mix = new Mix(7);
    private final List<Query> plain = StreamSupport.stream(
                    Workload.of("day", 1).withPerMinute(60_000).spliterator(), false)
            .limit(COUNT)
            .map(line -> line.query())
            .toList();
    private final List<Query> mixed = plain.stream().map(mix::mixed).toList();

    @Test
    void queriesGetEachFeatureInItsShare() {
        assertThat(count(query -> query.finishWithinS() != null)).isBetween(2800L, 3200L);
        assertThat(count(Query::preemptible)).isBetween(900L, 1100L);
        assertThat(count(query -> mix.replacementOf(query) != null)).isBetween(430L, 570L);
        assertThat(count(query -> NamedResources.thousandthsAsked(query, NamedResources.MEMORY_GB) > 0))
                .isEqualTo(COUNT);
        assertThat(mixed.get(0).labels()).containsOnlyKeys("user", "job", "env", "app", "run");
        assertThat(mixed.stream().map(query -> query.labels().get("run")).distinct())
                .hasSizeGreaterThan(COUNT - 10);
    }

    @Test
    void aQueryIsMixedByItsIdAndTheSeedAlone() {
        assertThat(new Mix(7).mixed(plain.get(500))).isEqualTo(mixed.get(500));
        assertThat(new Mix(8).mixed(plain.get(500))).isNotEqualTo(mixed.get(500));
    }

    @Test
    void replacementsGrowOrShrinkAndKeepTheirHome() {
        int grown = 0;
        int shrunk = 0;
        for (Query old : mixed) {
            Mix.Replacement replacement = mix.replacementOf(old);
            if (replacement != null) {
                Query next = replacement.query();
                assertThat(next.replaces()).isEqualTo(old.id());
                assertThat(QueryId.siteOf(next.id())).isEqualTo(QueryId.siteOf(old.id()));
                assertThat(mix.replacementOf(next)).isNull();
                grown += next.cores() > old.cores() ? 1 : 0;
                shrunk += next.cores() < old.cores() ? 1 : 0;
            }
        }
        assertThat(List.of(grown, shrunk)).allMatch(count -> count > 180);
    }

    @Test
    void tenantsAreNestedThreeDeep() {
        Topology topology = mix.mixed(Estates.synthetic(52, 1), Mix.USUAL_TENANTS);

        assertThat(topology.sites()).allMatch(site -> site.resources().containsKey(NamedResources.MEMORY_GB));
        assertThat(topology.tenants())
                .hasSize(Mix.USUAL_TENANTS)
                .anyMatch(tenant -> tenant.weight() != null)
                .anyMatch(tenant -> tenant.maxDailyCoreHours() != null)
                .anyMatch(tenant -> !tenant.guaranteedCores().isEmpty());
        assertThat(new TenantTree(topology).of("t0").levels()).hasSize(3);
    }

    @Test
    void tooFewTenantsAreRefused() {
        assertThatThrownBy(() -> mix.mixed(Estates.builtIn(), 2)).hasMessageContaining("Give a number from");
    }

    private long count(Predicate<Query> kind) {
        return mixed.stream().filter(kind).count();
    }
}
