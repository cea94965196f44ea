package dev.tollgate.replica;

import dev.tollgate.testing.KnownBug;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowPollsTest {
    @TempDir
    Path root;

    @Test
    void replicasWhoseConnectionsTakeLongerToOpenThanAPollMayStillElectALeader() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            for (int pair = 0; pair < 9; pair++) {
                cell.proxy(pair / 3, pair % 3).openSlowly(3200);
            }
            cell.startAll().assertKeeps(cell.admit("first", 1));
        }
    }

    @Test
    @KnownBug("NEW2345")
    void replicasThatTakeFourSecondsToAnswerDecideWithinAMinute() throws Exception {
        try (TestCell cell = new TestCell(root, 5, TestCell.PLAIN, 4000).startAll()) {
            cell.assertKeeps(cell.admit("first", 1));
        }
    }

    @Test
    void replicasThatTakeTwoSecondsToAnswerStillElectALeader() throws Exception {
        try (TestCell cell = new TestCell(root, 5, TestCell.PLAIN, 2000).startAll()) {
            cell.assertKeeps(cell.admit("first", 1));
        }
    }
}
