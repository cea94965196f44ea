package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Requests that are sent again and again until an answer settles them, as a client must over a bad network. */
final class Calls {
    static final long SUBMIT_TIMEOUT_MS = 600;

    private static final long RESEND = 700 * Scheduler.MILLISECOND;

    private final class Call {
        final int site;
        final int cell;
        final Request request;
        final Predicate<Answer> settles;

        Call(int site, int cell, Request request, Predicate<Answer> settles) {
            this.site = site;
            this.cell = cell;
            this.request = request;
            this.settles = settles;
        }

        void send() {
            if (world.group(cell).isStopped()) {
                open.remove(this);
            } else if (open.contains(this)) {
                world.ask(site, cell, request, answer -> {
                    if (open.contains(this) && settles.test(answer)) {
                        open.remove(this);
                    }
                });
                world.scheduler().after(RESEND, this::send);
            }
        }
    }

    private final World world;
    private final Set<Call> open = new LinkedHashSet<>();

    private int planned;

    Calls(World world) {
        this.world = world;
    }

    /** It also gives up if the cell is stopped for good. */
    void repeat(int site, int cell, Request request, Predicate<Answer> settles) {
        Call call = new Call(site, cell, request, settles);
        open.add(call);
        call.send();
    }

    /** Schedules something that may make calls. */
    void plan(long time, Runnable action) {
        planned++;
        world.scheduler().at(time, () -> {
            planned--;
            action.run();
        });
    }

    boolean hasPlans() {
        return planned > 0;
    }

    List<Request> open() {
        return open.stream().map(call -> call.request).toList();
    }
}
