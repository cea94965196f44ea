package dev.tollgate.trino.plugin;

/**
 * How the router learns which rules a cluster enforces. An access control can say nothing but no, so the router sets a
 * session property, and the denial is the answer. Trino checks that before a query queues or needs a worker.
 */
public final class Handshake {
    public static final String PROPERTY = "tollgate_rules";

    /** Each of the plugin's denials begins so. */
    public static final String DENIAL = "Tollgate's rules ";

    /** The session property that must be false before a restricted table is read beside one that is kept elsewhere. */
    public static final String DYNAMIC_FILTERING = "enable_dynamic_filtering";

    private Handshake() {}

    public static String answer(String site, String digest) {
        return "for the site " + site + " are in force, with the digest " + digest + ".";
    }
}
