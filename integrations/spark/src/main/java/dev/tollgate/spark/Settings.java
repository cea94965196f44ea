package dev.tollgate.spark;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Query;
import java.io.Serializable;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.jspecify.annotations.Nullable;

/**
 * The application's {@code spark.tollgate} settings.
 *
 * @param home the driver's site, where results go
 * @param linkShare how much of a link one query asks for
 * @param targetS a step is given the cores that would finish it in this time
 */
record Settings(
        List<URI> urls,
        Credentials credentials,
        String home,
        Map<String, Site> sites,
        List<Folder> folders,
        double leaseS,
        double linkShare,
        double targetS) {
    static final String PREFIX = "spark.tollgate.";

    /** The name under which every relay exposes its site's scratch folder. */
    static final String SCRATCH = "spark-scratch";

    /** {@code hosts} is a regular expression, and {@code scratch} a folder that all those hosts and the relay share. */
    record Site(String name, String hosts, String relay, String scratch) implements Serializable {
        boolean has(String host) {
            return host.matches(hosts);
        }
    }

    /** Files under one path, which the relay of each of {@code sites} exposes under {@code name}. */
    record Folder(
            String name,
            String path,
            List<String> sites,
            @Nullable List<String> allowedSites) {}

    static Settings of(SparkConf conf) {
        Map<String, Site> sites = new TreeMap<>();
        for (String name : names(conf, "site.")) {
            String key = "site." + name;
            String hosts = words(required(conf, key + ".hosts")).stream()
                    .map(glob -> Pattern.quote(glob).replace("*", "\\E.*\\Q"))
                    .collect(Collectors.joining("|"));
            sites.put(name, new Site(name, hosts, required(conf, key + ".relay"), required(conf, key + ".scratch")));
        }
        List<Folder> folders = new ArrayList<>();
        for (String name : names(conf, "folder.")) {
            String key = "folder." + name;
            String allowed = optional(conf, key + ".allowedSites");
            folders.add(new Folder(
                    name,
                    normal(new org.apache.hadoop.fs.Path(required(conf, key + ".path"))),
                    words(required(conf, key + ".sites")),
                    allowed == null ? null : words(allowed)));
        }
        folders.sort(Comparator.comparing(folder -> -folder.path().length()));
        String home = required(conf, "driverSite");
        if (!sites.containsKey(home)) {
            throw missing("site." + home + ".hosts");
        }
        return new Settings(
                words(required(conf, "url")).stream().map(URI::create).toList(),
                new Credentials(optional(conf, "tokenFile"), optional(conf, "caFile")),
                home,
                sites,
                folders,
                number("leaseSeconds", optional(conf, "leaseSeconds"), 30, 5, Query.MAX_LEASE_S),
                number("linkShare", optional(conf, "linkShare"), 0.3, 0.001, 1),
                number("targetSeconds", optional(conf, "targetSeconds"), 10, 0.01, 86_400));
    }

    static double number(String key, @Nullable String text, double fallback, double least, double most) {
        double number = text == null ? fallback : text.matches("\\d+(\\.\\d+)?") ? Double.parseDouble(text) : -1;
        if (number < least || number > most) {
            throw new PlacementException(
                    PREFIX + key + " is '" + text + "'. Give a number from " + least + " to " + most + ".");
        }
        return number;
    }

    Site site(String name) {
        return requireNonNull(sites.get(name), name);
    }

    /** The one with the longest path. */
    Folder folderOf(org.apache.hadoop.fs.Path file) {
        String path = normal(file);
        return folders.stream()
                .filter(folder -> path.startsWith(folder.path()))
                .findFirst()
                .orElseThrow(() -> new PlacementException("Tollgate does not know at which site " + file
                        + " is kept. Ask the platform team to add it under " + PREFIX + "folder."));
    }

    /** Its own, and those of its partitions. */
    List<Folder> foldersOfTable(org.apache.hadoop.fs.Path table) {
        List<Folder> inside = folders.stream()
                .filter(folder -> folder.path().startsWith(normal(table)))
                .toList();
        return inside.isEmpty() ? List.of(folderOf(table)) : inside;
    }

    /** Such as {@code file:/lake/a/} or {@code hdfs://nn/lake/a/}. */
    static String normal(org.apache.hadoop.fs.Path path) {
        URI uri = path.toUri();
        return (uri.getScheme() == null ? "file" : uri.getScheme()) + ":"
                + (uri.getAuthority() == null ? "" : "//" + uri.getAuthority())
                + uri.getPath().replaceFirst("/?$", "/");
    }

    private static Set<String> names(SparkConf conf, String kind) {
        return Stream.of(conf.getAllWithPrefix(PREFIX + kind))
                .map(entry -> entry._1().replaceFirst("\\.[^.]*$", ""))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static List<String> words(String text) {
        return List.of(text.split("\\s*,\\s*", -1));
    }

    private static @Nullable String optional(SparkConf conf, String key) {
        return conf.contains(PREFIX + key) ? conf.get(PREFIX + key).strip() : null;
    }

    private static String required(SparkConf conf, String key) {
        String text = optional(conf, key);
        if (text == null || text.isEmpty()) {
            throw missing(key);
        }
        return text;
    }

    private static PlacementException missing(String key) {
        return new PlacementException(PREFIX + key + " is not set, so no query can be placed.");
    }
}
