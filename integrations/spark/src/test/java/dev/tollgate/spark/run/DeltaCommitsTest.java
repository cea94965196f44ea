package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.PlacementException;
import java.nio.file.Path;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code testing/spark/run delta} has Delta itself. */
class DeltaCommitsTest {
    private static SparkSession spark;

    @BeforeAll
    static void start(@TempDir Path warehouse) {
        spark = LocalSpark.start(warehouse);
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void aCommitCountsForTheRestOfItsOwnCommandThoughTheLastHadTheSameNumber() {
        for (int table = 0; table < 2; table++) {
            assertThat(DeltaCommits.during(spark, () -> {
                        assertThat(DeltaCommits.anyWasMade()).isFalse();
                        DeltaCommits.during(spark, DeltaCommitsTest::commit);
                        return DeltaCommits.during(spark, DeltaCommits::anyWasMade);
                    }))
                    .isTrue();
            assertThat(DeltaCommits.anyWasMade()).isFalse();
        }
    }

    @Test
    void onlyTollgatesFaultAfterACommitSaysThatTheTableMayHaveChanged() {
        RuntimeException ours = new PlacementException("Tollgate cannot be reached.");
        RuntimeException other = new IllegalStateException("A conflict.");
        assertThatThrownBy(() -> fail(false, ours)).isSameAs(ours);
        assertThatThrownBy(() -> fail(true, other)).isSameAs(other);
        assertThatThrownBy(() -> fail(true, ours)).hasMessageContainingAll("may have changed", "cannot be reached");
    }

    @Test
    void aQueryForTheChecksumShowsTheCommitBeforeTheSettingDoes() {
        assertThat(DeltaCommits.during(spark, () -> writeCommitFile() && DeltaCommits.anyWasMade()))
                .isTrue();
    }

    /** It has the name of Delta's method. */
    private static boolean writeCommitFile() {
        return DeltaCommits.anyWasMade();
    }

    private static void fail(boolean commits, RuntimeException fault) {
        DeltaCommits.during(spark, () -> {
            if (commits) {
                commit();
            }
            throw fault;
        });
    }

    private static boolean commit() {
        spark.conf().set(DeltaCommits.LAST_VERSION, Long.toString(0));
        return true;
    }
}
