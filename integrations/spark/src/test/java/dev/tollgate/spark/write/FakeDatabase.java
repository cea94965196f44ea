package dev.tollgate.spark.write;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.sql.execution.datasources.jdbc.DriverWrapper;

/** A JDBC driver whose only lasting table is {@code present}. */
public final class FakeDatabase extends DriverWrapper {
    /** Each that was not prepared, such as a CREATE TABLE. */
    public static final List<String> STATEMENTS = new CopyOnWriteArrayList<>();

    /** The table {@code fleeting} is dropped once it has been asked about this often. */
    public static final AtomicInteger SIGHTINGS_LEFT = new AtomicInteger();

    public FakeDatabase() {
        super(fake(Driver.class));
    }

    private static <T> T fake(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                FakeDatabase.class.getClassLoader(),
                new Class<?>[] {type},
                (self, method, arguments) -> switch (method.getName()) {
                    case "acceptsURL" -> arguments[0].equals("jdbc:fake:");
                    case "connect" -> arguments[0].equals("jdbc:fake:") ? fake(Connection.class) : null;
                    case "prepareStatement" -> {
                        String sql = arguments[0].toString();
                        if (!sql.contains("present")
                                && !(sql.contains("fleeting") && SIGHTINGS_LEFT.getAndDecrement() > 0)) {
                            throw new SQLException("There is no such table.", "42S02");
                        }
                        yield fake(PreparedStatement.class);
                    }
                    case "createStatement" -> fake(Statement.class);
                    case "executeUpdate" -> {
                        STATEMENTS.add(arguments[0].toString());
                        yield 0;
                    }
                    default -> null;
                }));
    }
}
