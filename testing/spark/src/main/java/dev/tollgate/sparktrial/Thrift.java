package dev.tollgate.sparktrial;

import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Logs in to a real Thrift server as two users. That takes a whole distribution of Spark, which Maven does not have. */
record Thrift(Trial trial, Path distribution) {
    void run() throws Exception {
        Map<String, String> settings = trial.spark.settings(trial.estate.settings(trial.spark::host));
        settings.putAll(Processes.UNTIMED);
        settings.put("spark.ui.enabled", "false");
        Path token = Files.writeString(trial.processes.folder.resolve("token"), "for-all-tenants");
        settings.put("spark.tollgate.tokenFile", token.toString());
        int port = start("thrift", settings);
        for (String user : List.of("alice", "bob")) {
            String sql = String.join(
                    "; ",
                    "SET spark.tollgate.job=" + user,
                    "CREATE TEMPORARY VIEW customers USING parquet OPTIONS (path '"
                            + trial.lake.root().resolve("customers") + "')",
                    Sessions.WITH_SUBQUERY);
            beeline(port + "/", user, List.of(sql));
            Sessions.billedTo(trial, user);
        }
        setsNoSystemProperty(port);
        trial.checks.that(
                beeline(port + "/?net.topology.script.file.name=own.sh", "erin", List.of("VALUES (1)"))
                        .contains("could read this server's token"),
                "a connection's setting was not refused");
        noConnectServerStarts(settings);
        List<String> reads = List.of(
                "SELECT TRANSFORM(1) USING 'cat " + token + "' AS (line STRING)",
                "SELECT reflect('java.lang.System', 'getProperty', 'spark.tollgate.tokenFile')",
                "SELECT * FROM parquet.`" + token + "`",
                "ADD JAR " + token,
                "CREATE TEMPORARY FUNCTION own AS 'org.apache.hadoop.hive.ql.udf.generic.GenericUDFReflect'",
                "CREATE TABLE own (id INT) ROW FORMAT SERDE 'org.apache.hadoop.hive.serde2.OpenCSVSerde'");
        String printed = beeline(port + "/", "mallory", reads);
        trial.checks.that(
                printed.lines()
                                        .filter(line -> line.matches(".*Error: .*could read this server's token.*"))
                                        .count()
                                == reads.size()
                        && !printed.contains(Files.readString(token)),
                "a user's code was not refused");
        refusedInShadowMode("shadow", settings, reads.get(0));
        settings.put("spark.tollgate.tenant", "dashboards");
        refusedInShadowMode("shadow-with-tenant", settings, reads.get(0));
    }

    private void refusedInShadowMode(String name, Map<String, String> enforcing, String read) throws Exception {
        Map<String, String> settings = new HashMap<>(enforcing);
        settings.putAll(Map.of("spark.tollgate.mode", "shadow", "spark.master", "local"));
        trial.checks.that(
                beeline(start(name, settings) + "/", "mallory", List.of(read))
                        .contains("could read this server's token"),
                "a user's code was not refused in " + name);
    }

    /** Returns its port. */
    private int start(String name, Map<String, String> settings) throws Exception {
        int port = Ports.free();
        List<Object> arguments = new ArrayList<>(List.of(
                "-cp",
                classPath(),
                "-Dhive.server2.thrift.bind.host=127.0.0.1",
                "-Dhive.server2.thrift.port=" + port,
                "-Dderby.system.home=" + trial.processes.folder.resolve(name + "-derby"),
                "-Dhive.server2.enable.doAs=false",
                "-Dhive.exec.scratchdir=" + trial.processes.folder.resolve(name + "-hive")));
        settings.forEach((key, value) -> arguments.add("-D" + key + "=" + value));
        arguments.add("org.apache.spark.sql.hive.thriftserver.HiveThriftServer2");
        trial.processes.start(
                trial.processes.java(name, Lake.readOnly(trial.lake.copied()), trial.spark.host(Lake.HOME), arguments));
        Processes.await("the Thrift server", () -> {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                return socket.isConnected();
            } catch (IOException notYet) {
                return false;
            }
        });
        return port;
    }

    /** The JDBC driver cannot send this, so it takes Hive's own Thrift client, which only the distribution has. */
    private void setsNoSystemProperty(int port) throws Exception {
        Path source = Files.writeString(trial.processes.folder.resolve("Open.java"), """
                class Open {
                    public static void main(String[] port) throws Exception {
                        var socket = new org.apache.thrift.transport.TSocket("127.0.0.1", Integer.parseInt(port[0]));
                        var line = org.apache.hive.service.auth.PlainSaslHelper.getPlainTransport("carol", "-", socket);
                        line.open();
                        var request = new org.apache.hive.service.rpc.thrift.TOpenSessionReq();
                        request.putToConfiguration("set:system:trial.mark", "changed");
                        var protocol = new org.apache.thrift.protocol.TBinaryProtocol(line);
                        var client = new org.apache.hive.service.rpc.thrift.TCLIService.Client(protocol);
                        System.out.println("| " + client.OpenSession(request).getStatus().getErrorMessage());
                    }
                }
                """);
        String answer = printedBy("open", List.of("-cp", classPath(), source, port));
        String seen = beeline(port + "/", "dave", List.of("VALUES ('it is ${system:trial.mark}.')"));
        trial.checks.that(
                answer.contains("may not set the system property") && seen.contains("| it is ${"),
                "a connection set a system property");
    }

    /** As start-connect-server.sh does it, after the first session. */
    private void noConnectServerStarts(Map<String, String> shared) throws Exception {
        Map<String, String> settings = new HashMap<>(shared);
        settings.putAll(ConnectClient.onFreePort().settings());
        settings.putAll(Map.of("spark.plugins", "dev.tollgate.spark.TollgatePlugin", "spark.master", "local"));
        List<Object> arguments = new ArrayList<>(List.of("-cp", classPath()));
        settings.forEach((key, value) -> arguments.add("-D" + key + "=" + value));
        arguments.add("org.apache.spark.sql.connect.service.SparkConnectServer");
        trial.checks.that(
                printedBy("connect", arguments).contains("could read this server's token"), "a Connect server started");
    }

    /** Returns its output and its errors. */
    private String beeline(String portAndPath, String user, List<String> statements) throws Exception {
        List<Object> beeline = new ArrayList<>(List.of(
                "-cp",
                classPath(),
                "-Djline.terminal=jline.UnsupportedTerminal",
                "org.apache.hive.beeline.BeeLine",
                "--force=true",
                "-u",
                "jdbc:hive2://127.0.0.1:" + portAndPath,
                "-n",
                user));
        statements.forEach(sql -> beeline.addAll(List.of("-e", sql)));
        return printedBy(user, beeline);
    }

    private String printedBy(String name, List<Object> arguments) throws Exception {
        Path output = trial.processes.folder.resolve(name + ".out");
        ProcessBuilder client = trial.processes.java(name, Lake.readOnly(trial.lake.copied()), "127.0.0.1", arguments);
        Process process = trial.processes.start(client.redirectErrorStream(true).redirectOutput(output.toFile()));
        process.getOutputStream().close();
        Processes.await("the end of " + name, () -> !process.isAlive());
        String printed = Files.readString(output, StandardCharsets.ISO_8859_1);
        printed.lines().filter(line -> line.matches("(.*Error: |\\|).*")).forEach(System.out::println);
        return printed;
    }

    private String classPath() {
        return distribution.resolve("jars") + "/*:" + trial.processes.extension();
    }
}
