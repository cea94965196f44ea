package dev.tollgate.transport;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The tokens file. It holds only hashes, so reading it lets nobody in. */
public record Tokens(List<Token> tokens) {
    /** In place of a tenant: the token acts for all of them. */
    public static final String EVERY_TENANT = "*";

    private static final Pattern TENANT_NAME = Pattern.compile("[A-Za-z0-9._-]{1,63}");

    /** What a token may do, besides reading the capacity, the topology and the metrics. */
    public enum Grant {
        @JsonProperty("queries")
        QUERIES,
        @JsonProperty("events")
        EVENTS,
        @JsonProperty("admin")
        ADMIN
    }

    /** One token. The hash is the SHA-256 of its text, in hexadecimal. */
    public record Token(
            String name,
            String sha256,
            Set<Grant> grants,
            @Nullable String tenant) {
        public Token {
            Fields.present("name", name);
            sha256 = Fields.present("sha256", sha256).toLowerCase(Locale.ROOT);
            if (!sha256.matches("[0-9a-f]{64}")) {
                throw new InvalidInputException(
                        "sha256", "is not 64 hexadecimal digits. Use 'tollgate token' to add one.");
            }
            grants = grants == null || grants.isEmpty()
                    ? Set.of()
                    : Collections.unmodifiableSet(EnumSet.copyOf(Fields.noNulls("grants", grants)));
            if (grants.contains(Grant.QUERIES) != (tenant != null)) {
                throw new InvalidInputException(
                        "tenant", "goes with the grant 'queries'. Give both or neither; '*' stands for every tenant.");
            }
            if (tenant != null && !tenant.equals(EVERY_TENANT) && !isTenantName(tenant)) {
                throw new InvalidInputException("tenant", "cannot begin an ID. Use 1 to 63 of A-Z a-z 0-9 . _ -");
            }
            if (tenant != null && !tenant.equals(EVERY_TENANT) && grants.size() > 1) {
                throw new InvalidInputException(
                        "grants", "would show one tenant the others' queries. Give events and admin their own tokens.");
            }
        }
    }

    public Tokens {
        tokens = List.copyOf(Fields.noNulls("tokens", tokens));
        Set<String> seen = new HashSet<>();
        for (int i = 0; i < tokens.size(); i++) {
            if (!seen.add(tokens.get(i).name()) || !seen.add(tokens.get(i).sha256())) {
                throw new InvalidInputException(
                        "tokens[" + i + "]", "repeats the name or the hash of another. Give each token its own.");
            }
        }
    }

    /** Whether a tenant of this name could have a token, and so own the IDs that begin with it. */
    public static boolean isTenantName(String name) {
        return TENANT_NAME.matcher(name).matches();
    }

    /** A parser's complaint may quote the file, where someone may have pasted a token, so that is blanked. */
    public static Tokens read(Path file) throws IOException {
        try {
            return Documents.read(file, Tokens.class);
        } catch (InvalidInputException fault) {
            throw new InvalidInputException(blanked(fault.field()), blanked(fault.problem()));
        }
    }

    private static String blanked(String text) {
        return text.replaceAll("[A-Za-z0-9_-]{24,}", "...");
    }

    /** Adds a new token's hash to the file, which it creates if need be. The result is the only copy of the token. */
    public static String add(Path file, String name, Set<Grant> grants, @Nullable String tenant) throws IOException {
        byte[] random = new byte[32];
        new SecureRandom().nextBytes(random);
        String secret = "tollgate_" + Base64.getUrlEncoder().withoutPadding().encodeToString(random);
        change(file, () -> {
            List<Token> tokens = new ArrayList<>(Files.exists(file) ? read(file).tokens : List.of());
            tokens.add(new Token(name, hash(secret), grants, tenant));
            return tokens;
        });
        return secret;
    }

    public static void revoke(Path file, String name) throws IOException {
        change(file, () -> {
            List<Token> tokens = new ArrayList<>(read(file).tokens);
            if (!tokens.removeIf(token -> token.name().equals(name))) {
                throw new InvalidInputException(
                        "name",
                        "is not in " + file + ". Use one of "
                                + tokens.stream().map(Token::name).toList() + ".");
            }
            return tokens;
        });
    }

    private interface Edit {
        List<Token> make() throws IOException;
    }

    /** One command at a time, or it could bring back what another revoked. And in one step, so that a failure loses no token. */
    private static synchronized void change(Path named, Edit edit) throws IOException {
        // Nodes may read the file behind a link.
        Path file = Files.isSymbolicLink(named) ? named.toRealPath() : named;
        Path lock = file.resolveSibling("." + file.getFileName() + ".lock");
        try (FileChannel channel = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock unused = channel.lock()) {
            Documents.replace(file, new Tokens(edit.make()));
        }
    }

    public static String hash(String secret) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
