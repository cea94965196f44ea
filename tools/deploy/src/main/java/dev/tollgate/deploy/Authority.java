package dev.tollgate.deploy;

import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.CertException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority. Its certificates name a node and its hosts. */
public final class Authority {
    private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);
    private static final Duration NODE_LIFE = Duration.ofDays(2 * 365);
    private static final Duration CLOCK_ERROR = Duration.ofDays(1);

    /** A certificate and its key, as PEM text. */
    public record Identity(String certificate, String key) {
        @Override
        public String toString() {
            return certificate;
        }
    }

    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    private Authority(X509CertificateHolder certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
    }

    public static Authority create() throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        X500Name name = commonName("Tollgate authority " + serialNumber().toString(36));
        X509v3CertificateBuilder draft = draft(name, name, keys, Instant.now(), AUTHORITY_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        return new Authority(sign(draft, keys.getPrivate()), keys.getPrivate());
    }

    /** While an authority is being replaced, the file has several. This is the one whose key is given. */
    public static Authority read(Path certificates, Path keyFile) throws IOException, GeneralSecurityException {
        PrivateKey key = readKey(keyFile);
        for (X509CertificateHolder candidate : readPem(certificates, X509CertificateHolder.class)) {
            Authority authority = new Authority(candidate, key);
            if (authority.issued(sign(
                    draft(candidate.getSubject(), commonName("trial"), newKeys(), Instant.now(), NODE_LIFE), key))) {
                authority.checkIsAccepted(certificates);
                return authority;
            }
        }
        throw new InvalidInputException(
                "", keyFile + " is the key of no certificate in " + certificates + ". Append its certificate.");
    }

    /** Judges a trial certificate as a node judges its own, so that no good one is replaced by one that is refused. */
    private void checkIsAccepted(Path certificates) throws IOException, GeneralSecurityException {
        JcaX509CertificateConverter converter = new JcaX509CertificateConverter();
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        trusted.setCertificateEntry("authority", converter.getCertificate(certificate));
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        X509Certificate[] trial = {
            converter.getCertificate(certify("trial", List.of("trial"), newKeys(), Instant.now()))
        };
        try {
            ((X509TrustManager) trust.getTrustManagers()[0]).checkClientTrusted(trial, "EC");
        } catch (CertificateException refused) {
            throw new InvalidInputException(
                    "",
                    "No node would accept what " + certificate.getSubject() + " in " + certificates + " signs ("
                            + refused.getMessage() + "). Give an authority that may sign certificates.");
        }
    }

    private boolean issued(X509CertificateHolder other) throws GeneralSecurityException {
        try {
            return other.getIssuer().equals(certificate.getSubject())
                    && other.isSignatureValid(new JcaContentVerifierProviderBuilder().build(certificate));
        } catch (CertException | OperatorCreationException anotherKindOfKey) {
            return false;
        }
    }

    private static PrivateKey readKey(Path file) throws IOException {
        for (Object value : readPem(file, Object.class)) {
            if ((value instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : value) instanceof PrivateKeyInfo info) {
                return new JcaPEMKeyConverter().getPrivateKey(info);
            }
        }
        throw new InvalidInputException("", file + " has no key. Give an RSA or EC key in PEM, with no password.");
    }

    public Identity identity() throws IOException {
        return identity(certificate, key);
    }

    /** A new key, and a certificate with which the node both serves and calls at these names or addresses. */
    public Identity issue(String node, Collection<String> hosts) throws IOException, GeneralSecurityException {
        return issue(node, hosts, Instant.now());
    }

    Identity issue(String node, Collection<String> hosts, Instant now) throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        return identity(certify(node, hosts, keys, now), keys.getPrivate());
    }

    private X509CertificateHolder certify(String node, Collection<String> hosts, KeyPair keys, Instant now)
            throws IOException, GeneralSecurityException {
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        GeneralNames names =
                new GeneralNames(hosts.stream().map(Authority::alternativeName).toArray(GeneralName[]::new));
        X509v3CertificateBuilder draft = draft(certificate.getSubject(), commonName(node), keys, now, NODE_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, names)
                .addExtension(Extension.authorityKeyIdentifier, false, keyIdentifier());
        return sign(draft, key);
    }

    /** A chain is built by the identifier that the authority gives itself, which need not be any hash of its key. */
    private AuthorityKeyIdentifier keyIdentifier() throws GeneralSecurityException {
        SubjectKeyIdentifier own = SubjectKeyIdentifier.fromExtensions(certificate.getExtensions());
        return own == null
                ? new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo())
                : new AuthorityKeyIdentifier(own.getKeyIdentifier());
    }

    private boolean isNamedBy(X509CertificateHolder other) throws GeneralSecurityException {
        AuthorityKeyIdentifier named = AuthorityKeyIdentifier.fromExtensions(other.getExtensions());
        return named == null
                || Arrays.equals(named.getKeyIdentifierOctets(), keyIdentifier().getKeyIdentifierOctets());
    }

    /** Whether this authority issued the certificate, for all these hosts, and half of its life is still to come. */
    boolean stillServes(Path issued, Collection<String> hosts) throws IOException, GeneralSecurityException {
        X509CertificateHolder holder =
                readPem(issued, X509CertificateHolder.class).get(0);
        GeneralNames names = GeneralNames.fromExtensions(holder.getExtensions(), Extension.subjectAlternativeName);
        return issued(holder)
                && isNamedBy(holder)
                && holder.isValidOn(Date.from(Instant.now().plus(NODE_LIFE.dividedBy(2))))
                && hosts.stream().map(Authority::alternativeName).allMatch(List.of(names.getNames())::contains);
    }

    static Instant validFrom(Instant issued) {
        return issued.minus(CLOCK_ERROR);
    }

    private static X509v3CertificateBuilder draft(
            X500Name issuer, X500Name subject, KeyPair keys, Instant now, Duration life)
            throws IOException, GeneralSecurityException {
        Date from = Date.from(validFrom(now));
        Date until = Date.from(now.plus(life));
        return new JcaX509v3CertificateBuilder(issuer, serialNumber(), from, until, subject, keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException {
        try {
            String algorithm = key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
            return draft.build(new JcaContentSignerBuilder(algorithm).build(key));
        } catch (OperatorCreationException fault) {
            throw new GeneralSecurityException(fault);
        }
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static BigInteger serialNumber() {
        return new BigInteger(127, new SecureRandom());
    }

    private static X500Name commonName(String name) {
        return new X500NameBuilder().addRDN(BCStyle.CN, name).build();
    }

    private static GeneralName alternativeName(String host) {
        return new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private static Identity identity(X509CertificateHolder certificate, PrivateKey key) throws IOException {
        return new Identity(pem(certificate), pem(new JcaPKCS8Generator(key, null)));
    }

    private static String pem(Object value) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }

    private static <T> List<T> readPem(Path file, Class<T> type) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            List<Object> values = new ArrayList<>();
            for (Object value = parser.readObject(); value != null; value = parser.readObject()) {
                values.add(value);
            }
            if (values.isEmpty() || !values.stream().allMatch(type::isInstance)) {
                throw new IOException(file + " is not the PEM file that was written there");
            }
            return values.stream().map(type::cast).toList();
        }
    }
}
