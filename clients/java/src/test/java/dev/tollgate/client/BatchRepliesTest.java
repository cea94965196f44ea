package dev.tollgate.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Decision;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BatchRepliesTest {
    private static final QueryRecord RECORD =
            new QueryRecord(new Decision.Rejection("q", "congested", true, 2.0, List.of(), "Zu spät.\n"), null);
    private static final String BODY = Json.text(RECORD);

    private final Map<Integer, Reply> replies = new HashMap<>();
    private final BatchReplies reader =
            new BatchReplies(QueryRecord.class, (reply, index) -> replies.put(index, reply));

    @Test
    void linesMayBeCutAnywhereAndTheirFieldsComeInAnyOrder() throws IOException {
        byte[] lines = """
                {"index":2,"status":200,"body":%s}
                {"body":%s,"later":{"status":1},"status":200,"index":0}
                {"index":3,"status":409,"body":%s}
                {"index":1,"status":429,"retry_after_s":1,"body":{"detail":"Busy."}}
                """.formatted(BODY, BODY, BODY).getBytes(UTF_8);
        for (int size = 1; size <= lines.length; size++) {
            replies.clear();
            for (int start = 0; start < lines.length; start += size) {
                reader.readLines(Arrays.copyOfRange(lines, start, Math.min(lines.length, start + size)));
            }
            assertThat(replies)
                    .isEqualTo(Map.of(
                            0, new Reply(200, RECORD, "", 0),
                            1, new Reply(429, null, "Busy.", 1),
                            2, new Reply(200, RECORD, "", 0),
                            3, new Reply(409, RECORD, "", 0)));
        }
    }

    @Test
    void wholeResultsAreInTheOrderOfTheOps() throws IOException {
        reader.readWhole("{\"later\":[1],\"results\":[{\"status\":404,\"body\":{}},{\"status\":200,\"body\":%s}]}"
                .formatted(BODY)
                .getBytes(UTF_8));
        assertThat(replies).isEqualTo(Map.of(0, new Reply(404, null, "HTTP 404", 0), 1, new Reply(200, RECORD, "", 0)));
    }

    @Test
    void whatIsNotANodesReplyIsRefused() {
        for (String foreign :
                List.of("", "<html>", "{}", "[]", "{\"results\":[7]}", "{\"results\":[{\"status\":200}")) {
            assertThatIOException().as(foreign).isThrownBy(() -> reader.readWhole(foreign.getBytes(UTF_8)));
        }
        assertThat(replies).isEmpty();
    }
}
