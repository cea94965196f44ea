package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdFilterTest {
    private static Stream<String> ids(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(number -> prefix + number + "@fra");
    }

    @Test
    void asItGrowsItPassesEveryKnownIdAndFewOthers() {
        IdFilter filter = new IdFilter(0, 64 << 20);
        ids("known", 3_000_000).forEach(filter::add);

        assertThat(ids("known", 3_000_000).allMatch(filter::mayHave)).isTrue();
        assertThat(ids("new", 100_000).filter(filter::mayHave).count()).isLessThan(2000);
    }

    @Test
    void itPassesEverythingUntilItHasTheStoredIds() {
        IdFilter filter = new IdFilter(1000, 64 << 20);
        ids("stored", 1000).forEach(filter::addStored);
        ids("since", 1000).forEach(filter::add);
        assertThat(ids("new", 1000).allMatch(filter::mayHave)).isTrue();

        filter.hasAllStored();
        assertThat(Stream.concat(ids("stored", 1000), ids("since", 1000)).allMatch(filter::mayHave))
                .isTrue();
        assertThat(ids("new", 1000).filter(filter::mayHave).count()).isLessThan(50);
    }

    @Test
    void withTooLittleMemoryItStillMissesNothing() {
        IdFilter outgrown = new IdFilter(0, 1000);
        IdFilter hopeless = new IdFilter(1_000_000, 1000);
        ids("known", 10_000).forEach(outgrown::add);
        ids("known", 10_000).forEach(hopeless::add);

        assertThat(ids("known", 10_000).allMatch(outgrown::mayHave)).isTrue();
        assertThat(hopeless.needsStoredIds()).isFalse();
        assertThat(ids("stored", 1000).allMatch(hopeless::mayHave)).isTrue();
    }
}
