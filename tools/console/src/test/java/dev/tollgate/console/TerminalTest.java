package dev.tollgate.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;
import org.junit.jupiter.api.Test;

class TerminalTest {
    @Test
    void controlCodesAreSpeltOutAndLettersAreKept() {
        assertThat(Terminal.safe("Zürich \033[2J\r\u009b\u202e$1\\"))
                .isEqualTo("Zürich \\u001b[2J\\u000d\\u009b\\u202e$1\\");
    }

    @Property(tries = 300, seed = "1")
    void jsonIsPrintableAndLosesNothing(@ForAll @CharRange(from = 0, to = 0x2100) String text) throws IOException {
        StringWriter out = new StringWriter();
        new Terminal(new PrintWriter(out)).json(List.of(text));
        assertThat(out.toString()).matches("[ -~]*\\R");
        assertThat(Json.parse(out.toString().getBytes(UTF_8), String[].class)).containsExactly(text);
    }

    @Test
    void columnsLineUpAfterEscaping() {
        TextTable table = new TextTable("NAME", "SIZE>");
        table.row("a\n%s", "1");
        assertThat(table.lines()).containsExactly("", "  NAME       SIZE", "  a\\u000a%s     1");
    }
}
