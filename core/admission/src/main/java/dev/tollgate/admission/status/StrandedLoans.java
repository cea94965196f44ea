package dev.tollgate.admission.status;

import dev.tollgate.model.CapacityView.LoanView;
import dev.tollgate.model.CapacityView.Returns;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Problem;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Puts into words what one owner has out with one silent borrower, and when it returns. */
record StrandedLoans(Estate estate, List<LoanView> loans) {
    static List<StrandedLoans> byPair(Estate estate, List<LoanView> loans) {
        return loans.stream()
                .collect(Collectors.groupingBy(
                        loan -> loan.owner() + " " + loan.borrower(), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(pair -> new StrandedLoans(estate, pair))
                .toList();
    }

    /** A countdown would be logged anew each second, and be wrong by the time that it is read. */
    Problem forTheLog() {
        return new Problem(Problem.ROOM_STRANDED, borrower(), size());
    }

    Problem withOutlook() {
        return new Problem(Problem.ROOM_STRANDED, borrower(), size() + outlook());
    }

    private String size() {
        return "Stranded: " + amounts(LoanView::amount) + " that "
                + loans.get(0).owner() + " lent to " + borrower() + ".";
    }

    private String outlook() {
        if (loans.stream().anyMatch(loan -> loan.returns() == null)) {
            return "";
        }
        String lapsing = amounts(loan -> returns(loan).lapsing());
        String leased = amounts(loan -> returns(loan).leased());
        String kept = amounts(loan -> isBudget(loan) ? 0 : rest(loan));
        boolean budgetKept = total(StrandedLoans::rest, Resource::isBudget) > 0;
        StringBuilder text = new StringBuilder();
        if (!lapsing.isEmpty()) {
            text.append(" The loan lapses in " + longest(Returns::lapsesInS) + ", which frees "
                    + (leased.isEmpty() && kept.isEmpty() && !budgetKept ? "all of it" : lapsing) + ".");
        }
        if (!leased.isEmpty()) {
            text.append(" Leases hold " + leased + " for up to " + longest(Returns::leasedForS) + " more.");
        }
        if (!kept.isEmpty()) {
            text.append(" " + borrower() + " keeps " + kept + " until it returns or is fenced.");
        }
        if (budgetKept) {
            text.append(" The budget stays out until " + borrower()
                    + " returns or the day or month is over, and its standing share until a fence too.");
        }
        return text.toString();
    }

    /** Empty if there is nothing. A pool's cores are its site's, so they are not counted again. */
    private String amounts(ToLongFunction<LoanView> part) {
        long millicores = total(part, resource -> resource.kind() == Resource.Kind.COMPUTE);
        long kbps = total(part, resource -> resource.kind() == Resource.Kind.LINK);
        List<String> words = new ArrayList<>();
        if (millicores > 0) {
            words.add(Problems.number(millicores / 1e3) + " cores");
        } else if (total(part, Resource::isPool) > 0) {
            words.add("some of a site's pools");
        }
        if (kbps > 0) {
            words.add(Problems.number(kbps / 1e6) + " Gbit/s");
        }
        if (total(part, resource -> resource.kind() == Resource.Kind.NAMED) > 0) {
            words.add("some named resources");
        }
        if (total(part, Resource::isTenantQuota) > 0) {
            words.add("some quota");
        }
        if (total(part, Resource::isBudget) > 0) {
            words.add("some budget");
        }
        return String.join(", ", words).replaceFirst(", ([^,]*)$", " and $1");
    }

    private long total(ToLongFunction<LoanView> part, Predicate<Resource> kind) {
        return loans.stream()
                .filter(loan -> kind.test(estate.resource(estate.resourceIndex(loan.resource()))))
                .mapToLong(part)
                .sum();
    }

    private String longest(ToDoubleFunction<Returns> time) {
        long seconds = (long) Math.ceil(loans.stream()
                .map(StrandedLoans::returns)
                .mapToDouble(time)
                .max()
                .orElse(0));
        return seconds <= 120
                ? Math.max(1, seconds) + " s"
                : seconds <= 7200 ? (seconds + 59) / 60 + " min" : Math.ceil(seconds / 360.0) / 10 + " h";
    }

    private boolean isBudget(LoanView loan) {
        return estate.resource(estate.resourceIndex(loan.resource())).isBudget();
    }

    private static long rest(LoanView loan) {
        return loan.amount() - returns(loan).lapsing() - returns(loan).leased();
    }

    private String borrower() {
        return loans.get(0).borrower();
    }

    private static Returns returns(LoanView loan) {
        return Objects.requireNonNull(loan.returns());
    }
}
