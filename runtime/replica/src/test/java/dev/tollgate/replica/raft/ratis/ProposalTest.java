package dev.tollgate.replica.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.replica.store.EncodedBatch;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProposalTest {
    private static Batch large(long seq) {
        return new Batch(7, seq, 0, Collections.nCopies(3500, new Entry.Read("x".repeat(1000))));
    }

    private static List<Proposal> pieces(Batch batch) {
        return Proposal.of(EncodedBatch.packed(batch));
    }

    @Test
    void piecesJoinAgainAfterABatchThatWasNeverFinished() {
        Proposal.Joiner joiner = new Proposal.Joiner();
        assertThat(joiner.add(pieces(large(1)).get(0).content())).isNull();
        Batch opening = new Batch(8, 0, 0, List.of()); // The packed form has no leader's level.
        List<Batch> joined = Stream.of(large(2), opening)
                .flatMap(batch -> pieces(batch).stream())
                .map(piece -> joiner.add(piece.content()))
                .filter(Objects::nonNull)
                .map(bytes -> EncodedBatch.read(bytes.toByteArray()).batch())
                .toList();
        assertThat(joined).containsExactly(large(2), opening);
    }

    @Test
    void nothingFollowsAGap() {
        List<Proposal> log = Stream.of(Batch.opening(7, 0), large(1), large(2))
                .flatMap(batch -> pieces(batch).stream())
                .toList();
        assertThat(log).hasSize(9);
        for (int earlier = 0; earlier < log.size(); earlier++) {
            for (int later = 1; later < log.size(); later++) {
                assertThat(log.get(later).follows(log.get(earlier))).isEqualTo(later == earlier + 1);
            }
        }
        assertThat(log.get(1).follows(pieces(Batch.opening(8, 0)).get(0))).isFalse();
    }
}
