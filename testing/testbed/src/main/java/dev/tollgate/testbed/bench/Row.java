package dev.tollgate.testbed.bench;

import dev.tollgate.client.ClientOptions.Batching;
import java.util.Locale;
import java.util.function.Consumer;

/** The measurements, each with its usual settings. */
public enum Row {
    WAN(trial -> {
        trial.wan = true;
        trial.shape = "day";
        trial.rate = 2000 / 60.0;
        trial.load = 1;
        trial.warmUpS = 30;
        trial.seconds = 120;
    }),
    LAN(trial -> trial.warmUpS = 30),
    BATCH(trial -> oneCell(trial, 30_000, Batching.ALWAYS)),
    SINGLE(trial -> oneCell(trial, 10_000, Batching.NEVER)),
    PEAK(Row::peak),
    CONTESTED(trial -> closedLoop(trial, 1 / 2.0)),
    ROOMY(trial -> closedLoop(trial, 1 / 6.0)),
    OVERLOAD(trial -> {
        oneCell(trial, 100_000, Batching.ALWAYS);
        trial.retryBusy = false;
    }),
    BACKLOG(trial -> {
        trial.burst = 5000;
        trial.rate = 3000;
        trial.batching = Batching.ALWAYS;
    }),
    HISTORY(trial -> {
        peak(trial);
        trial.stored = 30_000_000;
    }),
    REFILL(trial -> {
        oneCell(trial, 200, Batching.ADAPTIVE);
        trial.wan = true;
        trial.load = 0.5;
        trial.stored = 33_000_000;
        trial.warmUpS = 10;
        trial.seconds = 240;
    }),
    QUALITY(trial -> {
        trial.sites = 100;
        trial.rate = 5000;
        trial.load = 1.05;
        trial.warmUpS = 60;
    }),
    INTERFACE(trial -> {
        trial.rate = 3000;
        trial.warmUpS = 5;
    });

    @SuppressWarnings("ImmutableEnumChecker")
    private final Consumer<Trial> settings;

    Row(Consumer<Trial> settings) {
        this.settings = settings;
    }

    public Trial trial() {
        Trial trial = new Trial(this);
        settings.accept(trial);
        return trial;
    }

    /** The others make their queries beforehand, or compare them with a replay. */
    public boolean takesTheMix() {
        return !isClosedLoop() && !storesHistory() && this != QUALITY && this != INTERFACE;
    }

    boolean isClosedLoop() {
        return this == CONTESTED || this == ROOMY;
    }

    boolean storesHistory() {
        return this == HISTORY || this == REFILL;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    private static void peak(Trial trial) {
        oneCell(trial, 80_000, Batching.ALWAYS);
        trial.window = 4000;
    }

    private static void closedLoop(Trial trial, double size) {
        trial.cells = 1;
        trial.shape = "day";
        trial.size = size;
        trial.seconds = 10;
    }

    private static void oneCell(Trial trial, double rate, Batching batching) {
        trial.cells = 1;
        trial.rate = rate;
        trial.batching = batching;
    }
}
