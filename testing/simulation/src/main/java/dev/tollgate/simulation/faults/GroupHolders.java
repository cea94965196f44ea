package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Estate;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holders that renew their leases in groups. They forget leases, miss admissions, send old rounds again, and add what cannot
 * join. Others end, resume, replace and renew their leases, and take them into groups of their own.
 */
final class GroupHolders {
    static final long FIRST_SEED = 6_000_000;

    /** These have nested tenants, and so {@code max_run_s}. */
    private static final long FIRST_NESTED_SEED = 1_800_000;

    private static final long RESEND = 400 * Scheduler.MILLISECOND;

    private final World world;
    private final Scheduler scheduler;
    private final FaultDice dice;
    private final Calls calls;
    private final Supplier<Estate> known;
    private final Consumer<String> count;
    private int names;

    GroupHolders(World world, FaultDice dice, Calls calls, Supplier<Estate> known, Consumer<String> count) {
        this.world = world;
        this.dice = dice;
        this.calls = calls;
        this.known = known;
        this.count = count;
        scheduler = world.scheduler();
    }

    /** Groups change the rest of a seed's run, so other seeds have them only at their ends. */
    static boolean areInTheFaultsOf(long seed) {
        return seed / 1_000_000 == FIRST_SEED / 1_000_000 || seed / 100_000 == FIRST_NESTED_SEED / 100_000;
    }

    /** Starts a few, which submit and renew until then. */
    void start(long until, int longestLeaseS) {
        Estate estate = known.get();
        for (int left = dice.between(2, 4); left > 0; left--) {
            int site = dice.below(estate.siteCount());
            int leaseS = dice.between(2, longestLeaseS);
            Holder holder = new Holder(estate, site, leaseS, until);
            holder.rival = dice.chance(0.3) ? new Holder(estate, site, leaseS, until) : null;
            for (int query = dice.between(6, 20); query > 0; query--) {
                long span = dice.chance(0.5) ? Scheduler.SECOND : Math.max(1, until - scheduler.now());
                calls.plan(scheduler.now() + dice.below((int) span), holder::submit);
            }
        }
    }

    private final class Holder {
        final int site;
        final int home;
        final String suffix;
        final int leaseS;
        final long until;
        final Set<String> kept = new LinkedHashSet<>();
        final Set<String> stated = new LinkedHashSet<>();
        final List<String> toDrop = new ArrayList<>();
        final List<Request> earlier = new ArrayList<>();

        @Nullable
        Holder rival;

        String name = "";
        long lastRound;

        Request.@Nullable RenewGroup open;

        Holder(Estate estate, int site, int leaseS, long until) {
            this.site = site;
            this.leaseS = leaseS;
            this.until = until;
            home = estate.homeOfSite(site);
            suffix = estate.suffix(site, home);
            step();
        }

        void submit() {
            Estate estate = known.get();
            String copy = estate.site(dice.below(estate.siteCount())).name();
            Input input = Input.of(List.of(copy), dice.scale(0.01, 1), dice.scale(0.2, 8));
            Query query = Query.of("member" + names++ + suffix, 8, List.of(input))
                    .withValue(1000)
                    .withTenant(dice.pick(RandomEstate.TENANTS))
                    .withLeaseS(dice.chance(0.9) ? leaseS : dice.between(1, RandomQueries.LONGEST_LEASE_S));
            if (dice.chance(0.05)) {
                kept.add(query.id());
            }
            ask(new Request.Submit(query, Calls.SUBMIT_TIMEOUT_MS), answer -> keepIfHeld(query.id(), answer));
            long endsAt = dice.chance(0.4) ? until : scheduler.now() + dice.span(0.2, 8 * leaseS);
            calls.plan(Math.min(endsAt, until), () -> {
                kept.remove(query.id());
                if (dice.chance(0.6)) {
                    ask(new Request.Complete(query.id(), null), answer -> {});
                }
            });
            if (dice.chance(0.3) && endsAt < until) {
                calls.plan(scheduler.now() + dice.below((int) (endsAt - scheduler.now())), () -> meddle(query));
            }
        }

        private void keepIfHeld(String id, Answer answer) {
            if (answer instanceof Answer.Recorded recorded && recorded.record().held()) {
                kept.add(id);
            }
        }

        private void meddle(Query query) {
            if (rival != null && dice.chance(0.5)) {
                rival.kept.add(query.id());
                return;
            }
            Query next = query.withId("member" + names++ + suffix).withReplaces(query.id());
            ask(
                    dice.pick(List.of(
                            new Request.Cancel(query.id()),
                            new Request.Renew(query.id()),
                            new Request.Resume(query.id(), "other", 1),
                            new Request.Submit(next, Calls.SUBMIT_TIMEOUT_MS))),
                    answer -> {});
        }

        private void step() {
            if (scheduler.now() >= until) {
                return;
            }
            if (open == null && !kept.isEmpty()) {
                open = nextRound();
                earlier.add(open);
                send(open);
            }
            if (!earlier.isEmpty() && dice.chance(0.15)) {
                ask(dice.pick(earlier), answer -> {});
            }
            calls.plan(Math.min(until, scheduler.now() + Scheduler.micros(leaseS * dice.scale(0.05, 0.6))), this::step);
        }

        private Request.RenewGroup nextRound() {
            name = lastRound == 0 ? "group" + names++ + suffix : name;
            stated.stream().filter(id -> !kept.contains(id)).forEach(toDrop::add);
            List<String> add = kept.stream().filter(id -> !stated.contains(id)).toList();
            GroupRound round = new GroupRound(lastRound + 1, add, toDrop);
            stated.retainAll(kept);
            stated.addAll(add);
            toDrop.clear();
            return new Request.RenewGroup(name, round);
        }

        private void send(Request.RenewGroup request) {
            if (request.equals(open) && scheduler.now() < until) {
                ask(request, answer -> {
                    if (request.equals(open)) {
                        hear(answer);
                    }
                });
                scheduler.after(RESEND, () -> send(request));
            }
        }

        private void hear(Answer answer) {
            if (answer instanceof Answer.GroupRenewed renewed) {
                open = null;
                lastRound++;
                if (!renewed.renewal().down().isEmpty()) {
                    count.accept("group told of what is down");
                }
                renewed.renewal().notRenewed().forEach(this::notRenewed);
            } else if (answer instanceof Answer.GroupUnknown || answer instanceof Answer.Invalid) {
                count.accept("group started anew");
                open = null;
                lastRound = 0;
                stated.clear();
            }
        }

        /** Mostly it asks why. Otherwise it adds the lease again in the round that drops it. */
        private void notRenewed(String id) {
            count.accept("member not renewed");
            stated.remove(id);
            toDrop.add(id);
            if (dice.chance(0.7) && kept.remove(id)) {
                ask(new Request.Renew(id), answer -> keepIfHeld(id, answer));
            }
        }

        private void ask(Request request, Consumer<Answer> then) {
            if (home < world.groups().size()) {
                world.ask(site, home, request, then);
            }
        }
    }
}
