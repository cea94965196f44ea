package dev.tollgate.replica;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.StateMachine;

/** Holds a running replica's log writer just before each sync, as a disk does that has stopped answering. */
final class HungDisk implements AutoCloseable {
    private final CompletableFuture<Void> released = new CompletableFuture<>();

    HungDisk(Replica replica) throws ReflectiveOperationException, IOException {
        RaftServer server = (RaftServer) read(read(replica, "consensus"), "server");
        Object writer =
                read(server.getDivision(server.getGroupIds().iterator().next()).getRaftLog(), "fileLogWorker");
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

    private static Object read(Object owner, String name) throws ReflectiveOperationException {
        return field(owner, name).get(owner);
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    @Override
    public void close() {
        released.complete(null);
    }
}
