package dev.tollgate.spark.settings;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Query;
import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import java.io.Serializable;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.spark.SparkConf;
import org.jspecify.annotations.Nullable;

/**
 * The application's {@code spark.tollgate} settings.
 *
 * @param home the driver's site, where results go
 * @param relays the address of each site's, with those of sites that have no Spark
 * @param linkShare how much of a link a stage reserves
 * @param targetS a step is given the cores that would finish it in this time
 * @param tenant the operator's choice for every query, in place of each one's user
 * @param trustsConnectUsers each client of Spark Connect is billed as the user that it names. It is off by default, since
 *     Connect has no login, so a client could spend another's budget. Turn it on if something before Connect checks each
 *     user ID. See journal/spark-unplanned-reads.md.
 * @param terms those of a session that has changed none
 * @param shadow whether statements are only quoted, and run as in plain Spark
 */
public record Settings(
        List<URI> urls,
        Credentials credentials,
        String home,
        Map<String, Site> sites,
        Map<String, String> relays,
        Folders folders,
        double leaseS,
        double linkShare,
        double targetS,
        @Nullable String tenant,
        boolean trustsConnectUsers,
        Terms terms,
        boolean shadow) {
    public static final String PREFIX = "spark.tollgate.";

    private static final List<String> COPY_BLOCKS_ANYWHERE =
            List.of("spark.storage.decommission.enabled", "spark.shuffle.push.enabled");

    /** {@code hosts} is a regular expression, and {@code scratch} a folder that all those hosts and the relay share. */
    public record Site(String name, String hosts, String relay, String scratch) implements Serializable {
        public boolean has(String host) {
            return host.matches(hosts);
        }
    }

    public static Settings of(SparkConf conf) {
        SettingsReader reader = new SettingsReader(conf);
        Map<String, Site> sites = new TreeMap<>();
        Map<String, String> relays = new TreeMap<>();
        for (String name : reader.names("site.")) {
            String key = "site." + name;
            relays.put(name, reader.required(key + ".relay"));
            if (reader.optional(key + ".hosts") == null && reader.optional(key + ".scratch") == null) {
                continue;
            }
            String hosts = words(reader.required(key + ".hosts")).stream()
                    .map(glob -> Pattern.quote(glob).replace("*", "\\E.*\\Q"))
                    .collect(Collectors.joining("|"));
            sites.put(name, new Site(name, hosts, reader.required(key + ".relay"), reader.required(key + ".scratch")));
        }
        List<Folder> folders = new ArrayList<>();
        for (String name : reader.names("folder.")) {
            String key = "folder." + name;
            String allowed = reader.optional(key + ".allowedSites");
            String path = normal(reader.required(key + ".path"));
            List<String> keepers = words(reader.required(key + ".sites"));
            folders.add(new Folder(
                    name,
                    path,
                    keepers,
                    allowed == null ? null : words(allowed),
                    flag(key + ".aggregatesMayLeave", reader.optional(key + ".aggregatesMayLeave")),
                    primary(key, keepers, reader.optional(key + ".primary")),
                    null));
        }
        Settings settings = new Settings(
                urls(reader),
                credentials(reader),
                reader.required("driverSite"),
                sites,
                relays,
                new Folders(folders, reader.required("driverSite")),
                number("leaseSeconds", reader.optional("leaseSeconds"), 30, 5, Query.MAX_LEASE_S),
                number("linkShare", reader.optional("linkShare"), 0.3, 0.001, 1),
                number("targetSeconds", reader.optional("targetSeconds"), 10, 0.01, 86_400),
                reader.optional("tenant"),
                flag("trustConnectUsers", reader.optional("trustConnectUsers")),
                Terms.of(reader::optional),
                isShadow(reader));
        reader.refuseUnread();
        settings.checkAgreement(conf);
        return settings;
    }

    static List<URI> urls(SettingsReader reader) {
        return words(reader.required("url")).stream().map(URI::create).toList();
    }

    static Credentials credentials(SettingsReader reader) {
        return new Credentials(reader.optional("tokenFile"), reader.optional("caFile"));
    }

    /** Whether whoever read the token could act for others than {@code tenant}. It may ask the cluster. */
    public boolean sharesToken() {
        return credentials.tokenFile() != null && (tenant == null || !TokenScope.isForAlone(tenant, urls, credentials));
    }

    /** No default would be safe: only the operator knows which copy is written first. */
    private static @Nullable String primary(String key, List<String> keepers, @Nullable String path) {
        if (path != null && !path.isEmpty()) {
            return normal(path);
        }
        if (keepers.size() > 1) {
            throw new PlacementException("A copy at " + keepers + " could lag, and give fewer rows. Set " + PREFIX + key
                    + ".primary to a path at which the driver can list the copy that is written first.");
        }
        return null;
    }

    private static String normal(String path) {
        return Folder.normal(new org.apache.hadoop.fs.Path(path));
    }

    /** It reads no other setting, so it answers even if those are wrong. */
    public static boolean isShadow(SparkConf conf) {
        return isShadow(new SettingsReader(conf));
    }

    /**
     * Shadow mode shows what Tollgate would refuse and charge, while statements run as in plain Spark. It is off by
     * default, since no residency rule, budget or quota holds in it. Turn it on to try an existing application before
     * enforcing anything. See journal/spark-shadow.md.
     */
    private static boolean isShadow(SettingsReader reader) {
        String mode = reader.optional("mode");
        if (mode != null && !mode.matches("(?i)enforce|shadow")) {
            throw new PlacementException(PREFIX + "mode is '" + mode + "'. Give enforce or shadow.");
        }
        return "shadow".equalsIgnoreCase(mode);
    }

    private void checkAgreement(SparkConf conf) {
        if (!sites.containsKey(home)) {
            throw SettingsReader.missing("site." + home + ".hosts");
        }
        checkTaskCpus(conf.getInt("spark.task.cpus", 1), "spark.task.cpus");
        Map<String, String> namesByPath = new TreeMap<>();
        for (Folder folder : folders.all()) {
            String twin = namesByPath.put(folder.path(), folder.name());
            if (twin != null) {
                throw new PlacementException("The folders " + twin + " and " + folder.name()
                        + " have the same path, so only one's rules could hold. List its copies under one name.");
            }
            for (String key : COPY_BLOCKS_ANYWHERE) {
                if (folder.allowedSites() != null && conf.getBoolean(key, false)) {
                    throw new PlacementException(key + " lets Spark copy rows to any host, and " + folder.name()
                            + " may reach only " + folder.allowedSites() + ". Turn it off.");
                }
            }
        }
    }

    public static void checkTaskCpus(int cpus, String setting) {
        if (cpus > 1) {
            throw new PlacementException("Tollgate reserves one core for each task, and " + setting + " asks for "
                    + cpus + ". Set it to 1.");
        }
    }

    static double number(String key, @Nullable String text, double fallback, double least, double most) {
        double number = text == null ? fallback : text.matches("\\d+(\\.\\d+)?") ? Double.parseDouble(text) : -1;
        if (number < least || number > most) {
            throw new PlacementException(
                    PREFIX + key + " is '" + text + "'. Give a number from " + least + " to " + most + ".");
        }
        return number;
    }

    public Site site(String name) {
        return requireNonNull(sites.get(name), name);
    }

    /** Only a site without Spark can lack one. */
    public String relay(String site) {
        String url = relays.get(site);
        if (url == null) {
            throw new PlacementException(
                    "To compare the copy at " + site + " with the others, set " + PREFIX + "site." + site + ".relay.");
        }
        return url;
    }

    private static boolean flag(String key, @Nullable String text) {
        if (text != null && !text.matches("(?i)true|false")) {
            throw new PlacementException(PREFIX + key + " is '" + text + "'. Give true or false.");
        }
        return Boolean.parseBoolean(text);
    }

    private static List<String> words(String text) {
        return List.of(text.split("\\s*,\\s*", -1));
    }
}
