package dev.tollgate.replica.raft.ratis;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;

/** Reaches what Ratis keeps private. docs/ratis.md lists each use. */
public final class RatisPrivates {
    private RatisPrivates() {}

    public static Object read(Object owner, String name) {
        try {
            return field(owner, name).get(owner);
        } catch (ReflectiveOperationException fault) {
            throw changed(fault);
        }
    }

    static void write(Object owner, String name, Object value) {
        try {
            field(owner, name).set(owner, value);
        } catch (ReflectiveOperationException fault) {
            throw changed(fault);
        }
    }

    /** A method with no parameters, looked up once. */
    public static Supplier<Object> method(Object owner, String name) {
        try {
            Method method = owner.getClass().getDeclaredMethod(name);
            method.setAccessible(true);
            return () -> call(method, owner);
        } catch (ReflectiveOperationException fault) {
            throw changed(fault);
        }
    }

    private static Object call(Method method, Object owner) {
        try {
            return method.invoke(owner);
        } catch (InvocationTargetException thrown) {
            Throwables.throwIfUnchecked(thrown.getTargetException());
            throw changed(thrown);
        } catch (IllegalAccessException fault) {
            throw changed(fault);
        }
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static LinkageError changed(ReflectiveOperationException fault) {
        return new LinkageError("Ratis has changed. See docs/ratis.md.", fault);
    }
}
