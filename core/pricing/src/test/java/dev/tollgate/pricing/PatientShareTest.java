package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Query;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PatientShareTest {
    @Test
    void anEstateRunsFullerIfItsQueriesCanWait() {
        assertThat(meanFill(300)).isGreaterThan(meanFill(0) + 0.005);
    }

    @Test
    void aWaitTooShortForRoomToFallFreeChangesLittle() {
        PatientShare share = new PatientShare();
        share.offered(new Market(0).query(1, 100).withMaxWaitS(1), new Scale(1, 100, 100, 0, 0, 0, 0));
        assertThat(share.headroom()).isBetween(0.95, 1.0);
    }

    /** Nothing waits in a market, so only the prices differ. */
    private static double meanFill(double maxWaitS) {
        Market market = new Market(0);
        Random random = new Random(1);
        int site = market.estate.compute(0);
        double fills = 0;
        for (int i = 0; i < 6000; i++) {
            market.pass(0.1);
            double size = Math.exp(random.nextGaussian() * 0.7);
            Query query = market.query(15 * size, 10 * size);
            market.offer(query.withMaxWaitS(maxWaitS));
            fills += i < 2000 ? 0 : Curves.fill(site, market);
        }
        return fills / 4000;
    }
}
