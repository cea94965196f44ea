package dev.tollgate.spark.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import java.nio.file.Path;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.CurrentUserContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code testing/spark/run thrift} and {@code sessions} have real servers. */
class SharedTokenTest {
    private final SparkConf conf = new SparkConf(false).set("spark.tollgate.tokenFile", "unused");

    @Test
    void aServerOfOneTenantIsLeftAlone() {
        SharedToken.guard(new SparkSessionExtensions(), conf.set("spark.tollgate.tenant", "t"));

        assertThat(conf.getAll()).hasSize(2);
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
