package dev.tollgate.transport;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Revocations;
import dev.tollgate.model.InvalidInputException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.impl.KeyStoreHelper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a node's authorities, its revocations, and its certificate with the key. One that is unusable must not hold back a
 * change to another, such as a revocation, so each keeps its own last good version.
 */
final class TlsFiles {
    @SuppressWarnings("ArrayRecordComponent")
    private record Identity(List<Buffer> contents, PrivateKey key, X509Certificate[] chain) {}

    private record Trusted(Buffer contents, Authorities authorities) {}

    private final Path authority;
    private final Path certificate;
    private final Path key;
    private @Nullable Identity identity;
    private @Nullable Trusted trusted;
    private volatile Tls.@Nullable Material material;

    TlsFiles(NodeConfig.Security security) {
        authority = Path.of(security.authority());
        certificate = Path.of(security.certificate());
        key = Path.of(security.key());
    }

    List<Path> paths() {
        return List.of(authority, authority.resolveSibling(Revocations.FILE), certificate, key);
    }

    /** It changes only when a part does. */
    Tls.Material inForce() {
        return requireNonNull(material);
    }

    /** Puts in force what is usable, and tells if that is a change. It then throws if something was not. */
    synchronized Tls.Material read(Runnable changed) throws IOException, GeneralSecurityException {
        List<Exception> faults = new ArrayList<>();
        Tls.Material before = material;
        Trusted nextTrusted = orLast(this::readAuthorities, trusted, faults);
        Identity nextIdentity = orLast(this::readIdentity, identity, faults);
        Revocations revoked = orLast(
                () -> Revocations.read(authority.resolveSibling(Revocations.FILE)),
                before == null ? null : before.revoked(),
                faults);
        // Peers would refuse a certificate that no authority vouches for, so half a replacement must not take effect.
        boolean unused = adopt(nextTrusted, nextIdentity, faults)
                || adopt(nextTrusted, identity, faults)
                || adopt(trusted, nextIdentity, faults);
        if (trusted != null && identity != null && revoked != null) {
            Tls.Material next = new Tls.Material(identity.key(), identity.chain(), trusted.authorities(), revoked);
            if (!next.equals(before)) {
                material = next;
                changed.run();
            }
        }
        if (faults.isEmpty()) {
            return inForce();
        } else if (faults.get(0) instanceof IOException unreadable) {
            throw unreadable;
        } else if (faults.get(0) instanceof GeneralSecurityException unsound) {
            throw unsound;
        }
        throw (RuntimeException) faults.get(0);
    }

    private boolean adopt(@Nullable Trusted authorities, @Nullable Identity own, List<Exception> faults) {
        if (authorities == null || own == null) {
            return false;
        }
        try {
            Tls.checkDate(own.chain()[0]);
            Tls.checkChain(authorities.authorities(), own.chain());
        } catch (IOException | GeneralSecurityException | RuntimeException fault) {
            faults.add(fault);
            return false;
        }
        trusted = authorities;
        identity = own;
        return true;
    }

    private static <T> @Nullable T orLast(Watched.Reader<T> reader, @Nullable T last, List<Exception> faults) {
        try {
            return reader.read();
        } catch (IOException | GeneralSecurityException | RuntimeException fault) {
            faults.add(fault);
            return last;
        }
    }

    private Trusted readAuthorities() throws IOException, GeneralSecurityException {
        Buffer pem = contents(authority);
        if (trusted != null && trusted.contents().equals(pem)) {
            return trusted;
        }
        return new Trusted(
                pem, new Authorities(parse(authority.toString(), () -> KeyStoreHelper.loadCA(Stream.of(pem)))));
    }

    private Identity readIdentity() throws IOException, GeneralSecurityException {
        List<Buffer> pems = List.of(contents(key), contents(certificate));
        if (identity != null && identity.contents().equals(pems)) {
            return identity;
        }
        KeyStore store = parse(
                certificate + " or " + key, () -> KeyStoreHelper.loadKeyCert(pems.subList(0, 1), pems.subList(1, 2)));
        String alias = store.aliases().nextElement();
        var chain = store.getCertificateChain(alias);
        Identity read = new Identity(
                pems,
                (PrivateKey) store.getKey(alias, KeyStoreHelper.DUMMY_PASSWORD.toCharArray()),
                Arrays.copyOf(chain, chain.length, X509Certificate[].class));
        checkPair(read);
        return read;
    }

    private static void checkPair(Identity identity) throws GeneralSecurityException {
        Signature signature =
                Signature.getInstance(identity.key().getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
        signature.initSign(identity.key());
        byte[] signed = signature.sign();
        signature.initVerify(identity.chain()[0].getPublicKey());
        if (!signature.verify(signed)) {
            throw new GeneralSecurityException("the key does not belong to the certificate");
        }
    }

    /** The parser's own message is left out, since it may quote the key. */
    private static KeyStore parse(String files, Callable<KeyStore> loader) {
        try {
            return loader.call();
        } catch (Exception fault) {
            throw new InvalidInputException(
                    "security",
                    "cannot read " + files + ". Give PEM certificates, and an RSA or EC key with no password. ("
                            + fault.getClass().getSimpleName() + ")");
        }
    }

    private static Buffer contents(Path file) throws IOException {
        return Buffer.buffer(Files.readAllBytes(file));
    }
}
