package dev.tollgate.replica.raft.elections;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CheckQuorumTest {
    private final CheckQuorum.Solitude solitude = new CheckQuorum.Solitude();

    @Test
    void eachNewTermHasTheWholeSilenceAndOneMoreLook() {
        assertThat(givesUpAt(1, 0)).isEqualTo(3000);
        assertThat(givesUpAt(2, 4000)).isEqualTo(7000);
    }

    @Test
    void aSettledLeaderGivesUpAtTheSecondLook() {
        assertThat(solitude.hasLasted(1, false, 0, CheckQuorum.SILENCE_MS)).isFalse();
        assertThat(givesUpAt(1, 10_000)).isEqualTo(10_500);
    }

    private long givesUpAt(long term, long aloneFromMs) {
        return LongStream.range(0, 100)
                .map(look -> aloneFromMs + 500 * look)
                .filter(nowMs -> solitude.hasLasted(term, true, nowMs, CheckQuorum.SILENCE_MS))
                .findFirst()
                .orElseThrow();
    }
}
