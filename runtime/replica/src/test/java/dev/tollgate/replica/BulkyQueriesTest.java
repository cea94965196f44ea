package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** It runs alone, since the collector's pauses would depose the leaders of other tests' cells, and theirs this one's. */
@Isolated
class BulkyQueriesTest {
    @TempDir
    Path root;

    @Test
    void aBatchLargerThanALogEntryGoesInPieces() throws IOException {
        submitBulkyAtOnce(60, 0);
    }

    /** Ratis by itself takes 64 MB, which is less than the leader does. These are 86. */
    @Test
    void asManyBulkyQueriesAsTheLeaderTakesCanBePendingAtOnce() throws IOException {
        submitBulkyAtOnce(450, 900);
    }

    private void submitBulkyAtOnce(int count, long roundTripMs) throws IOException {
        String wide = "\u754c".repeat(1000);
        Map<String, String> labels =
                IntStream.range(0, 64).boxed().collect(Collectors.toMap(key -> "k" + key, key -> wide));
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, roundTripMs).startAll()) {
            cell.awaitAgreement();
            int leader = cell.leader();
            List<CompletableFuture<Answer>> answers = new ArrayList<>();
            for (int number = 0; number < count; number++) {
                Query small = Samples.query("q" + number);
                Query large = Query.builder(small.id(), 60, small.inputs())
                        .tenant("t" + number)
                        .labels(labels)
                        .resultSite("s0")
                        .leaseS(600)
                        .build();
                answers.add(new CompletableFuture<>());
                cell.get(leader).request(new Request.Submit(large, 30_000), answers.get(number)::complete);
            }
            assertThat(answers).allMatch(answer -> answer.join() instanceof Answer.Recorded);
            cell.awaitAgreement();
        }
    }
}
