package dev.tollgate.transport;

import dev.tollgate.formats.Documents;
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
import java.util.HexFormat;
import java.util.Set;
import java.util.TreeSet;

/** The certificates that are no longer trusted. Their file lies beside the authority's, and lists their SHA-256s. */
public record Revocations(Set<String> sha256) {
    public static final String FILE = "revoked.json";

    public Revocations {
        sha256 = new TreeSet<>(Fields.noNulls("sha256", sha256));
        if (!sha256.stream().allMatch(hash -> hash.matches("[0-9a-f]{64}"))) {
            throw new InvalidInputException("sha256", "has an entry that is not 64 of 0-9 and a-f. Correct it.");
        }
    }

    /** No file is an empty list. */
    public static Revocations read(Path file) throws IOException {
        return Files.notExists(file) ? new Revocations(Set.of()) : Documents.read(file, Revocations.class);
    }

    public Revocations with(Path certificate) throws IOException, GeneralSecurityException {
        Set<String> more = new TreeSet<>(sha256);
        try (InputStream pem = Files.newInputStream(certificate)) {
            more.add(hash(
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem)));
        }
        return new Revocations(more);
    }

    void check(X509Certificate certificate) throws CertificateException {
        if (sha256.contains(hash(certificate))) {
            throw new CertificateException(
                    "the certificate of " + certificate.getSubjectX500Principal() + " is revoked");
        }
    }

    private static String hash(X509Certificate certificate) throws CertificateException {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(certificate.getEncoded()));
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
