package dev.tollgate.spark.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.CurrentUserContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code testing/spark/run thrift} and {@code sessions} have real servers. */
class SharedTokenTest {
    private final SparkConf conf = new SparkConf(false).set("spark.tollgate.tokenFile", "unused");

    @Test
    void aServerOfOneTenantIsLeftAlone(@TempDir Path folder) throws IOException {
        try (FakeAgent agent = new FakeAgent()) {
            SparkConf own = ofTenant(agent, folder, "t");
            int settings = own.getAll().length;

            assertThat(SharedToken.guard(new SparkSessionExtensions(), own)).isFalse();
            assertThat(own.getAll()).hasSize(settings);
            assertThat(Settings.of(own).sharesToken()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"all", "admin", "not-t"})
    void theSettingTenantIsNoProofThatTheTokenIsItsOwn(String token, @TempDir Path folder) throws IOException {
        try (FakeAgent agent = new FakeAgent()) {
            SparkConf shared = ofTenant(agent, folder, token);

            assertThat(SharedToken.guard(new SparkSessionExtensions(), shared)).isTrue();
            assertThat(shared.get("spark.connect.grpc.interceptor.classes")).contains("NoConnectServer");
            assertThat(Settings.of(shared).sharesToken()).isTrue();
        }
    }

    @Test
    void aTokenIsGuardedUntilTheClusterHasAnswered(@TempDir Path folder) throws IOException {
        try (FakeAgent agent = new FakeAgent()) {
            Settings settings = Settings.of(ofTenant(agent, folder, "t"));
            AtomicLong nanos = new AtomicLong();
            var scope = new TokenScope(new TokenScope.Holder(settings.urls(), settings.credentials(), "t"), nanos::get);

            agent.ready = false;
            assertThat(scope.isTenantsOwn()).isFalse();
            agent.ready = true;
            assertThat(scope.isTenantsOwn()).isFalse();
            nanos.addAndGet(TokenScope.BETWEEN_TRIES.toNanos());
            assertThat(scope.isTenantsOwn()).isTrue();
            agent.ready = false;
            assertThat(scope.isTenantsOwn()).isTrue();
        }
    }

    private static SparkConf ofTenant(FakeAgent agent, Path folder, String token) throws IOException {
        return LocalSpark.settings(folder)
                .set("spark.tollgate.url", agent.url().toString())
                .set("spark.tollgate.tenant", "t")
                .set(
                        "spark.tollgate.tokenFile",
                        Files.writeString(folder.resolve("token"), token).toString());
    }

    @Test
    void inShadowModeOnlyTheApplicationItselfRunsStatements(@TempDir Path warehouse) {
        conf.set("spark.tollgate.mode", "shadow");
        SparkSession spark = LocalSpark.start(warehouse, extensions -> SharedToken.guard(extensions, conf));
        try {
            assertThat(spark.sql("VALUES (1)").collectAsList()).hasSize(1);
            CurrentUserContext.CURRENT_USER().set("guest");

            assertThatThrownBy(() -> spark.sql("VALUES (reflect('java.lang.String', 'valueOf', 7))"))
                    .hasMessageContaining("could read this server's token");
        } finally {
            CurrentUserContext.CURRENT_USER().remove();
            spark.stop();
        }
    }
}
