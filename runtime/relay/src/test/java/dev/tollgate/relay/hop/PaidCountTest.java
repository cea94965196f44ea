package dev.tollgate.relay.hop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The route has paid for 100 bytes. */
class PaidCountTest {
    private final PaidCount count = new PaidCount();

    @Test
    void aReadThatWasGivenUpCountsOnlyWhatItSentAndSendsNoMore() {
        PaidCount.Open stalled = count.tryCount(80, paid(1, 0, false));
        stalled.send(10);
        assertThat(count.tryCount(80, paid(2, 0, false))).isNull();

        count.giveUp(List.of(1L));

        assertThat(count.tryCount(90, paid(3, 0, false))).isNotNull();
        assertThatIllegalStateException().isThrownBy(() -> stalled.send(1));
        stalled.close();
        assertThat(count.bytes()).isEqualTo(100);
    }

    @Test
    void aSenderThatHasLostItsCountStartsFromWhatWasDelivered() {
        assertThat(count.tryCount(41, paid(7, 60, false))).isNull();
        assertThat(count.tryCount(40, paid(8, 60, false))).isNotNull();
    }

    @Test
    void aChangeOfCertificatesBreaksNoReadButItsLossesCount() {
        count.tryCount(100, paid(1, 0, false)).send(50);

        assertThat(count.tryCount(80, paid(1, 0, true))).isNotNull();
        assertThat(count.bytes()).isEqualTo(130);
    }

    @Test
    void aRequestThatArrivesAfterTheQuestionAboutItSendsNothing() {
        count.hear(ReadRoute.Paid.question(2, 0, List.of(1L)));

        assertThat(count.carried()).isEqualTo(new Carried(0, 2));
        assertThat(count.tryCount(10, paid(1, 0, false))).isNull();
        assertThat(count.tryCount(10, paid(3, 0, false))).isNotNull();
    }

    private static ReadRoute.Paid paid(long read, long deliveredBytes, boolean repeat) {
        return new ReadRoute.Paid(read, 100, deliveredBytes, List.of(), repeat);
    }
}
