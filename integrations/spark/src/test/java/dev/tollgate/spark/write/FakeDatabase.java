package dev.tollgate.spark.write;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.apache.spark.sql.execution.datasources.jdbc.DriverWrapper;

/** A JDBC driver whose only table is {@code present}. */
public final class FakeDatabase extends DriverWrapper {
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
                        if (!arguments[0].toString().contains("present")) {
                            throw new SQLException("There is no such table.", "42S02");
                        }
                        yield fake(PreparedStatement.class);
                    }
                    default -> null;
                }));
    }
}
