package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TollgateExtensionTest {
    @ParameterizedTest
    @CsvSource({"3.5.7", "4.0.10", "4.1.0", "4.0.1-vendor-2"})
    void anUntestedVersionOfSparkIsRefused(String version) {
        assertThatThrownBy(() -> TollgateExtension.checkVersion(version)).hasMessageContaining(version);
    }
}
