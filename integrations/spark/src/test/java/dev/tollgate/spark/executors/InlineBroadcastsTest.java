package dev.tollgate.spark.executors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.plan.Scala;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.apache.commons.lang3.SerializationUtils;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.BlockId;
import org.apache.spark.util.SerializableConfiguration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InlineBroadcastsTest {
    private SparkSession spark;

    @BeforeEach
    void start(@TempDir Path warehouse) throws IllegalAccessException {
        spark = LocalSpark.start(warehouse);
        FieldUtils.writeField(
                SparkEnv.get().broadcastManager(),
                "broadcastFactory",
                new InlineBroadcasts(spark.sparkContext()),
                true);
    }

    @AfterEach
    void stop() {
        spark.stop();
    }

    @Test
    void aTaskGetsItsScansHadoopSettingsWithThoseAddedChangedAndRemoved() {
        Configuration settings = new Configuration(spark.sparkContext().hadoopConfiguration());
        settings.set("added", "${io.file.buffer.size}");
        settings.set("io.file.buffer.size", "17");
        settings.unset("hadoop.tmp.dir");

        byte[] sent = SerializationUtils.serialize(spark.sparkContext()
                .broadcast(new SerializableConfiguration(settings), Scala.tag(SerializableConfiguration.class)));
        Configuration received =
                SerializationUtils.<InlineSettings>deserialize(sent).value().value();

        Configuration plain = SerializationUtils.roundtrip(new SerializableConfiguration(settings))
                .value();
        assertThat(InlineSettings.entries(received)).isEqualTo(InlineSettings.entries(plain));
        assertThat(received.get("added")).isEqualTo("17");
        assertThat(sent.length).isLessThan(4000);
    }

    @ParameterizedTest
    @CsvSource({"1000, false", "1000000, true"})
    void onlyLargeCodeIsLeftForExecutorsToFetch(int bytes, boolean fetched) {
        byte[] captured = new byte[bytes];
        new Random(1).nextBytes(captured);

        List<Integer> seen = new JavaSparkContext(spark.sparkContext())
                .parallelize(List.of(0), 1)
                .flatMap(unused -> List.of(
                                captured.length,
                                SparkEnv.get()
                                        .blockManager()
                                        .getMatchingBlockIds(BlockId::isBroadcast)
                                        .size())
                        .iterator())
                .collect();

        assertThat(seen.get(0)).isEqualTo(bytes);
        assertThat(seen.get(1) > 0).isEqualTo(fetched);
    }
}
