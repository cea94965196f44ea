package dev.tollgate.server.usage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.formats.Packer;
import dev.tollgate.formats.Unpacker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbers for the texts that come again and again: places, reasons and labels' keys. Users choose some, so only the first get one. */
final class Words {
    private static final int MOST = 8192;
    private static final int LONGEST = 128;

    private static final int NULL = 0;
    private static final int SPELLED = 1;
    private static final int FIRST = 2;

    private final Tables.Table table;
    private final List<String> words = new ArrayList<>();
    private final Map<String, Integer> numbers = new HashMap<>();

    Words(Tables.Table table) {
        this.table = table;
        byte[] prefix = Tables.key(Tables.WORD);
        table.scan(prefix, prefix, (key, word) -> add(new String(word, UTF_8)) >= FIRST);
    }

    /** A new word is stored by the next commit, and so no later than anything that has its number. */
    void write(Packer out, @Nullable String word) {
        Integer number = word == null ? Integer.valueOf(NULL) : numbers.get(word);
        if (number != null) {
            out.count(number);
        } else if (word != null && words.size() < MOST && word.length() <= LONGEST) {
            table.put(Tables.key(Tables.WORD, words.size()), word.getBytes(UTF_8));
            out.count(add(word));
        } else if (word != null) {
            out.count(SPELLED);
            out.text(word);
        }
    }

    @Nullable
    String read(Unpacker in) {
        int number = (int) in.count();
        return number == NULL ? null : number == SPELLED ? in.text() : words.get(number - FIRST);
    }

    private int add(String word) {
        int number = FIRST + words.size();
        numbers.put(word, number);
        words.add(word);
        return number;
    }
}
