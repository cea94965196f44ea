package dev.tollgate.replica.raft.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A name is its region's letter, its site's digit, and a plus if it is the second at that site. */
class VoterSpreadTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        a free site comes before the right region      | a1 a2 a3 a4 b1 | a1 a2 a3 b1 | a1 a2 a3 b1 | a1+ b2   | b2
        commits stay in the home region                | a1 a2 a3 a4 b1 | a1 a2 a3 b1 | a1 a2 a3 b1 | b2 a5 c1 | a5
        the region that lost a voter gets the new one  | a1 a2 b1 b2 c1 | a1 a2 b1 c1 | a1 a2 b1 c1 | a3 b3 c2 | b3
        the smallest region can replace any voter      | a1 a2 b1 b2 c1 | a1 a2 b1 c1 | a1 a2 b1 c1 | a3 c2    | c2
        no region gets a majority while three are left | a1 a2 b1 b2 c1 | a1 a2 b1 c1 | a1 a2 b1 c1 | a3       |
        one does once a region is lost                 | a1 a2 b1 b2 c1 | a1 b1 b2 c1 | b1 b2 c1    | b3       | b3
        no site gets a majority while three are left   | a1 a1+ a2 a3 a4 | a1 a1+ a2 a3 | a1 a1+ a2 a3 | a1++   |
        a region that is back ends the majority        | a1 a2 b1 b2 c1 | b1 b2 c1 c2 | b1 b2 c1 c2 | b3 a1    | a1
        """)
    void theChosenStandbyKeepsTheSpread(
            String name, String planned, String voters, String living, String standbys, String chosen) {
        assertThat(spread(planned, voters, standbys)
                        .choose(names(voters), names(living), names(standbys))
                        .orElse(null))
                .isEqualTo(chosen);
    }

    @Test
    void onlyAMajorityThatWasNotPlannedIsCrowded() {
        List<String> voters = names("b1 b2 b3 c1 c2");
        VoterSpread overRegions = spread("a1 a2 b1 b2 c1", "b3 c2");
        VoterSpread local = spread("b1 b2 b3 b4 c1", "c2");

        assertThat(voters).filteredOn(one -> overRegions.isCrowded(one, voters)).isEqualTo(names("b1 b2 b3"));
        assertThat(voters).noneMatch(one -> local.isCrowded(one, voters));
    }

    private static VoterSpread spread(String planned, String... others) {
        return new VoterSpread(
                Stream.concat(Stream.of(planned), Stream.of(others))
                        .flatMap(list -> names(list).stream())
                        .distinct()
                        .collect(Collectors.toMap(
                                name -> name, name -> new Members.Place(name.substring(0, 2), name.substring(0, 1)))),
                names(planned));
    }

    private static List<String> names(String list) {
        return List.of(list.split(" "));
    }
}
