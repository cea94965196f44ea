package dev.tollgate.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestoreAmendmentTest {
    private static final List<String> TENANTS =
            IntStream.range(0, 2000).mapToObj(number -> "t" + number).toList();
    private static final ClusterConfig ONE_CELL = ClusterConfig.found(new Topology(
            List.of(new Site("a", "r", 1, 8)),
            List.of(),
            TENANTS.stream().map(name -> new TenantLimit(name, 1.0, null, null)).toList()));

    @Test
    void theOnlyCellsHeirTakesAllItsQuotasButNoneOfItsIds() {
        Estate restored = new Estate(restore(ONE_CELL, "all-2", 7));

        assertThat(restored.tenantsOwnedBy(1)).isEqualTo(TENANTS);
        assertThat(restored.homeOf("q@a")).isZero();
        assertThat(restored.latestGenerationOf(0)).isOne();
        assertThat(Amendment.authorOf(restored.charter().version())).isOne();
    }

    @Test
    void aSecondRestoreKeepsTheFirstOnesHeirAndEndOfTheHistory() {
        ClusterConfig restored = restore(ONE_CELL, "all-2", 7);

        assertThat(restore(restored, "all-2", 9)).isSameAs(restored);
        assertThatThrownBy(() -> restore(restored, "other", 7)).hasMessageContaining("restored already, as all-2");
    }

    @Test
    void aRestoreIsRefusedDuringAnUpgrade() {
        assertThatThrownBy(() -> restore(ONE_CELL.foundedAt(FeatureLevel.LAST_RELEASE), "all-2", 7))
                .hasMessageContaining("runs this release");
    }

    private static ClusterConfig restore(ClusterConfig base, String heir, long lastSeq) {
        return new Amendment(base, List.of("all"))
                .assign(
                        heir,
                        new Assignment(true, List.of("a"), TENANTS, null, 60, ArchivedCell.of("all", 1, 0, lastSeq)));
    }
}
