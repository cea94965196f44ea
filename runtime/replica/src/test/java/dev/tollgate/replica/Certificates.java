package dev.tollgate.replica;

import dev.tollgate.transport.NodeConfig;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;

/** A certificate authority for tests. */
final class Certificates {
    private final X509Bundle root;

    Certificates(Path name) throws Exception {
        root = new CertificateBuilder()
                .subject("CN=" + name.getFileName())
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    /** Writes the files of a node that is vouched for by this authority, and trusts {@code trusted} too. */
    NodeConfig.Security issue(Path folder, Certificates trusted) throws Exception {
        return issue(folder, trusted, "127.0.0.1");
    }

    NodeConfig.Security issue(Path folder, Certificates trusted, String host) throws Exception {
        X509Bundle node = new CertificateBuilder()
                .subject("CN=node")
                .addSanIpAddress(host)
                .addExtendedKeyUsageClientAuth()
                .addExtendedKeyUsageServerAuth()
                .buildIssuedBy(root);
        Files.createDirectories(folder);
        return new NodeConfig.Security(
                Files.writeString(
                                folder.resolve("authority.pem"),
                                root.getCertificatePEM() + trusted.root.getCertificatePEM())
                        .toString(),
                Files.writeString(folder.resolve("certificate.pem"), node.getCertificatePEM())
                        .toString(),
                Files.writeString(folder.resolve("key.pem"), node.getPrivateKeyPEM())
                        .toString(),
                Files.writeString(folder.resolve("tokens.json"), "{\"tokens\":[]}")
                        .toString());
    }
}
