package dev.tollgate.server.usage;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Packer;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.ledger.usage.Account;
import java.util.TreeMap;

/** An account as bytes: which of its parts are set, and then those. */
final class AccountCodec {
    private static final int CORE_HOURS = 1;
    private static final int HELD = 1 << 1;
    private static final int TRANSFERS = 1 << 2;
    private static final int REASONS = 1 << 3;
    private static final int SPARE = 1 << 4;
    private static final int GIVEN = 1 << 5;
    private static final int RESOURCES = 1 << 6;

    private final Words words;

    AccountCodec(Words words) {
        this.words = words;
    }

    void write(Packer out, Account account) {
        long given = account.reportedCoreHours.count() + account.reportedGb.count() + account.measuredGb.count();
        int parts = (account.coreHours != 0 ? CORE_HOURS : 0)
                | (account.heldByLease.length > 0 ? HELD : 0)
                | (account.gb != 0 || account.usd != 0 ? TRANSFERS : 0)
                | (account.reasons.isEmpty() ? 0 : REASONS)
                | (account.spareCoreHours != 0 ? SPARE : 0)
                | (given > 0 ? GIVEN : 0)
                | (account.resources.isEmpty() ? 0 : RESOURCES);
        out.count(parts);
        out.count(account.admitted);
        if ((parts & CORE_HOURS) != 0) {
            out.decimal(account.coreHours);
        }
        if ((parts & HELD) != 0) {
            out.count(account.heldSinceMs);
            out.count(account.heldByLease.length);
            for (long number : account.heldByLease) {
                out.count(number);
            }
        }
        if ((parts & TRANSFERS) != 0) {
            out.decimal(account.gb);
            out.decimal(account.usd);
        }
        if ((parts & REASONS) != 0) {
            out.count(account.reasons.size());
            account.reasons.forEach((reason, count) -> {
                words.write(out, reason);
                out.count(count);
            });
        }
        if ((parts & SPARE) != 0) {
            out.decimal(account.spareCoreHours);
        }
        if ((parts & GIVEN) != 0) {
            write(out, account.reportedCoreHours);
            write(out, account.reportedGb);
            write(out, account.measuredGb);
        }
        if ((parts & RESOURCES) != 0) {
            out.count(account.resources.size());
            account.resources.forEach((name, held) -> {
                words.write(out, name);
                write(out, held);
            });
        }
    }

    private static void write(Packer out, Account.Given given) {
        out.count(given.count());
        out.decimal(given.sum());
    }

    Account read(Unpacker in) {
        Account account = new Account();
        int parts = (int) in.count();
        account.admitted = in.count();
        if ((parts & CORE_HOURS) != 0) {
            account.coreHours = in.decimal();
        }
        if ((parts & HELD) != 0) {
            account.heldSinceMs = in.count();
            account.heldByLease = new long[(int) in.count()];
            for (int at = 0; at < account.heldByLease.length; at += 2) {
                account.heldByLease[at] = in.count();
                account.heldByLease[at + 1] = in.count();
                account.heldMillicores += account.heldByLease[at + 1];
            }
        }
        if ((parts & TRANSFERS) != 0) {
            account.gb = in.decimal();
            account.usd = in.decimal();
        }
        if ((parts & REASONS) != 0) {
            account.reasons = new TreeMap<>();
            for (long left = in.count(); left > 0; left--) {
                account.reasons.put(requireNonNull(words.read(in)), in.count());
            }
        }
        if ((parts & SPARE) != 0) {
            account.spareCoreHours = in.decimal();
        }
        if ((parts & GIVEN) != 0) {
            account.reportedCoreHours = new Account.Given(in.count(), in.decimal());
            account.reportedGb = new Account.Given(in.count(), in.decimal());
            account.measuredGb = new Account.Given(in.count(), in.decimal());
        }
        if ((parts & RESOURCES) != 0) {
            account.resources = new TreeMap<>();
            for (long left = in.count(); left > 0; left--) {
                account.resources.put(requireNonNull(words.read(in)), read(in));
            }
        }
        return account;
    }
}
