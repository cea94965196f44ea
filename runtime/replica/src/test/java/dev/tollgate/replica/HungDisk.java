package dev.tollgate.replica;

import static dev.tollgate.replica.Internals.field;
import static dev.tollgate.replica.Internals.read;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.statemachine.StateMachine;

/** Holds a running replica's log writer just before each sync, as a disk does that has stopped answering. */
final class HungDisk implements AutoCloseable {
    private final CompletableFuture<Void> released = new CompletableFuture<>();

    HungDisk(Replica replica) throws ReflectiveOperationException, IOException {
        Object writer = read(Internals.division(replica).getRaftLog(), "fileLogWorker");
        StateMachine machine = (StateMachine) read(writer, "stateMachine");
        field(writer, "stateMachine")
                .set(
                        writer,
                        Proxy.newProxyInstance(
                                getClass().getClassLoader(),
                                new Class<?>[] {StateMachine.class},
                                (proxy, method, arguments) -> {
                                    released.join();
                                    return method.invoke(machine, arguments);
                                }));
    }

    @Override
    public void close() {
        released.complete(null);
    }
}
