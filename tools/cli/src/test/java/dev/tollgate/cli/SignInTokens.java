package dev.tollgate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.interfaces.RSAPublicKey;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;

/** As much of an OAuth 2 provider as Trino needs to take a user's groups from a token. */
final class SignInTokens implements AutoCloseable {
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final KeyPair keys = KeyPairGenerator.getInstance("RSA").generateKeyPair();

    SignInTokens() throws IOException, GeneralSecurityException {
        RSAPublicKey key = (RSAPublicKey) keys.getPublic();
        byte[] keySet = """
                {"keys": [{"kty": "RSA", "kid": "k", "n": "%s", "e": "%s"}]}""".formatted(encoded(key.getModulus()), encoded(key.getPublicExponent()))
                .getBytes(UTF_8);
        server.createContext("/", exchange -> {
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, keySet.length);
            exchange.getResponseBody().write(keySet);
            exchange.close();
        });
        server.start();
    }

    /** For a coordinator's {@code config.properties}. */
    String properties() {
        return """
                http-server.authentication.oauth2.issuer=trial
                http-server.authentication.oauth2.client-id=trino
                http-server.authentication.oauth2.client-secret=unused
                http-server.authentication.oauth2.oidc.discovery=false
                http-server.authentication.oauth2.auth-url=URL
                http-server.authentication.oauth2.token-url=URL
                http-server.authentication.oauth2.jwks-url=URL
                deprecated.http-server.authentication.oauth2.groups-field=groups
                """.replace("URL", "http://127.0.0.1:" + server.getAddress().getPort() + "/");
    }

    String of(String user, String group) throws GeneralSecurityException {
        String claims = """
                {"iss": "trial", "aud": "trino", "sub": "%s", "groups": ["%s"], "exp": %d}""".formatted(user, group, Instant.now().getEpochSecond() + 3600);
        String signed =
                encoded("{\"alg\": \"RS256\", \"kid\": \"k\"}".getBytes(UTF_8)) + "." + encoded(claims.getBytes(UTF_8));
        Signature signature = Signature.getInstance("SHA256withRSA");
        signature.initSign(keys.getPrivate());
        signature.update(signed.getBytes(UTF_8));
        return signed + "." + encoded(signature.sign());
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static String encoded(BigInteger number) {
        byte[] bytes = number.toByteArray();
        return encoded(Arrays.copyOfRange(bytes, bytes[0] == 0 ? 1 : 0, bytes.length));
    }

    private static String encoded(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
