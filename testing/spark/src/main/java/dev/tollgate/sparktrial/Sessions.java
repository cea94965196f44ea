package dev.tollgate.sparktrial;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the users of a shared application may change, and who is billed for their statements. */
record Sessions(Trial trial) {
    /** Spark runs the subquery on a thread of a pool, which may have served another user. */
    static final String WITH_SUBQUERY = "SELECT count(*) FROM customers WHERE id > (SELECT avg(id) FROM customers)";

    private static final List<String> FORBIDDEN = List.of(
            "spark.tollgate.tenant=dashboard",
            "spark.tollgate.maxUsd=2",
            "spark.tollgate.folder.customers.allowedSites=fra,iad,sin",
            "spark.tollgate.maxusd=0");

    private static final Map<String, String> LIMITS =
            Map.of("spark.tollgate.maxUsd", "1", "spark.tollgate.folder.customers.allowedSites", "fra,iad");

    void run() throws Exception {
        misspeltSetting();
        new Copies(trial).writersDoNotStart();
        new Copies(trial).readersDoNotStart();
        uncheckedConnectUser();
        connectBesideATokenForAll();
        ConnectClient connect = ConnectClient.onFreePort();
        Map<String, String> settings = new HashMap<>(LIMITS);
        settings.putAll(connect.settings());
        settings.put("spark.tollgate.trustConnectUsers", "true");
        try (Analyst analyst = trial.untimed(settings)) {
            System.out.println("\n== a session's settings");
            for (String setting : FORBIDDEN) {
                String key = setting.replaceFirst("=.*", "");
                refused(analyst, "SET " + setting, key);
                analyst.rows(Driver.CONFIGURE + setting);
                refused(analyst, WITH_SUBQUERY, key);
                analyst.rows("RESET " + key);
            }
            for (String user : List.of("alice", "bob", "carol@example.com")) {
                Analyst.Reply reply = analyst.send(user, Driver.loggedInAs(user) + WITH_SUBQUERY)
                        .join();
                trial.checks.that(reply.error().isEmpty(), reply.error());
                billedTo(trial, user);
            }
            connectUsers(connect);
        }
    }

    /** The statements that are labelled with that user's name. */
    static void billedTo(Trial trial, String user) throws Exception {
        Set<String> tenants = trial.estate.bill(user).tenants();
        System.out.println("   " + user + " is billed as " + tenants);
        trial.checks.that(tenants.equals(Set.of(user)), "the tenant is not the user");
    }

    /** Inferring a CSV file's schema runs statements, although the client asked for none. */
    private void connectUsers(ConnectClient connect) throws Exception {
        System.out.println("\n== Spark Connect");
        Path notes = Files.writeString(trial.lake.root().resolve("written/notes.csv"), "a,b\n");
        String open = "parquet.`" + trial.lake.root().resolve("shipments/origin=fra") + "`";
        for (String user : List.of("dave", "erin")) {
            String errors = connect.execute(user, "SET spark.tollgate.job = " + user)
                    + connect.analyze(user, "SELECT * FROM csv.`" + notes + "`")
                    + connect.execute(user, WITH_SUBQUERY.replace("customers", open));
            trial.checks.that(errors.isEmpty(), errors);
            billedTo(trial, user);
        }
        refusedAsUnknown(connect, "");
    }

    private void uncheckedConnectUser() throws Exception {
        System.out.println("\n== a Spark Connect user whom nothing has checked");
        ConnectClient connect = ConnectClient.onFreePort();
        try (Analyst analyst = trial.untimed(connect.settings())) {
            refusedAsUnknown(connect, "dashboard");
            analyst.rows(WITH_SUBQUERY);
        }
    }

    private void refusedAsUnknown(ConnectClient connect, String user) {
        String error = connect.execute(user, "SELECT sum(id) FROM range(9)");
        System.out.println("   '" + user + "': " + error);
        trial.checks.that(error.contains("cannot tell whom to bill"), "it was not refused");
    }

    private void misspeltSetting() throws Exception {
        System.out.println("\n== a misspelt setting");
        String key = "spark.tollgate.folder.customers.allowedsites";
        doesNotStart("misspelt", Map.of(key, "iad"), key + " is not");
    }

    private void connectBesideATokenForAll() throws Exception {
        System.out.println("\n== Spark Connect beside a token for all tenants");
        Path token = Files.writeString(trial.processes.folder.resolve("token"), "for-all-tenants");
        Map<String, String> settings = new HashMap<>(ConnectClient.onFreePort().settings());
        settings.put("spark.tollgate.tokenFile", token.toString());
        settings.put("spark.tollgate.trustConnectUsers", "true");
        doesNotStart("connect", settings, "could read this server's token");
    }

    private void doesNotStart(String name, Map<String, String> more, String error) throws Exception {
        Map<String, String> settings = trial.estate.settings(trial.spark::host);
        settings.putAll(more);
        settings.put("spark.master", "local");
        try (Analyst analyst = new Analyst(new DriverProcess(
                trial.processes, name, Lake.readOnly(trial.lake.copied()), "127.0.0.1", settings, Driver.class))) {
            boolean ended = analyst.send(name, Driver.EXECUTORS)
                    .handle((reply, fault) -> fault != null)
                    .join();
            trial.checks.that(
                    ended
                            && Files.readString(trial.processes.folder.resolve(name + ".log"))
                                    .contains(error),
                    "the application started");
        }
    }

    private void refused(Analyst analyst, String sql, String key) {
        String error = analyst.send("forbidden", sql).join().error();
        System.out.println(sql + "\n   " + error);
        trial.checks.that(error.contains(key), "it was not refused because of " + key);
    }
}
