package dev.tollgate.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.analysis.workload.Estates;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShareTest {
    private static final List<Cell> CELLS =
            ClusterConfig.found(Estates.builtIn()).cells();

    @Test
    void everySiteIsInExactlyOneShare() {
        List<String> all = Share.ALL.sites(CELLS);
        for (int of = 1; of <= 14; of++) {
            List<String> shared = new ArrayList<>();
            for (int number = 1; number <= of; number++) {
                shared.addAll(new Share(number, of).sites(CELLS));
            }
            assertThat(shared).isEqualTo(all).hasSize(12);
        }
    }

    @Test
    void aShareAuditsTheHomesOfItsSites() {
        assertThat(Share.parse("2/3").homes(CELLS)).containsExactly(CELLS.get(1).name());
        assertThatThrownBy(() -> Share.parse("4/3")).hasMessageContaining("from 1 to N");
    }
}
