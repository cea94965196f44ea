package dev.tollgate.formats;

import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The certificates that are no longer trusted. Their file lies beside the authority's.
 *
 * @param sha256 of single certificates
 * @param validFromBefore by node, in seconds since 1970: its certificates whose validity began earlier. A renewal
 *     leaves the old one valid, and no list of those is kept.
 */
public record Revocations(Set<String> sha256, Map<String, Long> validFromBefore) {
    public static final String FILE = "revoked.json";

    private static final Pattern COMMON_NAME = Pattern.compile("(?:^|,)CN=([^,]*)");

    public Revocations {
        if (sha256 == null) {
            throw new InvalidInputException("sha256", "is missing. Give a list, which may be empty.");
        }
        if (!sha256.stream().allMatch(hash -> hash != null && hash.matches("[0-9a-f]{64}"))) {
            throw new InvalidInputException("sha256", "has an entry that is not 64 of 0-9 and a-f. Correct it.");
        }
        sha256 = new TreeSet<>(sha256);
        validFromBefore = new TreeMap<>(validFromBefore == null ? Map.of() : validFromBefore);
        if (validFromBefore.containsValue(null)) {
            throw new InvalidInputException("valid_from_before", "has an empty entry. Fill it in or remove it.");
        }
    }

    /** No file is an empty list. */
    public static Revocations read(Path file) throws IOException {
        return Files.notExists(file) ? new Revocations(Set.of(), Map.of()) : Documents.read(file, Revocations.class);
    }

    /** Adds the certificate, and its node's earlier ones. One whose validity begins at {@code spared} or later stays good. */
    public Revocations with(Path file, Instant spared) throws IOException, GeneralSecurityException {
        X509Certificate certificate;
        try (InputStream pem = Files.newInputStream(file)) {
            certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
        }
        Set<String> hashes = new TreeSet<>(sha256);
        hashes.add(hash(certificate));
        Instant before = Instant.ofEpochSecond(Math.min(validFrom(certificate), spared.getEpochSecond()));
        return new Revocations(hashes, validFromBefore).withAllOf(nameOf(certificate), before);
    }

    /** Adds every certificate of the node whose validity began before that time. */
    public Revocations withAllOf(String node, Instant before) {
        Map<String, Long> more = new TreeMap<>(validFromBefore);
        more.merge(node, before.getEpochSecond(), Math::max);
        return new Revocations(sha256, more);
    }

    /** The node's name, which is the subject's common name. */
    public static String nameOf(X509Certificate certificate) {
        Matcher subject =
                COMMON_NAME.matcher(certificate.getSubjectX500Principal().getName());
        return subject.find() ? subject.group(1) : "";
    }

    public void check(X509Certificate certificate) throws CertificateException {
        if (sha256.contains(hash(certificate))
                || validFrom(certificate) < validFromBefore.getOrDefault(nameOf(certificate), Long.MIN_VALUE)) {
            throw new CertificateException(
                    "the certificate of " + certificate.getSubjectX500Principal() + " is revoked");
        }
    }

    private static long validFrom(X509Certificate certificate) {
        return certificate.getNotBefore().toInstant().getEpochSecond();
    }

    private static String hash(X509Certificate certificate) throws CertificateException {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(certificate.getEncoded()));
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
