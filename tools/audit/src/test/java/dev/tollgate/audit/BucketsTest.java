package dev.tollgate.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BucketsTest {
    @Test
    void whatManyThreadsAddComesBackOnceAndUnderItsKey() throws IOException {
        int keys = 7;
        int count = 50_000;
        try (Buckets<Integer> buckets = new Buckets<>(Integer[]::new)) {
            IntStream.range(0, count).parallel().forEach(value -> buckets.add(value % keys, value));
            for (int key = 0; key < keys; key++) {
                List<Integer> values = new ArrayList<>();
                buckets.read(key, values::add);
                assertThat(values.stream().sorted().toList())
                        .isEqualTo(IntStream.iterate(key, value -> value < count, value -> value + keys)
                                .boxed()
                                .toList());
            }
        }
    }
}
