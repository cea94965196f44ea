package dev.tollgate.replica.raft.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.raft.peers.LedgerReport.Mark;
import dev.tollgate.replica.store.Position;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The leader has the ledger a. Each word is a follower's ledger, or says that it is silent. After a letter, + and -
 * mean more and fewer admissions, ! that it has been overruled, and > that it was read at a later entry.
 */
class FindingsTest {
    private static final List<String> THREE = List.of("self", "one", "two");

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        all agree                                             | a a              | serves []
        a majority is enough                                  | a silent         | serves []
        a leader's own word is not                            | silent silent    | waits
        two of five are not a majority                        | a silent silent silent | waits
        a follower is the odd one                             | a b              | serves [2]
        the leader is the odd one                             | b b              | yields to 1
        one against one waits for the third                   | b silent         | is disputed
        of three different ledgers the leader's stays         | b c              | serves [1, 2]
        digests at different entries may be of one ledger     | b c>             | is disputed
        the largest group of five wins                        | b c c d          | yields to 2
        two against two wait for the fifth                    | a b b silent     | is disputed
        a majority that lacks an admission gives way          | b- b-            | serves [1, 2]
        a leader that lacks an admission gives way            | a b+             | yields to 2
        a serving leader that lacks an admission gives way    | a silent; a b+   | yields to 2
        a leader serves on if that replica has died           | a b+; a silent   | serves []
        followers that part under a leader give way           | a a; b b         | serves [1, 2]
        what a follower admits by itself was never answered   | a a; a b+        | serves [2]
        overruled followers do not outvote their old leader   | b! b!            | serves [1, 2]
        an overruled ledger does not confirm its twin         | a! silent        | is disputed
        the twin of an overruled ledger gives way             | a! b             | yields to 2
        an overruled ledger stays if no other is left         | a! a!            | serves []
        a follower that has finished its repair confirms      | a! silent; a silent | serves []
        """)
    void theCellsLedgerIsTheOneThatHasAnswered(String name, String rounds, String expected) {
        Findings findings = new Findings(1, "0");
        Findings.Verdict verdict = null;
        for (String round : rounds.split("; ", -1)) {
            String[] words = round.split(" ", -1);
            List<String> voters = IntStream.rangeClosed(0, words.length)
                    .mapToObj(String::valueOf)
                    .toList();
            IntStream.range(0, words.length).forEach(place -> hear(findings, voters.get(place + 1), words[place]));
            verdict = findings.judge(voters);
        }
        assertThat(inWords(verdict)).isEqualTo(expected);
    }

    private static void hear(Findings findings, String follower, String word) {
        if (word.equals("silent")) {
            findings.isSilent(follower);
        } else {
            Position at = new Position(1, word.contains(">") ? 8 : 7);
            Mark theirs = new Mark(at, word.charAt(0), word.contains("+") ? 6 : word.contains("-") ? 4 : 5, 0, 9);
            findings.compared(follower, new Mark(at, 'a', 5, 0, 9), theirs, word.contains("!"));
        }
    }

    private static String inWords(Findings.Verdict verdict) {
        if (verdict.serves()) {
            return "serves " + verdict.overruled();
        }
        return verdict.heir() != null ? "yields to " + verdict.heir() : verdict.disputed() ? "is disputed" : "waits";
    }

    @Test
    void aLeaderWhoseOldEventsDifferFromMostGivesWay() {
        Findings findings = afterOneFollowersOldEventsDiffer();

        findings.compared("two", mark('b', 0), mark('x', 0), false);

        assertThat(findings.judge(THREE).heir()).isNotNull();
        assertThat(findings.judge(THREE).overruled()).isEmpty();
    }

    @Test
    void aFollowerWhoseOldEventsDifferFromMostGivesWay() {
        Findings findings = afterOneFollowersOldEventsDiffer();

        findings.compared("two", mark('b', 0), mark('b', 0), false);

        assertThat(findings.judge(THREE).serves()).isTrue();
        assertThat(findings.judge(THREE).overruled()).containsExactly("one");
    }

    @Test
    void eventsAreAgreedOnlyAsFarAsMostVotersShareThem() {
        List<String> five = List.of("self", "one", "two", "three", "four");
        Findings findings = new Findings(1, "self");
        assertThat(findings.agreedSeq(List.of("self"), upTo(90))).isEqualTo(90);
        assertThat(findings.agreedSeq(THREE, upTo(90))).isZero();

        findings.compared("one", upTo(80), upTo(80), false);
        findings.compared("standby", upTo(90), upTo(90), false);
        assertThat(findings.agreedSeq(THREE, upTo(90))).isEqualTo(80);
        assertThat(findings.agreedSeq(five.subList(0, 4), upTo(90))).isZero();
        assertThat(findings.agreedSeq(five, upTo(90))).isZero();

        findings.compared("two", upTo(70), upTo(70), false);
        findings.compared("three", upTo(90), mark('x', 0), false);
        assertThat(findings.agreedSeq(five, upTo(90))).isEqualTo(70);
    }

    @Test
    void noEventIsAgreedWhileOldOnesAreUndigested() {
        Findings findings = new Findings(1, "self");
        findings.compared("one", mark('a', 1), mark('a', 1), false);

        assertThat(findings.agreedSeq(List.of("self"), mark('a', 1))).isZero();
        assertThat(findings.agreedSeq(THREE, mark('b', 0))).isZero();

        findings.compared("one", mark('b', 0), mark('b', 0), false);
        assertThat(findings.agreedSeq(THREE, mark('b', 0))).isEqualTo(2000);
    }

    private static Mark upTo(long events) {
        return new Mark(new Position(1, events), events, 5, 0, events);
    }

    /** The other's last answer is from before those events were read, and is examined again at each step. */
    private static Findings afterOneFollowersOldEventsDiffer() {
        Findings findings = new Findings(1, "self");
        for (Mark agreed : List.of(mark('0', 900), mark('a', 500))) {
            findings.compared("one", agreed, agreed, false);
            findings.compared("two", agreed, agreed, false);
            assertThat(findings.judge(THREE).serves()).isTrue();
        }
        findings.compared("one", mark('b', 0), mark('x', 0), false);
        findings.compared("two", mark('a', 500), mark('a', 500), false);
        assertThat(findings.judge(THREE).overruled()).isEmpty();
        return findings;
    }

    private static Mark mark(char digest, long undigested) {
        return new Mark(new Position(1, 1000 - undigested), digest, 5, undigested, 2000);
    }
}
