package dev.tollgate.replica.raft.ratis;

import java.util.List;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServer;

/** Mends two of Ratis's hand-offs between threads, which every commit passes. */
public final class HandOffs {
    private HandOffs() {}

    /** Call it once the server has started. */
    public static void install(RaftServer.Division server) {
        ExecutorService pool = (ExecutorService) RatisPrivates.read(server, "serverExecutor");
        RatisPrivates.write(server, "serverExecutor", new InlineAtFollowers(server, pool));
        // The applying thread would sleep for 100 ms on a commit that it has just missed.
        Object applier = RatisPrivates.method(RatisPrivates.read(server, "state"), "getStateMachineUpdater")
                .get();
        RatisPrivates.write(applier, "awaitForSignal", new Wakeup(applier));
    }

    /** A follower uses the pool only to build its replies. A leader uses it for the blocking call that hands the lead over. */
    private static final class InlineAtFollowers extends AbstractExecutorService {
        private final RaftServer.Division server;
        private final ExecutorService pool;

        InlineAtFollowers(RaftServer.Division server, ExecutorService pool) {
            this.server = server;
            this.pool = pool;
        }

        @Override
        public void execute(Runnable task) {
            if (server.getInfo().isFollower()) {
                task.run();
            } else {
                pool.execute(task);
            }
        }

        @Override
        public void shutdown() {
            pool.shutdown();
        }

        @Override
        public List<Runnable> shutdownNow() {
            return pool.shutdownNow();
        }

        @Override
        public boolean isShutdown() {
            return pool.isShutdown();
        }

        @Override
        public boolean isTerminated() {
            return pool.isTerminated();
        }

        @Override
        public boolean awaitTermination(long time, TimeUnit unit) throws InterruptedException {
            return pool.awaitTermination(time, unit);
        }
    }
}
