package dev.tollgate.spark.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class TopRowsTest {
    private static final Comparator<Integer> WITH_TIES = Comparator.comparing(row -> Math.floorMod(row, 3));

    @Property(seed = "1", tries = 200)
    void theSameRowsWinHoweverTheyAreDivided(
            @ForAll List<Integer> left, @ForAll List<Integer> right, @ForAll @IntRange(max = 8) int limit) {
        assertThat(first(limit, both(first(limit, left), first(limit, right))))
                .isEqualTo(both(left, right).stream()
                        .sorted(WITH_TIES)
                        .limit(limit)
                        .toList());
    }

    private static List<Integer> first(int limit, List<Integer> rows) {
        List<Integer> kept = new ArrayList<>();
        TopRows.first(limit, rows.iterator(), WITH_TIES, row -> row).forEachRemaining(kept::add);
        return kept;
    }

    private static List<Integer> both(List<Integer> left, List<Integer> right) {
        List<Integer> all = new ArrayList<>(left);
        all.addAll(right);
        return all;
    }
}
