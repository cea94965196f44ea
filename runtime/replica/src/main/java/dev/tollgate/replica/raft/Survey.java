package dev.tollgate.replica.raft;

import static java.util.Objects.requireNonNull;

import dev.tollgate.replica.store.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the other replicas where they stand, until the restart rule has its floor. */
final class Survey {
    private static final Logger LOG = LoggerFactory.getLogger(Survey.class);
    private static final long REMINDER_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final List<String> others;
    private final RestartRule rule;
    private final LocalLog log;
    private final Dialler dialler;
    private final DataFolder data;
    private Map<String, Standing> previous = Map.of();
    private long remindedNanos = System.nanoTime();
    private volatile String obstacle = "it has just started";

    Survey(List<String> others, RestartRule rule, LocalLog log, Dialler dialler, DataFolder data) {
        this.others = others;
        this.rule = rule;
        this.log = log;
        this.dialler = dialler;
        this.data = data;
    }

    /** Why the replica has not caught up. */
    String obstacle() {
        return obstacle;
    }

    /** Called again and again until the replica has caught up. */
    void step() throws IOException {
        if (Files.deleteIfExists(data.overrideFile())) {
            Map<String, Standing> heard = askAll();
            LOG.warn(
                    "On the operator's order, trusting {} alone. Records held only elsewhere are lost.",
                    heard.keySet());
            learn(heard);
        } else if (!rule.knowsFloor()) {
            collect();
        }
        if (!rule.caughtUp() && System.nanoTime() - remindedNanos > REMINDER_NANOS) {
            remindedNanos = System.nanoTime();
            LOG.warn("This replica neither votes nor answers yet: {}. See docs/storage.md.", obstacle);
        }
    }

    /** Two rounds must meet the same processes. Otherwise a record could move between disks and be missed on each. */
    private void collect() throws IOException {
        Map<String, Standing> heard = askAll();
        boolean steady = heard.size() == others.size()
                && heard.keySet().equals(previous.keySet())
                && heard.entrySet().stream()
                        .allMatch(one ->
                                requireNonNull(previous.get(one.getKey())).incarnation()
                                        == one.getValue().incarnation());
        previous = heard;
        if (!steady) {
            return;
        }
        List<Standing> all = new ArrayList<>(heard.values());
        all.add(log.standing(false));
        if (RestartRule.majorityWasEmptied(all)) {
            obstacle = "most replicas of the cell have empty disks, so acknowledged records may be missing";
        } else {
            learn(heard);
        }
    }

    private void learn(Map<String, Standing> heard) throws IOException {
        for (Map.Entry<String, Standing> other : heard.entrySet()) {
            log.saveTerm(other.getValue().term(), other.getKey());
        }
        rule.learn(log.division().getInfo().getCurrentTerm(), heard.values());
        obstacle = "its log has yet to reach " + rule.floorPosition();
    }

    private Map<String, Standing> askAll() {
        Map<String, Standing> heard = new HashMap<>();
        for (String other : others) {
            try {
                heard.put(
                        other,
                        Votes.standing(
                                dialler.callAfresh(Votes.survey(log.division().getMemberId(), other))));
            } catch (IOException | StatusRuntimeException fault) {
                obstacle = "it must hear from every other replica, and " + other + " fails with " + fault.getMessage();
            }
        }
        return heard;
    }
}
