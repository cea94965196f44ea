package dev.tollgate.model;

import static dev.tollgate.model.TenantLimit.named;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TenantTreeTest {
    private static Topology with(TenantLimit... tenants) {
        return new Topology(List.of(new Site("a", "eu", 1, 100)), List.of(), List.of(tenants));
    }

    private static TenantLimit under(String parent, String name) {
        return named(name).parent(parent).build();
    }

    @Test
    void aChildMayBeListedBeforeItsParent() {
        TenantTree tree = new TenantTree(with(
                under("finance", "tax"),
                named("finance").build(),
                under("finance", "*"),
                named("ops").build()));

        assertThat(tree.of("tax").levels()).extracting(TenantLimit::name).containsExactly("tax", "finance");
        assertThat(tree.of("finance").children()).extracting(Tenant::name).containsExactly("tax", "*");
        assertThat(tree.roots()).extracting(Tenant::name).containsExactly("finance", "ops");
        assertThat(tree.of("unlisted").isSiblingOf(tree.of("tax"))).isTrue();
        assertThat(tree.of("ops").isSiblingOf(tree.of("tax"))).isFalse();
        assertThat(tree.of("tax").isWithin("finance")).isTrue();
        assertThat(tree.of("finance").isWithin("tax")).isFalse();
    }

    @Test
    void aQueryGetsTheTightestCapAndTheNearestDefault() {
        TenantLimit finance = named("finance")
                .maxCores(9.0)
                .maxRunS(60.0)
                .maxValue(5.0)
                .maxLeaseS(30.0)
                .defaultMaxWaitS(1.0)
                .defaultDeadline(2.0)
                .preemptible(true)
                .build();
        TenantLimit tax = named("tax")
                .parent("finance")
                .maxRunS(600.0)
                .maxValue(2.0)
                .defaultMaxWaitS(7.0)
                .preemptible(false)
                .build();

        assertThat(new TenantTree(with(finance, tax)).of("tax").rules())
                .isEqualTo(tax.toBuilder()
                        .maxRunS(60.0)
                        .maxLeaseS(30.0)
                        .defaultDeadline(2.0)
                        .preemptible(true)
                        .build());
    }

    @Test
    void aBadParentIsRefusedWithItsField() {
        TenantLimit top = named("a").build();
        assertThatThrownBy(() -> with(top, under("x", "b")))
                .hasMessageStartingWith("tenants[1].parent: names the unknown tenant 'x'");
        assertThatThrownBy(() -> with(under("a", "a")))
                .hasMessageStartingWith("tenants[0].parent: makes a cycle: a under a.");
        assertThatThrownBy(() -> with(top, under("c", "b"), under("b", "c")))
                .hasMessageStartingWith("tenants[1].parent: makes a cycle: b under c under b.");
        assertThatThrownBy(() -> with(named("*").build(), under("*", "b")))
                .hasMessageStartingWith("tenants[1].parent: is '*'");
        assertThatThrownBy(() -> with(top, under("a", "b"), under("b", "c"), under("c", "d"), under("d", "e")))
                .hasMessageStartingWith("tenants[4].parent: nests too deeply");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"finance.*", "*.tax", "team-?", "team[0-9]", "finance.+", "^finance", "finance%", "adhoc.${USER}"
            })
    void aNameThatLooksLikeAPatternIsRefused(String name) {
        Topology topology = with(named("*").build(), named(name).maxCores(1.0).build());

        assertThatThrownBy(() -> ClusterConfig.found(topology)).hasMessageStartingWith("tenants[1].name: is '" + name);
        assertThatThrownBy(() -> ClusterConfig.found(with()).amend(topology))
                .hasMessageContaining("looks like a pattern");
    }

    @Test
    void aStoredNameThatLooksLikeAPatternOpensAndBlocksNoChange() {
        TenantLimit old = named("finance.*").maxCores(1.0).build();
        ClusterConfig stored = new ClusterConfig(
                1,
                with(old),
                ClusterConfig.found(with()).cells(),
                Amendment.resourceNames(with(old)),
                FeatureLevel.LAST_RELEASE,
                null,
                null);

        assertThat(new Estate(stored.amend(with(old, named("ops").build()))).limitOf("finance.*"))
                .isEqualTo(old);
    }

    @Test
    void theNewFieldsAreRefusedBelowLevelThree() {
        ClusterConfig old = ClusterConfig.found(with()).foundedAt(FeatureLevel.LAST_RELEASE);
        Map.of(
                        "parent",
                        named("b").parent("a"),
                        "weight",
                        named("b").weight(2.0),
                        "max_running",
                        named("b").maxRunning(1),
                        "max_run_s",
                        named("b").maxRunS(9.0),
                        "preemptible",
                        named("b").preemptible(true))
                .forEach((field, tenant) -> assertThatThrownBy(
                                () -> old.amend(with(named("a").build(), tenant.build())))
                        .hasMessageStartingWith("tenants[1]." + field + ": "));
    }
}
