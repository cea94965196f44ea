package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.relay.hop.LineQuestion;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OtherSitesTest {
    private static final long HOUR_MS = 3_600_000;

    private final OtherSites others = new OtherSites(Map.of("b", 1.0));
    private final List<Promise<LineQuestion.Spent>> questions = new ArrayList<>();

    @Test
    void aSitesOwnSlackIsNotCounted() {
        OtherSites two = new OtherSites(Map.of("b", 1.0, "c", 5.0));

        assertThat(two.ask(site -> Future.succeededFuture(new LineQuestion.Spent(100, 3)), HOUR_MS)
                        .await())
                .isEqualTo(2);
    }

    @Test
    void aSilentSiteHoldsUpNoMoreReadsUntilItAnswers() {
        assertThat(ask(1).await()).isZero();

        assertThat(ask(HOUR_MS).result()).isZero();
        assertThat(questions).hasSize(1);
        questions.get(0).fail("timed out");
        assertThat(ask(HOUR_MS).result()).isZero();
        questions.get(1).complete(new LineQuestion.Spent(0, 9));

        Future<Double> usd = ask(HOUR_MS);
        questions.get(2).complete(new LineQuestion.Spent(0, 4));
        assertThat(usd.await()).isEqualTo(3);
    }

    private Future<Double> ask(long waitMs) {
        return others.ask(
                site -> {
                    Promise<LineQuestion.Spent> question = Promise.promise();
                    questions.add(question);
                    return question.future();
                },
                waitMs);
    }
}
