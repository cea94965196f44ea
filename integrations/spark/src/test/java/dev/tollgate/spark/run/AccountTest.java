package dev.tollgate.spark.run;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spark.LocalSpark;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.SQLExecution;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import scala.Option;

/** A command runs each of its queries as an execution within its own. {@code testing/spark/run delta} has Delta's. */
class AccountTest {
    private static SparkSession spark;

    @BeforeAll
    static void start(@TempDir Path lake) {
        spark = LocalSpark.builder(lake, none -> {})
                .config(LocalSpark.settings(lake))
                .config("spark.tollgate.finishWithinSeconds", 60)
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void aCommandsQueriesShareItsMaxUsdAndTheNextCommandHasItsOwn() {
        for (int command = 0; command < 2; command++) {
            assertThat(execution(() -> List.of(execution(() -> spend(4)), execution(() -> spend(5)))))
                    .containsExactly(6.0, 1.0);
        }
    }

    @Test
    void aCommandsQueriesShareItsDeadline() {
        List<Deadline> deadlines =
                execution(() -> List.of(execution(AccountTest::deadline), execution(AccountTest::deadline)));

        assertThat(deadlines.get(1)).isEqualTo(deadlines.get(0)).isNotEqualTo(execution(AccountTest::deadline));
    }

    @Test
    void onlyAnInnerQueryMustCountItsLastClaims() {
        Supplier<Boolean> isInner = () -> Account.isInner(spark.sparkContext());

        assertThat(List.of(isInner.get(), execution(isInner), execution(() -> execution(isInner))))
                .containsExactly(false, false, true);
    }

    @Test
    void aThreadThatKeepsTheIdOfAnEndedCommandDoesNotShareItsAccount() {
        String key = SQLExecution.EXECUTION_ROOT_ID_KEY();
        String ended = execution(() -> {
            spend(4);
            return spark.sparkContext().getLocalProperty(key);
        });
        spark.sparkContext().setLocalProperty(key, ended);
        try {
            assertThat(List.of(spend(1), spend(1))).containsExactly(9.0, 9.0);
        } finally {
            spark.sparkContext().setLocalProperty(key, null);
        }
    }

    /** Returns what is left of $10. */
    private static double spend(double usd) {
        Spending spending = new Spending(10.0, Account.of(spark.sparkContext()));
        spending.admitted(usd);
        return requireNonNull(spending.leftUsdAfter(0));
    }

    private static Deadline deadline() {
        var query = PlacedExec.of(spark.range(1).queryExecution().executedPlan());
        return requireNonNull(query.statement().admission.deadline);
    }

    private static <T> T execution(Supplier<T> body) {
        return SQLExecution.withNewExecutionId(spark.range(1).queryExecution(), Option.empty(), body::get);
    }
}
