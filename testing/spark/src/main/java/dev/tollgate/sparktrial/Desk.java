package dev.tollgate.sparktrial;

import dev.tollgate.sparktrial.Player.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** A session with the extension and one without, which are given the same statements. */
record Desk(DriverProcess placed, DriverProcess plain, int number) {
    private static final AtomicLong REQUESTS = new AtomicLong();

    /** Enough that two rows are all but sure to come in both orders. */
    private static final int REORDERINGS = 16;

    enum Verdict {
        EQUAL,
        /** Both failed, with the same class of error. */
        SAME_ERROR,
        /** Plain Spark's own result varies from run to run, or with the order of rows. What never varies is equal. */
        LEFT_OPEN,
        REFUSED,
        DIFFERENT
    }

    /** {@code plain} is null after a refusal. */
    record Finding(Verdict verdict, Outcome placed, Outcome plain) {}

    /** A refused statement is kept from plain Spark too, so that both keep the same tables. */
    Finding compare(String name, Action action, String argument) {
        Outcome got = send(placed, name, action, argument);
        if (got.isClearRefusal()) {
            return new Finding(Verdict.REFUSED, got, null);
        }
        Outcome wanted = send(plain, name, action, argument);
        if (got.isSameAs(wanted)) {
            return new Finding(got.failed() ? Verdict.SAME_ERROR : Verdict.EQUAL, got, wanted);
        }
        // A random statement has one right result by its making, and a command cannot be run again.
        boolean open = action == Action.SQL && (got.isQuery() || wanted.isQuery()) && isLeftOpen(got, wanted);
        return new Finding(open ? Verdict.LEFT_OPEN : Verdict.DIFFERENT, got, wanted);
    }

    /** For the trial's own preparations, which must succeed. */
    void onBoth(Action action, String argument) {
        for (DriverProcess side : List.of(placed, plain)) {
            require(side, action, argument);
        }
    }

    Outcome require(DriverProcess side, Action action, String argument) {
        Outcome outcome = send(side, "setup", action, argument);
        if (outcome.failed()) {
            throw new IllegalStateException(action + " " + argument + " failed: " + outcome.error());
        }
        return outcome;
    }

    Outcome send(DriverProcess side, String name, Action action, String argument) {
        String label = name + " #" + REQUESTS.incrementAndGet() + ".";
        return side.send(label, new Player.Request(label, number, action, argument), Outcome.class)
                .exceptionallyCompose(fault -> fault.getCause() instanceof TimeoutException
                        ? CompletableFuture.completedFuture(Outcome.hung(label, argument))
                        : CompletableFuture.failedFuture(fault))
                .join();
    }

    private boolean isLeftOpen(Outcome got, Outcome wanted) {
        List<Outcome> others = new ArrayList<>();
        boolean open = false;
        for (int seed = 1; seed <= REORDERINGS && !open; seed++) {
            require(plain, Action.REORDER, "" + seed);
            Outcome other = send(plain, "reordered", Action.SQL, got.text());
            // One that fails only when reordered shows nothing about the rows.
            if (!other.failed() || got.failed() || wanted.failed()) {
                others.add(other);
            }
            open = other.isSameAs(got)
                    || Outcome.VIEWS.stream()
                            .filter(view -> others.stream().allMatch(one -> agree(view, one, wanted)))
                            .findFirst()
                            .filter(view -> agree(view, got, wanted))
                            .isPresent();
        }
        require(plain, Action.REORDER, "0");
        return open;
    }

    private static boolean agree(Function<Outcome, Object> view, Outcome one, Outcome other) {
        return view.apply(one).equals(view.apply(other));
    }
}
