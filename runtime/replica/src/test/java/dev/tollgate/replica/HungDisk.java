package dev.tollgate.replica;

import static dev.tollgate.replica.Internals.field;
import static dev.tollgate.replica.Internals.read;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.statemachine.StateMachine;

/** Holds a running replica's log writer just before each sync, as a disk does that has stopped answering. */
final class HungDisk implements AutoCloseable {
    private final CompletableFuture<Void> released = new CompletableFuture<>();

    HungDisk(Replica replica) throws ReflectiveOperationException, IOException {
        this(replica, Duration.ofDays(1));
    }

    /** Each sync goes on by itself after that long. */
    HungDisk(Replica replica, Duration eachSync) throws ReflectiveOperationException, IOException {
        Object writer = read(Internals.division(replica).getRaftLog(), "fileLogWorker");
        StateMachine machine = (StateMachine) read(writer, "stateMachine");
        field(writer, "stateMachine")
                .set(
                        writer,
                        Proxy.newProxyInstance(
                                getClass().getClassLoader(),
                                new Class<?>[] {StateMachine.class},
                                (proxy, method, arguments) -> {
                                    released.copy()
                                            .completeOnTimeout(null, eachSync.toMillis(), TimeUnit.MILLISECONDS)
                                            .join();
                                    return method.invoke(machine, arguments);
                                }));
    }

    @Override
    public void close() {
        released.complete(null);
    }
}
