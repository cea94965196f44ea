package dev.tollgate.replica.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Terms;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProvenanceTest {
    /**
     * A folder is {@code running}, or starts {@code sealed} or as a {@code copy}. Then come its terms, each with a letter
     * for its stamp or a dash for none.
     */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            copy 1x                   | running 1x 2y      | running 1x 2y      | false | ''  | ''
            copy                      | running 1x         | running 1x         | false | ''  | ''
            copy 1z                   | running 1x         | running 1x         | false | a   | ''
            copy 1x 2-                | running 1x 2y      | running 1x 2y      | false | a   | ''
            copy 1x                   | running 2y         | running 2y         | false | a   | ''
            copy 1x 100001z           | running 1x 100001y | running 1x 100001y | false | a   | ''
            copy 1x 100003z           | running 1x 100001y | running 1x 100001y | false | a   | ''
            copy 1x 100001z           | sealed 1x 100002y  | sealed 1x 100002y  | false | a   | ''
            copy 1x 100001z           | sealed 1x          | sealed 1x          | false | a   | a
            sealed 1x 100001z         | sealed 1x          | sealed 1x          | false | ''  | a
            sealed 1x 100003z         | running 1x 100002y | running 1x 100002y | false | ''  | a
            sealed 1x 2y              | sealed 1x          | sealed 1x          | false | ''  | ''
            sealed 1x 100001y         | sealed 1x 100001y  | sealed 1x          | false | ''  | ''
            copy 1x                   | copy 1x 2y         | copy 1x            | true  | ''  | ''
            copy 1z                   | copy 1x 2y         | copy 1x 2w         | true  | ab  | ''
            sealed 1z                 | copy 1x 2y         | sealed 1x          | true  | a   | ''
            """)
    void onlyRecordsThatATrustedFolderKnowsCount(
            String a, String b, String c, boolean overridden, String strangers, String inexplicable) {
        Provenance provenance = new Provenance(List.of(folder("a", a), folder("b", b), folder("c", c)), overridden);

        assertThat(String.join(
                        "",
                        Stream.of("a", "b", "c").filter(provenance::isStranger).toList()))
                .isEqualTo(strangers);
        assertThat(provenance.inexplicable(3)).isEqualTo(inexplicable.isEmpty() ? null : inexplicable);
    }

    private static Provenance.Folder folder(String name, String text) {
        List<String> words = List.of(text.split(" "));
        Terms terms = Terms.NONE;
        Position last = Position.NONE;
        for (String word : words.subList(1, words.size())) {
            char stamp = word.charAt(word.length() - 1);
            last = new Position(Long.parseLong(word.substring(0, word.length() - 1)), last.index() + 10);
            terms = terms.with(last, stamp == '-' ? Terms.NO_STAMP : stamp);
        }
        String kind = words.get(0);
        boolean starting = kind.equals("copy") || kind.equals("sealed");
        return new Provenance.Folder(name, !kind.equals("copy"), starting, last.term(), last, terms);
    }
}
