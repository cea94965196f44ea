package dev.tollgate.spark.settings;

import dev.tollgate.spark.PlacementException;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.lang3.ClassUtils;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.spark.sql.SparkSession;

/**
 * The sessions of a Spark Connect server, which is not on every class path. A job's tags name its user too, but a
 * client can set those.
 */
final class ConnectSessions {
    private static final Optional<Map<?, ?>> HOLDERS = holders();

    private ConnectSessions() {}

    /** The user ID that the session's client gave, if it is one of Connect's. It may be empty. */
    @SuppressWarnings("ReferenceEquality")
    static Optional<String> userOf(SparkSession session) {
        return HOLDERS.stream()
                .flatMap(holders -> holders.values().stream())
                .filter(holder -> call(holder, "session") == session)
                .map(holder -> (String) call(holder, "userId"))
                .findAny();
    }

    static boolean serverHasStarted() {
        return service().map(service -> (Boolean) call(service, "started")).orElse(false);
    }

    private static Optional<Map<?, ?>> holders() {
        return service().map(service -> (Map<?, ?>) call(call(service, "sessionManager"), "sessionStore"));
    }

    private static Optional<Object> service() {
        try {
            // By the thread's own loader, since it may have come with --packages.
            Class<?> service = ClassUtils.getClass("org.apache.spark.sql.connect.service.SparkConnectService$");
            return Optional.of(FieldUtils.readStaticField(service, "MODULE$"));
        } catch (ClassNotFoundException absent) {
            return Optional.empty();
        } catch (IllegalAccessException fault) {
            throw unknown(fault);
        }
    }

    private static Object call(Object target, String method) {
        try {
            return MethodUtils.invokeMethod(target, true, method);
        } catch (ReflectiveOperationException fault) {
            throw unknown(fault);
        }
    }

    private static PlacementException unknown(Exception fault) {
        return new PlacementException("Tollgate cannot tell whose Spark Connect sessions are whose: " + fault, fault);
    }
}
