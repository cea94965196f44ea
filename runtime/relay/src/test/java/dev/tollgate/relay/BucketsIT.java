package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tollgate.formats.Json;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.objects.Payload;
import dev.tollgate.objects.S3Address;
import dev.tollgate.testing.SeaweedFs;
import dev.tollgate.transport.ExposedFolder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Relays on a real SeaweedFS. The reader is at c, two links from the bucket's site. */
class BucketsIT {
    private static final double LEASE_S = 3600;

    /** More than the sockets on its way hold. */
    private static final int LARGE_BYTES = 96 << 20;

    private static SeaweedFs server;
    private static ObjectStore store;
    private static ThreeRelays rig;

    @BeforeAll
    static void start(@TempDir Path root) throws Exception {
        server = SeaweedFs.start(root.resolve("store"));
        store = ObjectStore.open(server.url(""), server.credentials(), Duration.ofMinutes(3));
        Path disk = Files.createDirectory(root.resolve("disk"));
        Files.writeString(disk.resolve("equal"), "700000");
        Files.writeString(disk.resolve("stale"), "100000");
        String keys = server.credentials().toString();
        Path wrongKeys = Files.writeString(
                root.resolve("keys"), Files.readString(server.credentials()).strip() + "0");
        rig = new ThreeRelays(
                root,
                List.of(
                        new ExposedFolder("d", "a", server.url("lake"), null, ExposedFolder.ALL_TENANTS, null, keys),
                        new ExposedFolder("hr", "a", server.url("lake/hr"), null, List.of("crm"), null, keys),
                        new ExposedFolder("eu", "a", server.url("lake/eu"), List.of("a", "c"), null, null, keys),
                        new ExposedFolder("locked", "c", server.url("lake"), null, null, null, wrongKeys.toString()),
                        new ExposedFolder("disk", "a", disk.toString(), null, null, true, null),
                        new ExposedFolder("d", "b", disk.toString(), null, null, true, null)),
                64);
        rig.admit("far", FAST_KBPS, LEASE_S, "abc");
        rig.admit("crm:direct", FAST_KBPS, LEASE_S, "ac");
        rig.admit("from-b", FAST_KBPS, LEASE_S, "bc");
        rig.admit("within-c", FAST_KBPS, LEASE_S, "c");
    }

    @AfterAll
    static void stop() {
        if (server != null) {
            server.close();
            store.close();
            rig.close();
        }
    }

    @Test
    void anObjectIsReadWholeAndByRange() throws Exception {
        put("lake/day=1 2+é%3A/part", "0123456789");
        put("lake/empty", "");
        String path = "d/day=1%202+%C3%A9%253A/part";

        expect(get("far", path), 200, "0123456789");
        assertThat(get("far", path, "Range", "bytes=-3").body()).asString().isEqualTo("789");
        expect(get("far", path, "Range", "bytes=10-"), 416, "");
        expect(get("far", "d/empty"), 200, "");
        expect(get("far", "d/absent"), 404, "no such object");
    }

    @Test
    void aReplacedObjectOfEqualLengthNoLongerSatisfiesItsOldEtag() throws Exception {
        String version = put("lake/replaced", "100000");
        String etag = etagOf(get("far", "d/replaced"));
        expect(get("far", "d/replaced", "If-Match", etag, "Range", "bytes=0-1"), 206, "10");
        store.putIfMatch("lake/replaced", version, Payload.of("700000".getBytes(UTF_8)));

        expect(get("far", "d/replaced", "If-Match", etag, "Range", "bytes=0-1"), 412, "has changed");
        expect(get("far", "d/replaced", "If-Range", etag, "Range", "bytes=0-1"), 200, "700000");
        expect(get("far", "d/replaced", "If-Match", etag), 412, "has changed");
    }

    @Test
    void anObjectThatIsReplacedDuringAReadGivesNoByteOfItsNewVersion() throws Exception {
        byte[] bytes = random(1);
        String version = store.putIfAbsent("lake/changing", Payload.of(bytes));
        ByteArrayOutputStream got = new ByteArrayOutputStream();
        try (InputStream body = rig.open("c", "far/inputs/0/files/d/changing")) {
            store.putIfMatch("lake/changing", version, Payload.of(new byte[LARGE_BYTES]));
            try {
                assertThat(body.transferTo(got)).isEqualTo(LARGE_BYTES);
            } catch (IOException brokenOff) {
                assertThat(got.size()).isLessThan(LARGE_BYTES);
            }
        }
        assertThat(Arrays.mismatch(got.toByteArray(), bytes)).isIn(-1, got.size());
    }

    @Test
    void anObjectIsUnderTheRulesOfEveryPrefixThatHoldsIt() throws Exception {
        put("lake/hr/pay", "55555");
        put("lake/eu/people", "Ada");
        put("lake/hrs", "open");

        for (String path : List.of("hr/pay", "d/hr/pay", "d//hr%2Fpay", "d/%68r/pay")) {
            expect(get("far", path), 403, "not open to the tenant");
            expect(get("crm:direct", path), 200, "55555");
        }
        expect(get("far", "d/eu/people"), 403, "must stay within");
        expect(get("crm:direct", "d/eu/people"), 200, "Ada");
        expect(get("far", "d/hrs"), 200, "open");
        expect(get("far", "d/%2568r/pay"), 404, "no such object");
    }

