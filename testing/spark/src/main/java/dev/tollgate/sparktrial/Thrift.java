package dev.tollgate.sparktrial;

import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Logs in to a real Thrift server as two users. That takes a whole distribution of Spark, which Maven does not have. */
record Thrift(Trial trial, Path distribution) {
    void run() throws Exception {
        int port = Ports.free();
        Map<String, String> settings = trial.spark.settings(trial.estate.settings(trial.spark::host));
        settings.putAll(Processes.UNTIMED);
        settings.put("spark.ui.enabled", "false");
        List<Object> arguments = new ArrayList<>(List.of(
                "-cp",
                classPath(),
                "-Dhive.server2.thrift.bind.host=127.0.0.1",
                "-Dhive.server2.thrift.port=" + port,
                "-Dhive.server2.enable.doAs=false",
                "-Dhive.exec.scratchdir=" + trial.processes.folder.resolve("hive")));
        settings.forEach((key, value) -> arguments.add("-D" + key + "=" + value));
        arguments.add("org.apache.spark.sql.hive.thriftserver.HiveThriftServer2");
        trial.processes.start(trial.processes.java(
                "thrift", Lake.readOnly(trial.lake.copied()), trial.spark.host(Lake.HOME), arguments));
        Processes.await("the Thrift server", () -> {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                return socket.isConnected();
            } catch (IOException notYet) {
                return false;
            }
        });
        for (String user : List.of("alice", "bob")) {
            String sql = String.join(
                    "; ",
                    "SET spark.tollgate.job=" + user,
                    "CREATE TEMPORARY VIEW customers USING parquet OPTIONS (path '"
                            + trial.lake.root().resolve("customers") + "')",
                    Sessions.WITH_SUBQUERY);
            List<String> beeline = List.of(
                    "-cp",
                    classPath(),
                    "-Djline.terminal=jline.UnsupportedTerminal",
                    "org.apache.hive.beeline.BeeLine",
                    "--force=true",
                    "-u",
                    "jdbc:hive2://127.0.0.1:" + port,
                    "-n",
                    user,
                    "-e",
                    sql);
            ProcessBuilder client = trial.processes.java(user, List.of(), "127.0.0.1", beeline);
            Process process = trial.processes.start(client.redirectOutput(ProcessBuilder.Redirect.INHERIT));
            process.getOutputStream().close();
            Processes.await("the end of Beeline", () -> !process.isAlive());
            Sessions.billedTo(trial, user);
        }
    }

    private String classPath() {
        return distribution.resolve("jars") + "/*:" + trial.processes.extension();
    }
}
