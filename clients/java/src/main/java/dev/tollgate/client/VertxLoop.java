package dev.tollgate.client;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.dns.AddressResolverOptions;
import io.vertx.core.file.FileSystemOptions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** One of the event loops that all clients of a process share, with {@link ClientClock}. */
record VertxLoop(Context context) implements Loop {
    private static final Vertx LOOPS = Vertx.vertx(new VertxOptions()
            // Otherwise a host that moves is never found again.
            .setAddressResolverOptions(new AddressResolverOptions()
                    .setHostsRefreshPeriodUnit(TimeUnit.SECONDS)
                    .setHostsRefreshPeriod(1)
                    .setCacheMaxTimeToLive(30))
            .setUseDaemonThread(true)
            .setEventLoopPoolSize(Math.min(8, Runtime.getRuntime().availableProcessors()))
            .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));

    /** Makes something on a new loop's thread. */
    static <T> T start(Function<VertxLoop, T> make) {
        CompletableFuture<T> made = new CompletableFuture<>();
        LOOPS.deployVerticle(context -> Future.succeededFuture(made.complete(make.apply(new VertxLoop(context)))))
                .onFailure(made::completeExceptionally);
        return BlockingClient.await(made);
    }

    @Override
    public long micros() {
        return ClientClock.micros();
    }

    @Override
    public void execute(Runnable task) {
        context.runOnContext(turn -> task.run());
    }

    @Override
    public void after(long delayUs, Runnable task) {
        LOOPS.setTimer(Math.max(1, (delayUs + 999) / 1000), timer -> task.run());
    }

    @Override
    public void every(long periodUs, Runnable task) {
        LOOPS.setPeriodic(periodUs / 1000, timer -> task.run());
    }

    @Override
    public boolean mayBlock() {
        return !Context.isOnEventLoopThread();
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        return BlockingClient.await(future);
    }

    @Override
    public void close() {
        LOOPS.undeploy(context.deploymentID());
    }
}
