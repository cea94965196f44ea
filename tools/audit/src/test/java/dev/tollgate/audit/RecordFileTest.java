package dev.tollgate.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Exchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFileTest {
    @Test
    void everyLineComesBackAndATornOneIsNamed(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("record.jsonl");
        Set<Exchange> written = IntStream.range(0, 10_005)
                .mapToObj(i -> new Exchange(Exchange.Op.GET, "q" + i, null, "node", i, i + 1, 404, null)
                        .withHolder(i % 2 == 0 ? null : "second"))
                .collect(Collectors.toSet());
        try (RecordFile record = new RecordFile(file)) {
            written.parallelStream().forEach(record);
        }
        Set<Exchange> read = ConcurrentHashMap.newKeySet();
        RecordFile.read(file, read::add);
        assertThat(read).isEqualTo(written);
        Files.writeString(file, "{\"op\": \"ge", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> RecordFile.read(file, read::add)).hasMessageContaining("line 10006");
    }
}
