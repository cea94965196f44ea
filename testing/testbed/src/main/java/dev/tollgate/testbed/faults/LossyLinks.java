package dev.tollgate.testbed.faults;

import dev.tollgate.client.ClientClock;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import dev.tollgate.testbed.wan.PacketLoss;
import java.io.IOException;

/** Links between continents that lose packets. A little may lengthen the slowest waits by half, and much may only cost time. */
final class LossyLinks {
    private static final double TIMED_S = 60;

    private LossyLinks() {}

    static void play(Stage stage) throws IOException, InterruptedException {
        stage.pass(20);
        Sample healthy = timed(stage, PacketLoss.NONE, TIMED_S);
        stage.verdict.note("healthy: " + healthy.figures());
        Sample lossy = timed(stage, new PacketLoss(2, 0), TIMED_S);
        int unreachable = lossy.where(Observed::unreachable).size();
        stage.verdict.target(lossy.waitMs(99) <= 1.5 * healthy.waitMs(99), "2% lost: " + lossy.figures());
        stage.verdict.target(unreachable == 0, "  %d refused as unreachable".formatted(unreachable));
        stage.verdict.note("10% lost, and 30 ms of jitter: "
                + timed(stage, new PacketLoss(10, 30), TIMED_S / 3).figures());
    }

    /** The queries of that time whose IDs name their homes. */
    private static Sample timed(Stage stage, PacketLoss loss, double seconds) throws IOException, InterruptedException {
        Fault fault = stage.saboteur.lose(loss);
        long fromUs = ClientClock.micros();
        stage.pass(seconds);
        long toUs = ClientClock.micros();
        stage.pass(6);
        fault.repair();
        return stage.crowd
                .sample()
                .sentIn(fromUs, toUs)
                .where(one -> one.query().id().contains("@"));
    }
}
