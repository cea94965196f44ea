package dev.tollgate.trino.plugin;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Where each of Trino's names may be read. Names are in lower case, with dots between their parts. */
public final class Rules {
    /** Databases and metastores read some other names as aliases: they drop a trailing space, an accent or a prefix. */
    private static final Pattern PLAIN = Pattern.compile("[a-z0-9_-]+");

    private static final Pattern METADATA_SUFFIX = Pattern.compile("\\$[a-z_]+\\z");

    final List<List<String>> metastores;
    final NavigableMap<String, Rule> entries;
    final Exemptions exemptions;

    private final Map<String, List<String>> metastoreByCatalog = new HashMap<>();
    private final Set<String> catalogsOfMixedMetastores = new HashSet<>();
    /** The sites that may read every table. */
    private final Sites everythingAt;

    /**
     * @param metastores each is the Trino catalogs that reach the same tables by the same schema and name
     * @param entries by table, or by prefix such as {@code hive.hr.*}. Those that change nothing are dropped.
     */
    public Rules(List<List<String>> metastores, Map<String, Rule> entries, Exemptions exemptions) {
        this.metastores = List.copyOf(metastores);
        this.exemptions = exemptions;
        this.entries = new TreeMap<>();
        // Otherwise each open table that joins the catalog would need new rules at every cluster.
        entries.forEach((name, rule) -> {
            if (!rule.equals(Rule.OPEN) || !isPlainEntry(name) || hasRestrictedPrefix(name, entries)) {
                this.entries.put(name, rule);
            }
        });
        metastores.forEach(catalogs -> catalogs.forEach(catalog -> metastoreByCatalog.put(catalog, catalogs)));
        metastores.stream()
                .filter(catalogs -> rulesUnder(catalogs.get(0), "").size() > 1)
                .forEach(catalogsOfMixedMetastores::addAll);
        everythingAt = entries.values().stream().map(Rule::readAt).reduce(Sites.ALL, Sites::intersection);
    }

    public boolean knowsCatalog(String catalog) {
        return metastoreByCatalog.containsKey(catalog);
    }

    /**
     * That of the name in every catalog of its metastore.
     *
     * @param rest {@code schema.table}, {@code schema.*} or {@code *}
     */
    public Rule ruleOf(String catalog, String rest) {
        return catalogsWith(catalog).map(each -> entryOf(each + "." + rest)).reduce(Rule.OPEN, Rule::and);
    }

    /** The different rules of a metastore's tables. {@code prefix} is empty for all, or a schema and a dot. */
    Set<Rule> rulesUnder(String catalog, String prefix) {
        Set<Rule> rules = new HashSet<>(Set.of(ruleOf(catalog, prefix + "*")));
        catalogsWith(catalog).forEach(each -> {
            String start = each + "." + prefix;
            for (String name : entries.tailMap(start, true).keySet()) {
                if (!name.startsWith(start)) {
                    break;
                }
                rules.add(ruleOf(catalog, name.substring(each.length() + 1)));
            }
        });
        return rules;
    }

    /** Whether the site may read all the tables that {@link #rulesUnder} covers. */
    public boolean allowsAllUnder(String catalog, String prefix, String site) {
        return rulesUnder(catalog, prefix).stream()
                .allMatch(rule -> rule.readAt().contains(site));
    }

    /** Whether the tables of that catalog's metastore have different rules. */
    boolean isMixed(String catalog) {
        return catalogsOfMixedMetastores.contains(catalog);
    }

    /** Whether the name could be another spelling of a table that has a different rule. */
    boolean mayBeAlias(String catalog, String schema, String table) {
        String base = withoutMetadataSuffix(table);
        boolean known = hasEntry(catalog, schema + "." + table)
                || hasEntry(catalog, schema + "." + base)
                || (isPlain(base) && (isPlain(schema) || hasEntry(catalog, schema + ".*")));
        return (!known || (schema + table).contains("*")) && isMixed(catalog);
    }

    /**
     * Whether the name may stand for the files of a table with stricter rules, in any metastore. Trino shows an access
     * control no location, so only the operator can rule that out.
     */
    boolean mayShareStorage(String catalog, String rest) {
        return isLaxerThanSomeTable(catalog, rest)
                && !isInOwnStorage(catalog, rest, Rules::itselfAndItsTable)
                && !isInOwnStorage(catalog, rest, Rules::prefixesOf);
    }

    /** A name that may share storage is read as if it were every other table, while what is written to it may be as open as it says. */
    public Rule safeRuleOf(String catalog, String rest) {
        Rule own = ruleOf(catalog, rest);
        return mayShareStorage(catalog, rest) ? new Rule(everythingAt, own.keptWithin()) : own;
    }

    /** Whether only a wider prefix vouches for the name, so that nobody need have looked at its own location. */
    boolean isTrustedUnseen(String catalog, String rest) {
        return isLaxerThanSomeTable(catalog, rest)
                && !isInOwnStorage(catalog, rest, Rules::itselfAndItsTable)
                && isInOwnStorage(catalog, rest, Rules::prefixesOf);
    }

    /** Whether a prefix vouches for any names in that catalog's metastore. */
    boolean trustsNewNames(String catalog) {
        return !everythingAt.equals(Sites.ALL)
                && catalogsWith(catalog)
                        .anyMatch(each -> exemptions.ownStorage().stream()
                                .anyMatch(name -> name.startsWith(each + ".") && name.endsWith(".*")));
    }

    private boolean isLaxerThanSomeTable(String catalog, String rest) {
        return !everythingAt.containsAll(ruleOf(catalog, rest).readAt());
    }

    private boolean isInOwnStorage(String catalog, String rest, Function<String, Stream<String>> spellings) {
        return catalogsWith(catalog)
                .map(each -> each + "." + rest)
                .flatMap(spellings)
                .anyMatch(exemptions.ownStorage()::contains);
    }

    private static Stream<String> itselfAndItsTable(String name) {
        return Stream.of(name, withoutMetadataSuffix(name));
    }

    private boolean hasEntry(String catalog, String rest) {
        return catalogsWith(catalog).anyMatch(each -> entries.containsKey(each + "." + rest));
    }

    private Stream<String> catalogsWith(String catalog) {
        return metastoreByCatalog.getOrDefault(catalog, List.of(catalog)).stream();
    }

    /** The most specific entry wins. A table about a table, such as {@code orders$files}, has that table's. */
    private Rule entryOf(String name) {
        return Stream.concat(itselfAndItsTable(name), prefixesOf(name))
                .filter(entries::containsKey)
                .findFirst()
                .map(entries::get)
                .orElse(Rule.OPEN);
    }

    /** The longest first, and {@code *} last. */
    private static Stream<String> prefixesOf(String name) {
        return Stream.concat(
                Stream.iterate(name.lastIndexOf('.'), dot -> dot >= 0, dot -> name.lastIndexOf('.', dot - 1))
                        .map(dot -> name.substring(0, dot + 1) + "*"),
                Stream.of("*"));
    }

    private static boolean hasRestrictedPrefix(String name, Map<String, Rule> entries) {
        return prefixesOf(name)
                .anyMatch(prefix -> !entries.getOrDefault(prefix, Rule.OPEN).equals(Rule.OPEN));
    }

    private static boolean isPlainEntry(String name) {
        return Stream.of(name.split("\\.", 3)).allMatch(part -> part.equals("*") || isPlain(part));
    }

    private static boolean isPlain(String part) {
        return PLAIN.matcher(part).matches();
    }

    private static String withoutMetadataSuffix(String name) {
        return METADATA_SUFFIX.matcher(name).replaceFirst("");
    }
}
