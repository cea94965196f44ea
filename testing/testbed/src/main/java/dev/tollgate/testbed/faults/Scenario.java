package dev.tollgate.testbed.faults;

import java.io.IOException;
import java.util.function.UnaryOperator;

/** One fault test. {@code adjust} sets what the script needs, such as five replicas. */
public record Scenario(String name, String summary, UnaryOperator<Conditions> adjust, Script script) {
    /** Runs while the traffic flows, and leaves no fault in force. */
    interface Script {
        void play(Stage stage) throws IOException, InterruptedException;
    }

    Scenario(String name, String summary, Script script) {
        this(name, summary, UnaryOperator.identity(), script);
    }
}
