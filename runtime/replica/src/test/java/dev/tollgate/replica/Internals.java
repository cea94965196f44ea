package dev.tollgate.replica;

import java.io.IOException;
import java.lang.reflect.Field;
import org.apache.ratis.server.RaftServer;

/** Reaches into a running replica's Ratis, for faults and checks that no interface allows. */
final class Internals {
    private Internals() {}

    static RaftServer.Division division(Replica replica) throws ReflectiveOperationException, IOException {
        RaftServer server = (RaftServer) read(read(read(replica, "consensus"), "engine"), "server");
        return server.getDivision(server.getGroupIds().iterator().next());
    }

    static Object read(Object owner, String name) throws ReflectiveOperationException {
        return field(owner, name).get(owner);
    }

    static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
