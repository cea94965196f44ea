package dev.tollgate.trino;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.model.Catalog;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the gateway found out about a statement.
 *
 * @param type the name of its class in Trino's parser, such as Query or ShowTables
 * @param prefixes the schemas that it names, such as {@code hive.sales}, or else its catalogs
 * @param user the one that Trino is to run it as, or empty if the gateway found none
 * @param preparedStatements the client's header, or empty
 * @param catalog the session's, or empty; so is {@code schema}
 */
record Statement(
        String user,
        String sql,
        String type,
        List<String> tables,
        List<String> prefixes,
        String catalog,
        String schema,
        String preparedStatements) {
    private static final Set<String> SIGN_INS = Set.of("/ui/login", "/ui/preview/auth/login");

    private static final String UNQUALIFIED = "Name not fully qualified";

    /** Every post counts unless it is known not to, since many spellings of a path reach Trino's statements. */
    static boolean isIn(JsonNode request) {
        return request.path("method").asText("POST").equals("POST")
                && !SIGN_INS.contains(request.path("requestURI").asText());
    }

    static Statement of(JsonNode request, List<UserMapping> mapping, @Nullable String preparedStatements) {
        JsonNode parsed = request.path("trinoQueryProperties");
        if (!parsed.isObject()) {
            throw new RoutingRefusal(
                    "The gateway sent no tables. Its operator must set requestAnalyzerConfig.analyzeRequest.");
        }
        boolean unqualified = parsed.path("errorMessage").asText().equals(UNQUALIFIED);
        if (parsed.hasNonNull("errorMessage") && !unqualified) {
            throw new RoutingRefusal("The gateway cannot read the SQL: "
                    + parsed.get("errorMessage").asText());
        }
        // The gateway reports success for what it did not try to parse.
        String type = parsed.path("queryType").asText();
        if (type.isEmpty()) {
            throw new RoutingRefusal("The gateway did not read the SQL. It may be empty, too long, or not UTF-8.");
        }
        if (type.startsWith("Execute")) {
            throw new RoutingRefusal("The gateway cannot find the prepared statement. Prepare it again.");
        }
        List<String> tables = new ArrayList<>();
        parsed.path("tables").forEach(table -> tables.add(table.asText()));
        List<String> prefixes = new ArrayList<>();
        parsed.path(parsed.path("catalogSchemas").isEmpty() ? "catalogs" : "catalogSchemas")
                .forEach(prefix -> prefixes.add(prefix.asText()));
        String login = request.path("trinoRequestUser").path("user").asText("").strip();
        Statement listed = new Statement(
                login.isEmpty() ? login : UserMapping.apply(mapping, login),
                parsed.path("body").asText(),
                type,
                tables,
                prefixes,
                parsed.path("defaultCatalog").asText(""),
                parsed.path("defaultSchema").asText(""),
                Objects.requireNonNullElse(preparedStatements, ""));
        return listed.withoutBuiltIns(unqualified);
    }

    /** The gateway takes a built-in table function for a table of the session's schema. With no schema, it lists no table. */
    private Statement withoutBuiltIns(boolean unqualified) {
        Set<String> read = new OmittedTables(this).besideBuiltIns();
        if (unqualified
                && (read == null || read.stream().anyMatch(name -> name.startsWith(".") || name.contains("..")))) {
            throw new RoutingRefusal(
                    UNQUALIFIED + ". Set the session's catalog and schema, or give tables their full names.");
        }
        return read == null
                ? this
                : new Statement(user, sql, type, List.copyOf(read), List.of(), catalog, schema, preparedStatements);
    }

    Statement withSql(String other) {
        return new Statement(user, other, "", List.of(), List.of(), catalog, schema, "");
    }

    /** The text of all its client's prepared statements of that name, in any case. Null if one is compressed. */
    @Nullable
    String prepared(String name) {
        StringBuilder text = new StringBuilder();
        for (String pair : preparedStatements.split(",", -1)) {
            String[] parts = pair.strip().split("=", 2);
            if (parts.length == 2 && decoded(parts[0]).equalsIgnoreCase(name)) {
                if (parts[1].strip().startsWith("$zstd:")) {
                    return null;
                }
                text.append(decoded(parts[1])).append('\n');
            }
        }
        return text.toString();
    }

    /** The same for two posts only if one may use the other's lease. */
    String digest() {
        return digestOf(String.join("\0", user, catalog, schema, sql));
    }

    static String digestOf(String text) {
        return HexFormat.of().formatHex(sha256().digest(text.getBytes(StandardCharsets.UTF_8)));
    }

    /** {@code transactionId} is the client's header, which says NONE outside a transaction. */
    boolean isOfTransaction(@Nullable String transactionId) {
        return type.equals("StartTransaction")
                || (transactionId != null
                        && !transactionId.isBlank()
                        && !transactionId.strip().equalsIgnoreCase("NONE"));
    }

    /** A digest that is the same for statements that differ only in constants, case, spacing and comments. */
    String shape() {
        String words = OmittedTables.TOKEN
                .matcher(sql.toLowerCase(Locale.ROOT))
                .results()
                .map(MatchResult::group)
                .filter(token -> !token.startsWith("--") && !token.startsWith("/*") && !token.equals(","))
                .filter(token -> !token.startsWith("'") && !token.matches("\\.?\\d.*"))
                .collect(Collectors.joining(" "));
        return UUID.nameUUIDFromBytes((new TreeSet<>(tables) + words).getBytes(StandardCharsets.UTF_8))
                .toString();
    }

    /** Types that are not listed may work on data, so a new one is charged for its tables. */
    boolean touchesOnlyMetadata() {
        return type.matches(
                "(Show|Describe|Drop|Rename|Set).*|Explain|Prepare|Comment|AddColumn|CreateTable|CreateView|CreateSchema|Grant|Deny|Revoke");
    }

    /** Whether Trino checks the tables behind the views that it names. A broken view can still be dropped. */
    boolean seesThroughViews() {
        return !touchesOnlyMetadata() || type.matches("ShowStats|Explain|CreateView");
    }

    /** Trino's own tables can have filters too, and a table's older version can have other columns, with other masks. */
    boolean readsMoreThanTodaysTables() {
        return tables.stream().anyMatch(Catalog::isMetadata)
                || OmittedTables.TOKEN
                        .matcher(sql)
                        .results()
                        .anyMatch(word -> word.group().equalsIgnoreCase("of"));
    }

    private static String decoded(String text) {
        return URLDecoder.decode(text.strip(), StandardCharsets.UTF_8);
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