    @Test
    void aTablesStatisticsAreUnderTheRulesOfEveryPrefixInsideIt() throws Exception {
        for (String file : List.of("_delta_log/0.json", "metadata/f00-m0.avro", "metadata/snap-1-1-f00.avro")) {
            put("lake/" + file, "55555");
            put("lake/h/" + file, "open");

            expect(get("far", "d/" + file), 403, "may hold values of hr");
            expect(get("crm:direct", "d/" + file), 200, "55555");
            expect(get("far", "d/h/" + file), 200, "open");
        }
    }

    @Test
    void aManifestIsUnderTheRulesOfAPrefixThatItsTableWritesTo() throws Exception {
        String lake = "s3a://" + S3Address.parse(server.url("lake")).bucket() + "/"
                + S3Address.parse(server.url("lake")).prefix();
        put("lake/apart/metadata/f00-m0.avro", "55555");
        expect(get("far", "d/apart/metadata/f00-m0.avro"), 200, "55555");
        put("lake/apart/metadata/00000-f00.metadata.json", """
                {"location": "%sapart", "properties": {"write.data.path": "%shr/pay"}}""".formatted(lake, lake));

        expect(get("far", "d/apart/metadata/f00-m0.avro"), 403, "may hold values of hr");
        expect(get("crm:direct", "d/apart/metadata/f00-m0.avro"), 200, "55555");
    }

    @Test
    void aPathCannotLeaveItsPrefix() throws Exception {
        put("outside", "private");
        for (String path :
                List.of("d/%2E%2E/outside", "d/x/..%2F..%2Foutside", "d/..%5Coutside", "d/%2E/hr/pay", "d/")) {
            expect(get("far", path), 403, "may have no");
        }
    }

    @Test
    void anObjectAndAFileShareADigestOnlyIfTheirBytesAreEqual() throws Exception {
        put("lake/equal", "700000");
        put("lake/stale", "700000");

        String etag = Json.parseReply(ask("a", "far/copies/d/equal").body(), CopyView.class)
                .etag();
        expect(get("from-b", "d/equal", "If-Match", etag), 200, "700000");
        String stale = Json.parseReply(ask("b", "from-b/copies/d/stale").body(), CopyView.class)
                .etag();
        expect(get("far", "d/stale", "If-Match", stale), 412, "another version");
    }

    @Test
    void wrongKeysAreNamedByTheReadAndByTheRelaysHealth() throws Exception {
        expect(get("within-c", "locked/any"), 403, "credentials_file");
        expect(health("c"), 503, "locked");
    }

    @Test
    void aReadFromAKilledStoreBreaksAndCanResumeAfterItsRestart() throws Exception {
        byte[] bytes = random(2);
        store.putIfAbsent("lake/large", Payload.of(bytes));
        String etag = etagOf(get("far", "d/large", "Range", "bytes=0-0"));
        ByteArrayOutputStream got = new ByteArrayOutputStream();
        try (InputStream body = rig.open("c", "far/inputs/0/files/d/large")) {
            server.kill();
            assertThatIOException().isThrownBy(() -> body.transferTo(got));
            expect(get("far", "d/large"), 502, "The store of the folder d at a is down or slow");
            expect(health("a"), 503, "The store of the folder d");
            expect(get("far", "disk/equal"), 200, "700000");
        } finally {
            server.restart();
        }
        got.write(get("far", "d/large", "If-Match", etag, "Range", "bytes=" + got.size() + "-")
                .body());
        assertThat(Arrays.mismatch(got.toByteArray(), bytes)).isEqualTo(-1);
        expect(health("a"), 200, "ok");
    }

    @Test
    void aReadFromAFrozenStoreTimesOutAndNamesIt() throws Exception {
        server.pause();
        try {
            expect(get("far", "d/any"), 504, "The store of the folder d at a");
        } finally {
            server.resume();
        }
    }

    private static String put(String key, String text) throws IOException {
        return store.putIfAbsent(key, Payload.of(text.getBytes(UTF_8)));
    }

    private static byte[] random(int seed) {
        byte[] bytes = new byte[LARGE_BYTES];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    private static HttpResponse<byte[]> get(String id, String file, String... headers) throws Exception {
        return ask("c", id + "/inputs/0/files/" + file, headers);
    }

    /** On a busy machine a relay may not hear from the cluster in time, and then tells its reader to try again. */
    private static HttpResponse<byte[]> ask(String site, String path, String... headers) throws Exception {
        HttpResponse<byte[]> answer;
        do {
            answer = rig.get(site, path, headers);
        } while (answer.statusCode() == 503);
        return answer;
    }

    private static HttpResponse<byte[]> health(String site) throws Exception {
        URI url = URI.create("https://" + rig.at(site).http() + "/health");
        return rig.http.send(HttpRequest.newBuilder(url).build(), BodyHandlers.ofByteArray());
    }

    private static String etagOf(HttpResponse<byte[]> answer) {
        return answer.headers().firstValue("ETag").orElseThrow();
    }

    private static void expect(HttpResponse<byte[]> answer, int status, String text) {
        assertThat(answer.statusCode() + " " + new String(answer.body(), UTF_8))
                .as("%s", answer.uri())
                .startsWith(status + " ")
                .contains(text);
    }
}
