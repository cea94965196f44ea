package dev.tollgate.replica;

import dev.tollgate.admission.Answer;
import dev.tollgate.replica.store.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivering an answer means sizing it, addressing it and waking a connection, which would take a tenth of a busy
 * leader's thread. So that thread only collects its answers, and hands each large group to another.
 */
final class Replies {
    private static final Logger LOG = LoggerFactory.getLogger(Replies.class);
    /** Fewer are delivered in less time than a thread takes to wake. */
    private static final int FEWEST_TO_HAND_OVER = 16;

    private static final int MOST_GROUPS_WAITING = 16;

    private record Reply(Consumer<Answer> caller, Answer answer) {}

    private final Thread leader;
    private final Executor sender = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MOST_GROUPS_WAITING),
            Threads.named("replies"),
            new ThreadPoolExecutor.CallerRunsPolicy());
    private List<Reply> collected = new ArrayList<>();

    Replies(Thread leader) {
        this.leader = leader;
    }

    /** An answer that is given on the leader's thread waits for {@link #flush}. Any other is delivered at once. */
    Consumer<Answer> collecting(Consumer<Answer> caller) {
        return answer -> {
            if (Thread.currentThread().equals(leader)) {
                collected.add(new Reply(caller, answer));
            } else {
                caller.accept(answer);
            }
        };
    }

    /** Only the leader's thread calls it. */
    void flush() {
        List<Reply> group = collected;
        collected = new ArrayList<>();
        if (group.size() < FEWEST_TO_HAND_OVER) {
            deliver(group);
        } else {
            sender.execute(() -> deliver(group));
        }
    }

    private static void deliver(List<Reply> group) {
        for (Reply reply : group) {
            try {
                reply.caller.accept(reply.answer);
            } catch (RuntimeException fault) {
                LOG.error("An answer could not be delivered.", fault);
            }
        }
    }
}
