package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TotalsTest {
    @Test
    void noCopyChangesAfterItIsMadeAndTwoCopiesKnowWhereTheyDiffer() {
        Random random = new Random(1);
        Totals totals = new Totals(1000);
        long[] plain = new long[1000];
        List<Totals> copies = new ArrayList<>();
        List<long[]> expected = new ArrayList<>();
        for (int batch = 0; batch < 200; batch++) {
            for (int change = random.nextInt(4); change > 0; change--) {
                int index = random.nextInt(plain.length);
                totals.add(index, change);
                plain[index] += change;
            }
            copies.add(totals.copy());
            expected.add(plain.clone());
            assertThat(totals.digest()).isEqualTo(Digests.ofAmounts(plain));
        }
        for (int batch = 0; batch < copies.size(); batch++) {
            long[] then = expected.get(batch);
            List<Integer> differing = new ArrayList<>();
            totals.copy().forEachDifference(copies.get(batch), differing::add);
            assertThat(copies.get(batch).toArray()).isEqualTo(then);
            assertThat(differing)
                    .isEqualTo(IntStream.range(0, 1000)
                            .filter(at -> then[at] != plain[at])
                            .boxed()
                            .toList());
        }
    }
}
