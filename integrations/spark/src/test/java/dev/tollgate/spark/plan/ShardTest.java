package dev.tollgate.spark.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.LongRange;

class ShardTest {
    @Property(seed = "1", tries = 200)
    void everyPartitionIsDealtOnceAndInOrderAndOnlyACopyExceedsItsShare(
            @ForAll List<@LongRange(min = 1, max = 1000) Long> bytes,
            @ForAll @DoubleRange(max = 0.5) double iad,
            @ForAll @DoubleRange(max = 0.5) double sin) {
        Map<String, Double> shares = Map.of("fra", 1 - iad - sin, "iad", iad, "sin", sin);
        List<Shard.Slice> slices = Shard.deal(bytes, shares, List.of("iad"));

        assertThat(slices.stream()
                        .flatMap(slice ->
                                IntStream.range(slice.from(), slice.to()).boxed()))
                .containsExactlyElementsOf(
                        IntStream.range(0, bytes.size()).boxed().toList());
        assertThat(slices)
                .filteredOn(slice -> !slice.site().equals("iad"))
                .allSatisfy(slice -> assertThat(sum(bytes.subList(slice.from(), slice.to())))
                        .isLessThanOrEqualTo(shares.get(slice.site()) * sum(bytes) + 1e-6));
    }

    private static double sum(List<Long> bytes) {
        return bytes.stream().mapToDouble(Long::doubleValue).sum();
    }
}
