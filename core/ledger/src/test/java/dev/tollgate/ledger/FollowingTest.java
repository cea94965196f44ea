package dev.tollgate.ledger;

import static dev.tollgate.ledger.TwoCells.admit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FollowingTest {
    /** IDs repeat, the site is often full, and leases run out. */
    @Test
    void aReplicaThatFollowsAndLeadsInTurnsAgreesWithOneThatAlwaysLeads() {
        Random random = new Random(1);
        TwoCells leader = new TwoCells(FeatureLevel.LATEST);
        TwoCells other = new TwoCells(FeatureLevel.LATEST);
        for (int seq = 1; seq <= 2000; seq++) {
            int firstId = seq * 3;
            Batch batch = new Batch(
                    1,
                    seq,
                    seq,
                    Stream.generate(() -> entry(random, firstId)).limit(20).toList());
            Applied expected = leader.ledger.apply(batch);
            if (random.nextInt(4) == 0) {
                Applied applied = other.ledger.apply(batch);
                assertThat(applied.outcomes()).isEqualTo(expected.outcomes());
                assertThat(applied.released()).isEqualTo(expected.released());
                assertThat(applied.vacated()).isEqualTo(expected.vacated());
                assertThat(applied.held()).hasSameSizeAs(expected.held());
            } else {
                assertThat(other.ledger.follow(batch)).isTrue();
            }
            assertThat(other.ledger.follow(batch)).isFalse();
            assertThat(other.ledger.books().reserved())
                    .isEqualTo(expected.books().reserved());
        }
        assertThat(other.history.events()).isEqualTo(leader.history.events());
        assertThat(other.history.events().stream().filter(Event.Release.class::isInstance))
                .hasSizeGreaterThan(1000);
        assertThat(other.ledger.snapshot()).usingRecursiveComparison().isEqualTo(leader.ledger.snapshot());
    }

    private static Entry entry(Random random, int firstId) {
        String id = "q" + (firstId + random.nextInt(60));
        Entry.Admit admit =
                admit(id, "fra", 1 + random.nextInt(30), 1, random.nextInt(3) == 0 ? earlier(id, random) : null, 0);
        return switch (random.nextInt(20)) {
            case 0 -> new Entry.Reject(admit.query(), new Decision.Rejection(id, "full", true, null, List.of(), "No."));
            case 1 -> new Entry.Cancel(id);
            case 2, 3 -> new Entry.Complete(id, null);
            case 4, 5 -> new Entry.Renew(id);
            case 6 -> new Entry.Read(id);
            case 7 -> new Entry.Pin(id, Long.MAX_VALUE);
            case 8 -> new Entry.Tick(Ledger.MAX_TICK_MS);
            default -> admit;
        };
    }

    private static String earlier(String id, Random random) {
        return "q" + (Integer.parseInt(id.substring(1)) - 1 - random.nextInt(10));
    }
}
