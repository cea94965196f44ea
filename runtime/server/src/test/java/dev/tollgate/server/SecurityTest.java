package dev.tollgate.server;

import static dev.tollgate.server.Calls.op;
import static dev.tollgate.server.Calls.query;
import static dev.tollgate.server.Nodes.await;
import static java.nio.file.StandardOpenOption.READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Handshakes;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tokens;
import dev.tollgate.transport.Tokens.Grant;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SecurityTest {
    private static final String READ = "/v1/queries/q@fra?timeout_s=0";

    private final ScriptedReplica leader = new ScriptedReplica("eu");
    private Nodes nodes;
    private X509Bundle authority;
    private Path folder;
    private Path tokens;
    private String everyTenant;

    @BeforeEach
    void declare(@TempDir Path temporary) throws Exception {
        folder = temporary;
        nodes = new Nodes(folder).agent("fra", "fra").replica("eu", "fra", "eu");
        authority = authority("first");
        tokens = folder.resolve("tokens.json");
        everyTenant = Tokens.add(tokens, "gateway", Set.of(Grant.QUERIES), "*");
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void aTenantReachesOnlyItsOwnIds() throws Exception {
        String token = Tokens.add(tokens, "a", Set.of(Grant.QUERIES), "a");
        Calls tenant = startSecured().with("Authorization", "Bearer " + token);
        for (String id : List.of("b:q@fra", "ab:q@fra", "a@fra", "q@fra", ":a:q@fra")) {
            assertThat(tenant.put("/v1/queries/" + id, query("")).status()).isEqualTo(403);
            assertThat(tenant.post("/v1/quote", query(id)).status()).isEqualTo(403);
            assertThat(tenant.get("/v1/queries/" + id + "/speed").status()).isEqualTo(403);
            assertThat(tenant.post("/v1/queries/" + id + "/speed", "").status()).isEqualTo(403);
            assertThat(tenant.post("/v1/queries/" + id + "/allowance", "{}").status())
                    .isEqualTo(403);
            assertThat(tenant.batch(op("speed", id)).statuses()).containsOnly(403);
            assertThat(tenant.batch(op("get", id), op("renew", id), op("complete", id), op("cancel", id))
                            .statuses())
                    .containsOnly(403);
        }
        assertThat(tenant.put("/v1/queries/a:q@fra", query("").replace("60,", "60, \"tenant\": \"b\","))
                        .at("/field"))
                .isEqualTo("tenant");
        String replacing = query("a:q@fra").replace("60,", "60, \"replaces\": \"gateway-1@fra\",");
        assertThat(List.of(tenant.put("/v1/queries/a:q@fra", replacing), tenant.post("/v1/quote", replacing)))
                .allMatch(refused ->
                        refused.status() == 403 && refused.at("/field").equals("replaces"));
        assertThat(leader.requests).hasValue(0);
        leader.holds = request -> true;
        var reply = tenant.send("PUT", "/v1/queries/a:q@fra", query(""));
        ScriptedReplica.Held held = leader.held.take();
        assertThat(((Request.Submit) held.request()).query().tenant()).isEqualTo("a");
        held.reply().accept(ScriptedReplica.admission("a:q@fra"));
        assertThat(reply.get().status()).isEqualTo(200);
    }

    @Test
    void aTenantCannotSpeakForTheHolderOfItsKubernetesJob() throws Exception {
        String token = Tokens.add(tokens, "a", Set.of(Grant.QUERIES), "a");
        Calls nobody = startSecured();
        Calls tenant = nobody.with("Authorization", "Bearer " + token);
        String id = "a:k8s-0b6f3a52-7c1d-4e0a-9b55-2f1c8d7e6a40-1-5d41402a@fra";
        String path = "/v1/queries/" + id;
        String named = "{\"holder\": \"kubernetes\"}";
        assertThat(List.of(
                        tenant.put(path, query("")),
                        tenant.put(
                                "/v1/queries/a:q@fra", query("").replace("60,", "60, \"replaces\": \"" + id + "\",")),
                        tenant.post(path + "/complete", named),
                        tenant.post(path + "/cancel", "{\"holder\": \"no name\"}"),
                        tenant.post(path + "/resume", named),
                        tenant.post(path + "/renew", ""),
                        tenant.post("/v1/groups/g@fra/renew", "{\"round\": 1, \"add\": [\"" + id + "\"]}")))
                .allMatch(refused -> refused.status() == 403);
        assertThat(leader.requests).hasValue(0);

        leader.holds = request -> true;
        Calls controller = nobody.with("Authorization", "Bearer " + everyTenant);
        var replies = List.of(
                tenant.send("GET", path, ""),
                tenant.send("POST", path + "/cancel", ""),
                tenant.send("POST", path + "/cancel", "{\"holder\": \"not the holder\"}"),
                controller.send("POST", path + "/complete", named));
        for (int i = 0; i < replies.size(); i++) {
            leader.held.take().reply().accept(ScriptedReplica.admission(id));
        }
        for (var reply : replies) {
            assertThat(reply.get().status()).isEqualTo(200);
        }
    }

    @Test
    void aTenantsGroupsAreItsOwnAndTakeOnlyItsIds() throws Exception {
        String token = Tokens.add(tokens, "a", Set.of(Grant.QUERIES), "a");
        Calls tenant = startSecured().with("Authorization", "Bearer " + token);
        var refused = tenant.post("/v1/groups/g@fra/renew", "{\"round\": 1, \"add\": [\"a:q@fra\", \"b:q@fra\"]}");
        assertThat(refused.status()).isEqualTo(403);
        assertThat(refused.at("/field")).isEqualTo("add");
        assertThat(leader.requests).hasValue(0);

        leader.holds = request -> true;
        var reply = tenant.send("POST", "/v1/groups/b:g@fra/renew", "{\"round\": 2}");
        ScriptedReplica.Held held = leader.held.take();
        assertThat(((Request.RenewGroup) held.request()).id()).isEqualTo("a:b:g@fra");
        held.reply().accept(new Answer.GroupUnknown());
        assertThat(reply.get().status()).isEqualTo(409);
    }

    @Test
    void whatARequestMeansDoesNotDependOnWhoHasAToken() throws Exception {
        String reader = Tokens.add(tokens, "reader", Set.of(Grant.EVENTS), null);
        Calls nobody = startSecured(nodes.deciding());
        Calls gateway = nobody.with("Authorization", "Bearer " + everyTenant);
        await(() -> nobody.get("/health").status() == 200);
        String ofAnother = query("").replace("60,", "60, \"tenant\": \"d\",");
        Callable<List<Integer>> sendBoth = () -> List.of(
                gateway.put("/v1/queries/c:1@fra", query("")).status(),
                gateway.put("/v1/queries/c:2@fra", ofAnother).status());
        assertThat(sendBoth.call()).containsOnly(200);

        Calls own = nobody.with("Authorization", "Bearer " + Tokens.add(tokens, "c", Set.of(Grant.QUERIES), "c"));
        await(() -> own.get("/v1/queries/c:1@fra").status() == 200);
        assertThat(sendBoth.call()).containsOnly(200);
        assertThat(own.put("/v1/queries/c:1@fra", query("")).status()).isEqualTo(200);

        Tokens.revoke(tokens, "c");
        await(() -> own.get("/v1/queries/c:1@fra").status() == 401);
        assertThat(sendBoth.call()).containsOnly(200);
        assertThat(gateway.put("/v1/queries/c:1@fra", ofAnother).status()).isEqualTo(409);
        assertThat(nobody.with("Authorization", "Bearer " + reader)
                        .get("/v1/events?cell=eu")
                        .json()
                        .findValuesAsText("tenant"))
                .containsExactly("c", "d");
    }

    /** A cluster on loopback stores such a query as every earlier release did for a tenant that had no token. */
    @Test
    void aRecordThatWasStoredWithNoTenantStillAnswersItsRetry() throws Exception {
        Node.ReplicaStarter real = nodes.deciding();
        nodes.start(real, "eu", "fra");
        Calls plain = new Calls(nodes.url("fra"));
        await(() -> plain.get("/health").status() == 200);
        String first = plain.put("/v1/queries/c:1@fra", query("")).at("/decision");
        assertThat(plain.get("/v1/events?cell=eu").json().findValuesAsText("tenant"))
                .containsExactly("default");
        nodes.stop("fra");
        nodes.stop("eu");

        String token = Tokens.add(tokens, "c", Set.of(Grant.QUERIES), "c");
        Calls nobody = startSecured(real);
        await(() -> nobody.get("/health").status() == 200);
        for (String secret : List.of(everyTenant, token)) {
            Calls caller = nobody.with("Authorization", "Bearer " + secret);
            Calls.Reply retry = caller.put("/v1/queries/c:1@fra", query(""));
            assertThat(retry.status()).isEqualTo(200);
            assertThat(retry.at("/decision")).isEqualTo(first);
            assertThat(caller.put("/v1/queries/c:1@fra", query("").replace("60", "61"))
                            .status())
                    .isEqualTo(409);
        }
    }

    @Test
    void listsAndTheLastDayShowEachTokenOnlyWhatItMaySee() throws Exception {
        String ofA = Tokens.add(tokens, "a", Set.of(Grant.QUERIES), "a");
        String reader = Tokens.add(tokens, "reader", Set.of(Grant.EVENTS), null);
        String scraper = Tokens.add(tokens, "scraper", Set.of(), null);
        nodes.replica("us", "iad", "us");
        certify("us", authority, "127.0.0.1", authority);
        Node.ReplicaStarter real = nodes.deciding();
        Calls nobody = startSecured(real);
        nodes.start(real, "us");
        Function<String, Calls> as = secret -> nobody.with("Authorization", "Bearer " + secret);
        String huge = query("").replace("4}", "4000}");
        for (String id : List.of("a:1@fra", "b:1@fra", "ab:1@fra")) {
            await(() -> as.apply(everyTenant).put("/v1/queries/" + id, huge).status() == 200);
        }
        as.apply(everyTenant).put("/v1/queries/for-a@fra", huge.replace("60,", "60, \"tenant\": \"a\","));

        String refused = "/v1/queries?state=refused";
        for (String all : List.of(everyTenant, reader)) {
            assertThat(as.apply(all).get(refused).json().get("queries")).hasSize(4);
            assertThat(as.apply(all).get("/v1/activity").json().findValuesAsText("tenant"))
                    .containsExactly("a", "ab", "b");
        }
        Calls tenant = as.apply(ofA);
        assertThat(tenant.get(refused).json().findValuesAsText("id")).containsExactly("a:1@fra");
        assertThat(tenant.get("/v1/activity").json().findValuesAsText("tenant")).containsExactly("a");
        for (String other : List.of(refused + "&tenant=b", "/v1/activity?tenant=b", "/v1/queries/b:1@fra/query")) {
            assertThat(tenant.get(other).status()).as(other).isEqualTo(403);
            assertThat(as.apply(scraper).get(other).status()).as(other).isEqualTo(403);
            assertThat(nobody.get(other).status()).as(other).isEqualTo(401);
        }
        assertThat(as.apply(scraper).get(refused).status()).isEqualTo(403);
        assertThat(as.apply(scraper).get("/v1/activity").json().get("tenants")).isEmpty();
    }

    @Test
    void eachPathNeedsItsGrant() throws Exception {
        String admin = Tokens.add(tokens, "admin", Set.of(Grant.ADMIN), null);
        Calls nobody = startSecured();
        for (String path : List.of(READ, "/v1/capacity", "/v1/topology", "/v1/events?cell=eu", "/metrics")) {
            assertThat(nobody.get(path).header("WWW-Authenticate")).isEqualTo("Bearer");
            assertThat(nobody.with("Authorization", "Bearer " + Tokens.hash(admin))
                            .get(path)
                            .status())
                    .isEqualTo(401);
        }
        Calls gateway = nobody.with("Authorization", "bearer " + everyTenant);
        assertThat(gateway.get("/v1/events?cell=eu").status()).isEqualTo(403);
        assertThat(gateway.put("/v1/topology", "{}").status()).isEqualTo(403);
        assertThat(gateway.get("/v1/cells/us/fence").status()).isEqualTo(403);
        assertThat(gateway.post("/v1/cells/us/fence", "").status()).isEqualTo(403);
        assertThat(nobody.with("Authorization", "Bearer " + admin).get(READ).status())
                .isEqualTo(403);
        assertThat(nobody.with("Authorization", "Bearer " + admin)
                        .put("/v1/topology", "{}")
                        .status())
                .isEqualTo(400);
        assertThat(nobody.get("/").status()).isEqualTo(200);
    }

    @Test
    void tokensAndTheAuthorityAreReplacedWhileTheNodesRun() throws Exception {
        Calls old = startSecured().with("Authorization", "Bearer " + everyTenant);
        String token = Tokens.add(tokens, "next", Set.of(Grant.QUERIES), "*");
        Tokens.revoke(tokens, "gateway");
        await(() -> old.get(READ).status() == 401);
        Calls staying = new Calls(old.client(), old.url(), List.of("Authorization", "Bearer " + token));
        X509Bundle next = authority("second");
        certify("eu", next, "127.0.0.1", authority, next);
        certify("fra", next, "127.0.0.1", authority, next);
        Calls fresh = new Calls(trusting(next), old.url(), staying.headers());
        await(() -> fresh.send("GET", READ, "")
                .handle((reply, fault) -> fault == null && reply.status() == 200)
                .get());
        nodes.stop("eu");
        certify("eu", next, "127.0.0.1", next);
        nodes.start(leader, "eu");
        assertThat(fresh.get("/v1/queries/q@fra").status()).isEqualTo(200);
    }

    @Test
    void aNodeFromAnotherAuthorityOrWithNoCertificateIsNotHeard() throws Exception {
        X509Bundle other = authority("other");
        nodes.agent("plain", "fra");
        certify("eu", authority, "127.0.0.1", authority);
        certify("fra", other, "127.0.0.1", other, authority);
        nodes.start(leader, "eu", "fra", "plain");
        var plain = new Calls(nodes.url("plain")).send("GET", READ, "");
        Calls foreign = new Calls(trusting(other), nodes.url("fra"), List.of("Authorization", "Bearer " + everyTenant));
        assertThat(foreign.get(READ).status()).isEqualTo(503);
        assertThat(plain.get().status()).isEqualTo(503);
        assertThat(leader.requests).hasValue(0);
    }

    @Test
    void aCertificateForAnotherHostIsNotTrusted() throws Exception {
        certify("eu", authority, "127.0.0.9", authority);
        certify("fra", authority, "127.0.0.1", authority);
        nodes.start(leader, "eu", "fra");
        Calls agent =
                new Calls(trusting(authority), nodes.url("fra"), List.of("Authorization", "Bearer " + everyTenant));
        assertThat(agent.get(READ).status()).isEqualTo(503);
        assertThat(leader.requests).hasValue(0);
    }

    @Test
    void aNodeThatLeavesTheConfigurationLosesItsConnection() throws Exception {
        certify("eu", authority, "127.0.0.1", authority);
        certify("fra", authority, "127.0.0.1", authority);
        nodes.start(leader, "eu", "fra");
        Calls agent =
                new Calls(trusting(authority), nodes.url("fra"), List.of("Authorization", "Bearer " + everyTenant));
        await(() -> agent.get(READ).status() == 200);
        nodes.declare(new NodeConfig.Peer("fra", NodeConfig.Role.AGENT, "fra", null, "127.0.0.9:1", null, null))
                .writeConfig("eu");
        await(() -> agent.get(READ).status() == 503);
    }

    @Test
    void theMeshKeepsOnlySoManySocketsThatHaveShownNoCertificate() throws Exception {
        certify("eu", authority, "127.0.0.1", authority);
        certify("fra", authority, "127.0.0.1", authority);
        nodes.start(leader, "eu");
        List<Socket> idle = new ArrayList<>();
        try {
            while (idle.size() <= Handshakes.LIMIT) {
                idle.add(new Socket(
                        InetAddress.getLoopbackAddress(),
                        Address.parse(nodes.peer("eu").mesh()).port()));
            }

            // A handshake times out after 10 s.
            idle.get(0).setSoTimeout(7000);
            assertThatCode(idle.get(0).getInputStream()::readAllBytes).doesNotThrowAnyException();
            nodes.start(leader, "fra");
            Calls agent =
                    new Calls(trusting(authority), nodes.url("fra"), List.of("Authorization", "Bearer " + everyTenant));
            await(() -> agent.get(READ).status() == 200);
        } finally {
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }

    @Test
    void aNodeWhoseDateIsBehindStillKnowsItsPeers() throws Exception {
        Instant issued = Instant.now().plus(Duration.ofDays(1));
        certify("eu", authority, "127.0.0.1", authority);
        certifyFor("fra", issued, issued.plus(Duration.ofDays(1)));
        nodes.start(leader, "eu", "fra");
        await(() -> {
            leader.network.sendToSite("fra", new Message.Probe("eu", 1, 0, List.of()));
            return !leader.messages.isEmpty();
        });
    }

    @Test
    void aNodeWhoseDateIsPastItsCertificateSaysSoAndMayBeStartedAgain() throws Exception {
        certifyFor("fra", Instant.now().minusSeconds(200), Instant.now().minusSeconds(100));
        assertThatThrownBy(() -> nodes.start(leader, "fra"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("This machine's date");
    }

    private void certifyFor(String name, Instant from, Instant until) throws Exception {
        certify(name, new CertificateBuilder().notBefore(from).notAfter(until), authority, "127.0.0.1", authority);
    }

    @Test
    void aBusyLoopForClientsDoesNotHoldUpTheMesh() throws Exception {
        CompletableFuture<Void> release = new CompletableFuture<>();
        try (EventLoops loops = new EventLoops()) {
            List<Context> forClients = loops.listenForClients(
                    new Address("127.0.0.1", 1), () -> Future.succeededFuture(Vertx.currentContext()));
            forClients.forEach(loop -> loop.runOnContext(ignored -> release.join()));
            for (int turn = 0; turn < 8; turn++) {
                CompletableFuture<Boolean> ran = new CompletableFuture<>();
                loops.next().runOnContext(ignored -> ran.complete(true));
                if (!ran.completeOnTimeout(false, 10, TimeUnit.SECONDS).get()) {
                    release.complete(null);
                }
            }
            assertThat(release.complete(null))
                    .as("the mesh ran while every client loop was held")
                    .isTrue();
        }
    }

    @Test
    void aKeyThatIsNotTheCertificatesStopsTheStart() throws Exception {
        certify("fra", authority, "127.0.0.1", authority);
        Files.writeString(folder.resolve("fra.key"), authority.getPrivateKeyPEM());
        assertThatThrownBy(() -> nodes.start(leader, "fra")).hasMessageContaining("does not belong");
    }

    @Test
    void aForeignPageCannotDriveALoopbackCluster() throws Exception {
        nodes.start(leader, "eu");
        Calls node = new Calls(nodes.url("eu"));
        String cancel = "/v1/queries/q@fra/cancel";
        for (String origin : List.of("https://example.test", "null", "http://127.0.0.1:1")) {
            assertThat(node.with("Origin", origin).post(cancel, "").status()).isEqualTo(403);
        }
        assertThat(node.with("Sec-Fetch-Site", "cross-site").get(READ).status()).isEqualTo(403);
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(node.url()).getPort())) {
            String rebound =
                    "POST " + cancel + " HTTP/1.1\r\nHost: example.test\r\nOrigin: http://example.test\r\n\r\n";
            socket.getOutputStream().write(rebound.getBytes(StandardCharsets.UTF_8));
            assertThat(socket.getInputStream().readNBytes(12)).asString().endsWith("403");
        }
        assertThat(leader.requests).hasValue(0);
        assertThat(node.with("Origin", node.url()).post(cancel, "").status()).isEqualTo(200);
    }

    private Calls startSecured() throws Exception {
        return startSecured(leader);
    }

    private Calls startSecured(Node.ReplicaStarter replicas) throws Exception {
        certify("eu", authority, "127.0.0.1", authority);
        certify("fra", authority, "127.0.0.1", authority);
        nodes.start(replicas, "eu", "fra");
        return new Calls(trusting(authority), nodes.url("fra"), List.of());
    }

    private void certify(String name, X509Bundle issuer, String host, X509Bundle... trusted) throws Exception {
        certify(name, new CertificateBuilder(), issuer, host, trusted);
    }

    private void certify(String name, CertificateBuilder draft, X509Bundle issuer, String host, X509Bundle... trusted)
            throws Exception {
        X509Bundle own = draft.subject("CN=" + name).addSanIpAddress(host).buildIssuedBy(issuer);
        StringBuilder authorities = new StringBuilder();
        List.of(trusted).forEach(each -> authorities.append(each.getRootCertificatePEM()));
        nodes.secure(
                name,
                new NodeConfig.Security(
                        write(name + ".ca", authorities.toString()),
                        write(name + ".pem", own.getCertificatePEM()),
                        write(name + ".key", own.getPrivateKeyPEM()),
                        "tokens.json"));
    }

    private String write(String file, String text) throws IOException {
        return Files.writeString(folder.resolve(file), text).toString();
    }

    private static X509Bundle authority(String name) throws Exception {
        return new CertificateBuilder()
                .subject("CN=" + name)
                .notAfter(Instant.now().plus(Duration.ofDays(10)))
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    private static HttpClient trusting(X509Bundle authority) throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {authority.toTrustManager()}, null);
        return HttpClient.newBuilder().sslContext(context).build();
    }
}
