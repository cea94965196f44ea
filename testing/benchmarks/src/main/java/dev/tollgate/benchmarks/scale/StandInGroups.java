package dev.tollgate.benchmarks.scale;

import static dev.tollgate.benchmarks.scale.StandInSettings.MS;
import static dev.tollgate.benchmarks.scale.StandInSettings.NEVER;
import static dev.tollgate.benchmarks.scale.StandInSettings.S;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.Tracer.Phase;
import dev.tollgate.model.GroupRound;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The groups in which one cell's clients renew their leases, at the Java client's pace. Each site has one client. */
final class StandInGroups {
    private static final long GATHERING = S;
    private static final long ROUND_GAP = 10 * S;
    private static final long RETRY_GAP = 200 * MS;

    private final StandInCell cell;
    private final Agenda agenda;
    private final Consumer<String> renewAlone;
    private final Map<String, List<Group>> bySuffix = new HashMap<>();
    private final Map<String, Group> byMember = new HashMap<>();
    private int names;

    StandInGroups(StandInCell cell, Consumer<String> renewAlone) {
        this.cell = cell;
        this.renewAlone = renewAlone;
        agenda = cell.agenda;
    }

    void join(String id) {
        String suffix = id.substring(id.indexOf('@'));
        List<Group> groups = bySuffix.computeIfAbsent(suffix, first -> new ArrayList<>());
        Group group = groups.stream()
                .filter(one -> one.stated.size() + one.dropped.size() + one.joining.size() < GroupRound.MAX_MEMBERS)
                .findFirst()
                .orElse(null);
        if (group == null) {
            group = new Group(suffix);
            groups.add(group);
        }
        group.joining.add(id);
        byMember.put(id, group);
        group.sendBy(group.sentAt + GATHERING);
    }

    /** Returns whether it was in a group. */
    boolean leave(String id) {
        Group group = byMember.remove(id);
        if (group != null && !group.joining.remove(id) && group.stated.remove(id)) {
            group.dropped.add(id);
        }
        return group != null;
    }

    private final class Group {
        final String suffix;
        final Set<String> stated = new LinkedHashSet<>();
        final Set<String> joining = new LinkedHashSet<>();
        final List<String> dropped = new ArrayList<>();
        String name = "";
        long lastRound;
        long sentAt;
        long dueAt = NEVER;
        boolean isOpen;

        Group(String suffix) {
            this.suffix = suffix;
        }

        void sendBy(long time) {
            long at = Math.max(time, agenda.now);
            if (!isOpen && at < dueAt) {
                dueAt = at;
                agenda.at(at, () -> {
                    if (dueAt == at) {
                        sendNextRound();
                    }
                });
            }
        }

        private void sendNextRound() {
            dueAt = NEVER;
            if (stated.isEmpty() && joining.isEmpty()) {
                return;
            }
            name = lastRound == 0 ? "g" + names++ + suffix : name;
            GroupRound round = new GroupRound(lastRound + 1, List.copyOf(joining), dropped);
            stated.addAll(joining);
            joining.clear();
            dropped.clear();
            isOpen = true;
            sentAt = agenda.now;
            send(new Request.RenewGroup(name, round));
        }

        private void send(Request.RenewGroup request) {
            cell.tally.count(
                    "IDs in rounds",
                    request.round().add().size() + request.round().drop().size());
            cell.ask(request, Phase.RENEWALS, answer -> {
                if (answer instanceof Answer.GroupRenewed renewed) {
                    cell.tally.renewalWaits.add(agenda.now - sentAt);
                    isOpen = false;
                    lastRound++;
                    renewed.renewal().notRenewed().stream()
                            .filter(StandInGroups.this::leave)
                            .forEach(renewAlone);
                    sendBy(joining.isEmpty() ? agenda.now + ROUND_GAP : sentAt + GATHERING);
                } else if (answer instanceof Answer.GroupUnknown) {
                    joining.addAll(stated);
                    stated.clear();
                    dropped.clear();
                    lastRound = 0;
                    isOpen = false;
                    sendNextRound();
                } else {
                    agenda.at(agenda.now + RETRY_GAP, () -> send(request));
                }
            });
        }
    }
}
