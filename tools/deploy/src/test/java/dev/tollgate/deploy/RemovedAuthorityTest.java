package dev.tollgate.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ports.Ports;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class RemovedAuthorityTest {
    @TempDir
    Path folder;

    private final BlockingQueue<String> echoes = new LinkedBlockingQueue<>();

    /** Vert.x closes the connections of a client that is garbage. */
    private final List<Mesh<String>> callers = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itsOpenConnectionsAreClosedAndNoOthers(boolean oldOneDials) throws Exception {
        Authority old = Authority.create();
        Authority next = Authority.create();
        String both = old.identity().certificate() + next.identity().certificate();
        try (Tls judge = node("judge", next, both);
                Tls stale = node("stale", old, both);
                Tls renewed = node("renewed", next, both);
                EventLoops loops = new EventLoops()) {
            Connection<String> ofOld = oldOneDials ? connect(loops, stale, judge) : connect(loops, judge, stale);
            Connection<String> ofNext = oldOneDials ? connect(loops, renewed, judge) : connect(loops, judge, renewed);

            Files.writeString(folder.resolve("judge.trusted"), next.identity().certificate());

            while (ofOld.send("still there?")) {
                Thread.sleep(20);
            }
            assertThat(ofNext.send("last")).isTrue();
            while (!echoes.take().equals("last")) {
                assertThat(ofNext.closed()).isFalse();
            }
        }
    }

    @Test
    @Timeout(120)
    void aReplacementByTheManualOpensEachNewConnectionBeforeItClosesTheOld() throws Exception {
        Authority old = Authority.create();
        Authority next = Authority.create();
        String both = old.identity().certificate() + next.identity().certificate();
        try (Tls caller = node("caller", old, both);
                Tls server = node("server", old, both);
                EventLoops loops = new EventLoops()) {
            String address = Ports.freeAddress();
            new Mesh<>(loops, server, String.class, (text, from) -> from.send(text)).listen(Address.parse(address));
            Mesh<String> mesh = new Mesh<>(loops, caller, String.class, (text, from) -> echoes.add(text));
            callers.add(mesh);

            Connection<String> first = echo(mesh.to(address));
            issue("caller", next);
            Connection<String> second = successor(mesh, address, first);

            // The second connection began with the server's old certificate.
            // Each renewal waits for a check of the files, so together they outlast a drain.
            for (int renewal = 0; renewal < 8; renewal++) {
                awaitRenewal(server, "server", next);
            }
            assertThat(first.closed()).as("a running job may hold it").isFalse();
            Files.writeString(folder.resolve("server.trusted"), next.identity().certificate());
            Files.writeString(folder.resolve("caller.trusted"), next.identity().certificate());
            successor(mesh, address, second);
            while (!first.closed() || !second.closed()) {
                Thread.sleep(20);
            }
        }
    }

    private void awaitRenewal(Tls tls, String name, Authority issuer) throws Exception {
        X509Certificate before = tls.keyManager().getCertificateChain(aliasOf(tls))[0];
        issue(name, issuer);
        while (tls.keyManager().getCertificateChain(aliasOf(tls))[0].equals(before)) {
            Thread.sleep(20);
        }
    }

    private static String aliasOf(Tls tls) {
        return tls.keyManager().chooseEngineServerAlias("EC", null, null);
    }

    /** After a break, the mesh would hand out the closed connection for a moment. */
    private Connection<String> successor(Mesh<String> mesh, String address, Connection<String> old) throws Exception {
        Connection<String> now = old;
        while (now.equals(old)) {
            now = mesh.to(address);
            assertThat(now.closed() && now.equals(mesh.to(address))).isFalse();
            Thread.sleep(5);
        }
        return echo(now);
    }

    /** Each of a mesh's connections to one address may resume the session of the one before. */
    private Connection<String> connect(EventLoops loops, Tls caller, Tls server) throws Exception {
        String address = Ports.freeAddress();
        new Mesh<>(loops, server, String.class, (text, from) -> from.send(text)).listen(Address.parse(address));
        Mesh<String> mesh = new Mesh<>(loops, caller, String.class, (text, from) -> echoes.add(text));
        callers.add(mesh);
        echo(mesh.bulkTo(address));
        echo(mesh.expressTo(address));
        return echo(mesh.to(address));
    }

    private Connection<String> echo(Connection<String> connection) throws InterruptedException {
        connection.send("hello");
        assertThat(echoes.take()).isEqualTo("hello");
        return connection;
    }

    private Tls node(String name, Authority issuer, String trusted) throws Exception {
        issue(name, issuer);
        return new Tls(new NodeConfig.Security(
                Files.writeString(folder.resolve(name + ".trusted"), trusted).toString(),
                folder.resolve(name + ".pem").toString(),
                folder.resolve(name + ".key").toString(),
                folder.resolve("tokens.json").toString()));
    }

    private void issue(String name, Authority issuer) throws Exception {
        Authority.Identity identity = issuer.issue(name, List.of("127.0.0.1"));
        Files.writeString(folder.resolve(name + ".pem"), identity.certificate());
        Files.writeString(folder.resolve(name + ".key"), identity.key());
    }
}
