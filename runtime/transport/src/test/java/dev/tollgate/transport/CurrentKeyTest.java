package dev.tollgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CurrentKeyTest {
    @Test
    void handshakesPastTheRateGetNoKeyUntilTheNextSecond() throws Exception {
        var key = KeyPairGenerator.getInstance("EC").generateKeyPair().getPrivate();
        Tls.Material material = new Tls.Material(key, new X509Certificate[0], null, null);
        AtomicLong millis = new AtomicLong(5000);
        CurrentKey keys = new CurrentKey(() -> material, 3, millis::get);
        for (int handshake = 0; handshake < 3; handshake++) {
            assertThat(keys.chooseEngineServerAlias("RSA", null, null))
                    .as("another type, which is not counted")
                    .isNull();
            assertThat(keys.getPrivateKey(keys.chooseEngineServerAlias("EC", null, null)))
                    .isEqualTo(key);
        }
        millis.set(5999);
        assertThat(keys.chooseEngineServerAlias("EC", null, null)).isNull();
        assertThat(keys.chooseEngineClientAlias(new String[] {"EC"}, null, null))
                .as("its own dials")
                .isNotNull();
        millis.set(6000);
        assertThat(keys.chooseEngineServerAlias("EC", null, null)).isNotNull();
    }
}
