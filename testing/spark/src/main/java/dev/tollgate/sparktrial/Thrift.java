package dev.tollgate.sparktrial;

import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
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
        Path token = Files.writeString(trial.processes.folder.resolve("token"), "for-all-tenants");
        settings.put("spark.tollgate.tokenFile", token.toString());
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
            beeline(port, user, List.of(sql));
            Sessions.billedTo(trial, user);
        }
        List<String> reads = List.of(
                "SELECT TRANSFORM(1) USING 'cat " + token + "' AS (line STRING)",
                "SELECT reflect('java.lang.System', 'getProperty', 'spark.tollgate.tokenFile')",
                "SELECT * FROM parquet.`" + token + "`",
                "ADD JAR " + token,
                "CREATE TEMPORARY FUNCTION own AS 'org.apache.hadoop.hive.ql.udf.generic.GenericUDFReflect'",
                "CREATE TABLE own (id INT) ROW FORMAT SERDE 'org.apache.hadoop.hive.serde2.OpenCSVSerde'");
        String printed = beeline(port, "mallory", reads);
        trial.checks.that(
                printed.lines()
                                        .filter(line -> line.matches(".*Error: .*could read this server's token.*"))
                                        .count()
                                == reads.size()
                        && !printed.contains(Files.readString(token)),
                "a user's code was not refused");
    }

    /** Returns its output and its errors. */
    private String beeline(int port, String user, List<String> statements) throws Exception {
        List<String> beeline = new ArrayList<>(List.of(
                "-cp",
                classPath(),
                "-Djline.terminal=jline.UnsupportedTerminal",
                "org.apache.hive.beeline.BeeLine",
                "--force=true",
                "-u",
                "jdbc:hive2://127.0.0.1:" + port,
                "-n",
                user));
        statements.forEach(sql -> beeline.addAll(List.of("-e", sql)));
        Path output = trial.processes.folder.resolve(user + ".out");
        ProcessBuilder client = trial.processes.java(user, List.of(), "127.0.0.1", beeline);
        Process process = trial.processes.start(client.redirectErrorStream(true).redirectOutput(output.toFile()));
        process.getOutputStream().close();
        Processes.await("the end of Beeline", () -> !process.isAlive());
        String printed = Files.readString(output, StandardCharsets.ISO_8859_1);
        printed.lines().filter(line -> line.matches("(.*Error: |\\|).*")).forEach(System.out::println);
        return printed;
    }

    private String classPath() {
        return distribution.resolve("jars") + "/*:" + trial.processes.extension();
    }
}
