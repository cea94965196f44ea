package dev.tollgate.testbed.faults;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What a run found. A slow machine can miss a target, but must never cause a failure. */
public final class ScenarioVerdict {
    private final Consumer<String> say;
    private final List<String> failures = new ArrayList<>();
    private final List<String> misses = new ArrayList<>();

    ScenarioVerdict(Consumer<String> say) {
        this.say = say;
    }

    /** Wrong answers, and things that never came right. */
    public List<String> failures() {
        return List.copyOf(failures);
    }

    public List<String> misses() {
        return List.copyOf(misses);
    }

    void note(String line) {
        say.accept("         " + line);
    }

    void require(boolean held, String what) {
        judge(held, what, "FAILED   ", failures);
    }

    void target(boolean met, String what) {
        judge(met, what, "MISSED   ", misses);
    }

    /** A slow recovery misses its target, and one that never came fails. */
    void recovery(double seconds, double targetS, String what) {
        if (Double.isInfinite(seconds)) {
            require(false, what);
        } else {
            target(seconds <= targetS, what);
        }
    }

    private void judge(boolean good, String what, String label, List<String> bad) {
        say.accept((good ? "ok       " : label) + what);
        if (!good) {
            bad.add(what);
        }
    }
}
