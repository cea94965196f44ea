package dev.tollgate.trino.plugin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The file of rules: a keyword and its words on each line, with names URL-encoded. The last line is a digest of the rest,
 * so that half a file is never taken for fewer rules.
 */
public final class RulesText {
    /** Raise the number when the plugin must be replaced along with the rules. */
    private static final String FORMAT = "tollgate-trino-rules 3";

    private static final String DIGEST = "digest ";

    private RulesText() {}

    public static String write(Rules rules) {
        List<String> lines = linesOf(rules);
        return String.join("\n", lines) + "\n" + DIGEST + digestOf(lines) + "\n";
    }

    /** The same for two sets of rules only if they say the same. */
    public static String digest(Rules rules) {
        return digestOf(linesOf(rules));
    }

    /** Throws an {@link IllegalArgumentException} unless {@link #write} wrote all of it. Line ends may have changed. */
    static Rules parse(String text) {
        List<String> all = text.replace("\uFEFF", "").strip().lines().toList();
        List<String> lines = all.subList(0, Math.max(0, all.size() - 1));
        if (lines.isEmpty() || !all.get(lines.size()).equals(DIGEST + digestOf(lines))) {
            throw new IllegalArgumentException("it is incomplete, or was edited");
        }
        if (!lines.get(0).equals(FORMAT)) {
            throw new IllegalArgumentException("it is for another version of the plugin");
        }
        Map<String, Rule> entries = new HashMap<>();
        wordsAfter("table", lines)
                .forEach(words ->
                        entries.put(words.get(0), new Rule(Sites.parse(words.get(1)), Sites.parse(words.get(2)))));
        return new Rules(
                wordsAfter("metastore", lines).toList(),
                entries,
                new Exemptions(
                        setAfter("administrator", lines),
                        setAfter("safe_property", lines),
                        setAfter("safe_routine", lines),
                        setAfter("pass_through_routine", lines),
                        setAfter("own_storage", lines)));
    }

    private static List<String> linesOf(Rules rules) {
        List<String> lines = new ArrayList<>(List.of(FORMAT));
        rules.metastores.stream()
                .map(catalogs ->
                        catalogs.stream().sorted().map(RulesText::encoded).collect(Collectors.joining(" ")))
                .sorted()
                .forEach(catalogs -> lines.add("metastore " + catalogs));
        rules.entries.forEach(
                (name, rule) -> lines.add("table " + encoded(name) + " " + rule.readAt() + " " + rule.keptWithin()));
        addEach("administrator", rules.exemptions.administrators(), lines);
        addEach("safe_property", rules.exemptions.safeProperties(), lines);
        addEach("safe_routine", rules.exemptions.safeRoutines(), lines);
        addEach("pass_through_routine", rules.exemptions.passThroughRoutines(), lines);
        addEach("own_storage", rules.exemptions.ownStorage(), lines);
        return lines;
    }

    private static void addEach(String keyword, Set<String> names, List<String> lines) {
        new TreeSet<>(names).forEach(name -> lines.add(keyword + " " + encoded(name)));
    }

    private static Stream<List<String>> wordsAfter(String keyword, List<String> lines) {
        return lines.stream()
                .filter(line -> line.startsWith(keyword + " "))
                .map(line -> Stream.of(line.split(" ", -1))
                        .skip(1)
                        .map(word -> URLDecoder.decode(word, UTF_8))
                        .toList());
    }

    private static Set<String> setAfter(String keyword, List<String> lines) {
        return wordsAfter(keyword, lines).map(words -> words.get(0)).collect(Collectors.toSet());
    }

    private static String encoded(String name) {
        return URLEncoder.encode(name, UTF_8);
    }

    private static String digestOf(List<String> lines) {
        try {
            byte[] bytes = String.join("\n", lines).getBytes(UTF_8);
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
