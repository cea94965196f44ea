package dev.tollgate.relay.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.relay.link.SimulatedLink.Query;
import java.util.function.DoublePredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A link with a floor, and spare reads that fill the rest, whose far end beats for ten seconds. */
class CreditTest {
    private static final double END_S = 10;

    private SimulatedLink link;
    private Query floor;
    private double periodS;

    @ParameterizedTest
    @CsvSource({"5e6, 0.1", "5e6, 1", "1.25e9, 0.1", "1.25e9, 0.4"})
    void aCutIsSentAnEighthOfASecond(double rate, double floorShare) {
        run(rate, floorShare, atS -> atS > 4 && atS < 8);
        assertThat(bytes(4, 8) / rate).isBetween(0.05, 0.15);
        assertThat(bytes(8, 8.1) / rate).as("with one grant, and no burst").isLessThan(0.13);
        assertThat(link.bytes(floor, 9, END_S)).isGreaterThan(0.97 * floorShare * rate);
    }

    /** A lost packet holds up one lane, and so every other beat, until it is sent again. */
    @ParameterizedTest
    @ValueSource(doubles = {5e6, 1.25e9})
    void aLostPacketCostsNothing(double rate) {
        run(rate, 0.3, atS -> atS > 4 && atS < 5 && Math.round(atS / periodS) % 2 == 0);
        assertThat(link.bytes(floor, 4, 5)).isGreaterThan(0.97 * 0.3 * rate);
        assertThat(bytes(4, 5)).isGreaterThan(0.97 * Headroom.MOST_SHARE * rate);
    }

    @ParameterizedTest
    @CsvSource({"1, 0.3", "0.1, 0.6"})
    void aFloorMakesUpForAShortSilence(double floorShare, double silenceS) {
        run(5e6, 0.9 * floorShare, atS -> atS > 4 && atS < 4 + silenceS);
        assertThat(link.bytes(floor, 1, END_S) / floor.floorBytesPerS()).isGreaterThan(END_S - 1 - 0.05);
    }

    private void run(double rate, double floorShare, DoublePredicate isLost) {
        periodS = Credit.periodS(new LinkRates.Rate(1, rate, rate));
        link = new SimulatedLink(rate, Headroom.MOST_SHARE * rate, () -> 0);
        floor = new Query(floorShare * rate, 9, Double.POSITIVE_INFINITY, 0, END_S);
        link.add(floor);
        for (int rank = 0; rank < 4; rank++) {
            link.add(new Query(0, rank, Double.POSITIVE_INFINITY, 0, END_S));
        }
        for (int beat = 0; beat * periodS < END_S; beat++) {
            double atS = beat * periodS;
            if (!isLost.test(atS)) {
                link.at(atS, () -> link.scheduler.renewCredit(periodS, atS));
            }
        }
        link.runUntil(END_S);
    }

    private double bytes(double fromS, double untilS) {
        return link.sent.stream()
                .filter(one -> one.atS() >= fromS && one.atS() < untilS)
                .mapToDouble(SimulatedLink.Sent::bytes)
                .sum();
    }
}
