package dev.tollgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopierTest {
    private long nowMs;
    private final Copier copier = new Copier(() -> nowMs);
    private final List<Long> copiedAtMs = new ArrayList<>();

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the usual traffic between continents, 150,  1,   100, true",
        "a patrol of one link,                  80,  1,  1000, true",
        "a hundred sites that are idle,        150, 100,  125, true",
        "within a region,                       30,  1,   100, false",
        "a replica that stands by,             150, 100, 10000, false",
        "a busy connection,                    150,  1,     5, false",
        "a busy node,                          150, 100,   50, false"
    })
    void onlyThinStreamsOverLongPathsAreCopied(
            String what, long roundTripMs, int connections, long everyMs, boolean copied) {
        List<Predicate<Long>> filters = Stream.generate(() -> copier.<Long>filter(() -> roundTripMs, copiedAtMs::add))
                .limit(connections)
                .toList();
        send(filters, everyMs, 10_000);
        assertThat(copiedAtMs).allMatch(atMs -> atMs >= 3000);
        copiedAtMs.clear();
        send(filters, everyMs, 60_000);
        assertThat(copiedAtMs).hasSize(copied ? (int) (connections * 60_000L / everyMs) : 0);
    }

    @Test
    void aFloodEndsTheCopiesAtOnceAndTheyReturnAfterIt() {
        List<Predicate<Long>> filter = List.of(copier.filter(() -> 150, copiedAtMs::add));
        send(filter, 100, 10_000);
        copiedAtMs.clear();
        send(filter, 1, 20_000);
        assertThat(copiedAtMs).hasSizeLessThan(1000);
        send(filter, 100, 10_000);
        assertThat(copiedAtMs).endsWith(nowMs - 100);
    }

    private void send(List<Predicate<Long>> filters, long everyMs, long forMs) {
        for (long endMs = nowMs + forMs; nowMs < endMs; nowMs += everyMs) {
            for (Predicate<Long> filter : filters) {
                int before = copiedAtMs.size();
                assertThat(filter.test(nowMs)).isEqualTo(copiedAtMs.size() > before);
            }
        }
    }
}
