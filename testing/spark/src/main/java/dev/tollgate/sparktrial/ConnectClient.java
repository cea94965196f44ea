package dev.tollgate.sparktrial;

import dev.tollgate.ports.Ports;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.spark.connect.proto.AnalyzePlanRequest;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.SQL;
import org.apache.spark.connect.proto.SparkConnectServiceGrpc;
import org.apache.spark.connect.proto.SparkConnectServiceGrpc.SparkConnectServiceBlockingStub;
import org.apache.spark.connect.proto.UserContext;
import org.sparkproject.connect.grpc.ManagedChannel;
import org.sparkproject.connect.grpc.StatusRuntimeException;
import org.sparkproject.connect.grpc.netty.NettyChannelBuilder;

/** Talks to a driver's Spark Connect server. Each user has one session. */
record ConnectClient(int port) {
    private static final String HOST = "127.0.0.1";

    static ConnectClient onFreePort() {
        return new ConnectClient(Ports.free());
    }

    /** With these, a driver starts the server. */
    Map<String, String> settings() {
        return Map.of(
                "spark.plugins",
                "dev.tollgate.spark.TollgatePlugin,org.apache.spark.sql.connect.SparkConnectPlugin",
                "spark.connect.grpc.binding.address",
                HOST,
                "spark.connect.grpc.binding.port",
                Integer.toString(port));
    }

    /** Returns the error, or nothing. */
    String execute(String user, String sql) {
        var request = ExecutePlanRequest.newBuilder()
                .setSessionId(session(user))
                .setUserContext(UserContext.newBuilder().setUserId(user))
                .setPlan(plan(sql));
        return errorOf(server -> server.executePlan(request.build()).forEachRemaining(reply -> {}));
    }

    /** Asks only for the schema, which the server finds on a thread that serves all users. */
    String analyze(String user, String sql) {
        var request = AnalyzePlanRequest.newBuilder()
                .setSessionId(session(user))
                .setUserContext(UserContext.newBuilder().setUserId(user))
                .setSchema(AnalyzePlanRequest.Schema.newBuilder().setPlan(plan(sql)));
        return errorOf(server -> server.analyzePlan(request.build()));
    }

    private String errorOf(Consumer<SparkConnectServiceBlockingStub> call) {
        ManagedChannel channel =
                NettyChannelBuilder.forAddress(HOST, port).usePlaintext().build();
        try {
            call.accept(SparkConnectServiceGrpc.newBlockingStub(channel));
            return "";
        } catch (StatusRuntimeException fault) {
            return fault.toString();
        } finally {
            channel.shutdownNow();
        }
    }

    private static Plan plan(String sql) {
        return Plan.newBuilder()
                .setRoot(Relation.newBuilder().setSql(SQL.newBuilder().setQuery(sql)))
                .build();
    }

    private static String session(String user) {
        return new UUID(0, user.hashCode()).toString();
    }
}
