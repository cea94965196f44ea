package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Two cells tell each other of 100 resources, twice a second. */
class PeerPressuresTest {
    private static final int RESOURCES = 100;
    private static final Tuning TUNING = Tuning.without(Set.of());

    private static final class Cell {
        final Pressure own = new Pressure(TUNING);
        final Pressure remote = new Pressure(TUNING);
        final UsualValue usualValue = new UsualValue(TUNING);
        final PeerPressures peers = new PeerPressures(
                () -> new PeerPressures.News(own.report(usualValue), new double[0]),
                (told, present) -> PressureChanges.between(told, present, remote, usualValue.meanMultiple()));

        Cell() {
            own.resize(RESOURCES);
            remote.resize(RESOURCES);
            usualValue.add(1);
        }
    }

    private final Cell sender = new Cell();
    private Cell receiver = new Cell();
    private double nowS;
    private boolean readsChanges = true;

    @Test
    void onlyRatesThatHaveMovedAreTold() {
        settle();
        sender.own.add(7, Signal.TRAFFIC, 50);
        sender.own.add(8, Signal.TRAFFIC, 0.5);
        assertThat(step(true)).hasSize(6 + 4);
        assertAgree();
    }

    @Test
    void aCellOfTheLastReleaseIsSentWholeReports() {
        readsChanges = false;
        settle();
        assertThat(step(true)).startsWith(-1).hasSize(4 + 4 * RESOURCES);
    }

    @Test
    void aCellThatMissesChangesAsksForAWholeReport() {
        settle();
        sender.own.add(7, Signal.REFUSALS, 50);
        step(false);
        step(true);
        step(true);
        assertAgree();
    }

    @Test
    void soDoesANewLeader() {
        settle();
        receiver = new Cell();
        step(true);
        step(true);
        assertAgree();
    }

    @Test
    void ratesThatRiseFadeAndVanishAreNeverFarOut() {
        List<Signal> signals = List.of(Signal.values());
        SplittableRandom dice = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            sender.own.add(dice.nextInt(RESOURCES), signals.get(dice.nextInt(3)), dice.nextDouble(10));
            sender.own.fade(0.5);
            if (round % 100 == 99) {
                sender.own.clear();
            }
            step(true);
            assertAgree();
        }
    }

    private void settle() {
        for (int resource = 0; resource < RESOURCES; resource++) {
            sender.own.add(resource, Signal.TRAFFIC, 100);
        }
        step(true);
        step(true);
    }

    /** Returns what the sender says. */
    private double[] step(boolean arrives) {
        nowS += 0.5;
        sender.peers.haveNews();
        receiver.peers.haveNews();
        double[] news = sender.peers.newsFor(1, nowS, readsChanges);
        if (arrives) {
            receiver.peers.hear(0, news, RESOURCES, nowS);
        }
        sender.peers.hear(1, receiver.peers.newsFor(0, nowS, readsChanges), RESOURCES, nowS);
        return news;
    }

    private void assertAgree() {
        receiver.peers.sum(receiver.remote, receiver.usualValue, nowS);
        for (int resource = 0; resource < RESOURCES; resource++) {
            for (Signal signal : Signal.values()) {
                assertThat(receiver.remote.rate(resource, signal))
                        .isCloseTo(sender.own.rate(resource, signal), withinPercentage(1.001));
            }
        }
    }
}
