package dev.tollgate.spark.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MountsTest {
    private static final Mounts MOUNTS = new Mounts("""
            /dev/a / ext4 rw,errors=remount-ro 0 0
            /dev/a /lake ext4 ro,relatime 0 0
            nfs:/b /lake/mixed/day=1 nfs rw 0 0
            /dev/a /two\\040words ext4 ro 0 0
            /dev/a /covered/inner ext4 ro 0 0
             /covered tmpfs rw 0 0
            /dev/a /mended ext4 rw 0 0
            /dev/a /mended/inner ext4 rw 0 0
            /dev/a /mended ext4 ro 0 0
            """);

    @ParameterizedTest
    @CsvSource({
        "/lake/table/, ''",
        "/two words/, ''",
        "/mended/, ''",
        "/lakeside/, /lakeside/",
        "/lake/mixed/, /lake/mixed/day=1/",
        "/lake/mixed/day=1/, /lake/mixed/day=1/",
        "/covered/inner/, /covered/inner/"
    })
    void findsWhatCanBeWrittenInAFolder(String folder, String writable) {
        assertThat(String.join(" ", MOUNTS.writableIn(folder).toList())).isEqualTo(writable);
    }
}
