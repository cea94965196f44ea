package dev.tollgate.relay.hop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PacerTest {
    @Property(seed = "1", tries = 200)
    void noStretchOfTimeCarriesMoreThanTheRateAndOneBurst(
            @ForAll @IntRange(min = 1, max = 11) int digits, @ForAll long seed) {
        Random random = new Random(seed);
        double bytesPerS = Math.pow(10, digits - random.nextDouble());
        Pacer pacer = new Pacer(bytesPerS);
        double burst = Math.max(Pacer.LEAST_BURST_BYTES, 0.1 * bytesPerS) + pacer.chunkBytes();
        List<double[]> sent = new ArrayList<>();
        double nowS = 0;
        for (int chunk = 0; chunk < 300; chunk++) {
            int bytes = 1 + random.nextInt(pacer.chunkBytes());
            nowS += random.nextInt(100) == 0 ? 1e7 / bytesPerS : random.nextDouble() * bytes / bytesPerS;
            sent.add(new double[] {nowS + pacer.take(bytes, nowS), bytes});
        }
        double mostAhead = 0;
        for (int first = 0; first < sent.size(); first++) {
            double bytes = 0;
            for (double[] last : sent.subList(first, sent.size())) {
                bytes += last[1];
                mostAhead = Math.max(mostAhead, bytes - bytesPerS * (last[0] - sent.get(first)[0]));
            }
        }
        assertThat(mostAhead).isLessThan(burst + 1);
    }
}
