package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Snapshot.HeldLease;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PredecessorsTest {
    /** The order of the resources counts too: it is that of the events which a release writes. */
    @Test
    void theGroupsGiveWhatAPlainListWould() {
        Random random = new Random(1);
        Predecessors line = new Predecessors();
        List<HeldLease> plain = new ArrayList<>();
        for (int step = 0; step < 1000 || !plain.isEmpty(); step++) {
            if (step < 1000 && (plain.isEmpty() || random.nextInt(4) > 0)) {
                Claims claims = Claims.of(random.nextInt(20), 1 + random.nextInt(1000));
                plain.add(new HeldLease("q" + step, claims, 0, 0, 0, true, null, null, null, null, null));
                line.add(plain.get(plain.size() - 1));
            } else {
                line.remove(plain.remove(random.nextInt(plain.size())));
            }
            Map<Integer, Long> most = new LinkedHashMap<>();
            plain.forEach(lease ->
                    most.merge(lease.claims().resources()[0], lease.claims().amounts()[0], Math::max));

            assertThat(line.stream().toList()).isEqualTo(plain);
            for (Claims found : List.of(line.most(), line.mostOnShares())) {
                assertThat(found.resources())
                        .isEqualTo(most.keySet().stream()
                                .mapToInt(Integer::intValue)
                                .toArray());
                assertThat(found.amounts())
                        .isEqualTo(most.values().stream()
                                .mapToLong(Long::longValue)
                                .toArray());
            }
        }
        assertThat(line.isEmpty()).isTrue();
    }
}
