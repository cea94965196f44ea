# Renewing once for each holder

## The problem

With 2 million live leases and 100,000 decisions a second, renewals were 1.8 of a busy leader's 3.4 records a decision, and as large a part of the HTTP traffic.
Each carried the whole record back, with its placement. After an election they all came at once, and on 324 machines that backlog cost 15,994 leases.
[The manual](../docs/api.md#renewing-many-leases) has the result: a **group** of leases, whose members its holder states by numbered **rounds**.

## Which leases does a renewal cover?

These were argued, and the chosen one and its broken variants were modelled.

| option | verdict |
| --- | --- |
| A session, as in etcd or ZooKeeper. The query names it, and lives as long as it does. | A lease whose admission was never heard, or whose completion failed, lives for ever. It is `JOINS_AT_ADMISSION` in Spin. It would also make a retry from another process a different query. |
| List every ID, and answer briefly. | It is simple, but the log and the ledger still pay for each lease. |
| Send a digest of the holder's set, and list it only on a mismatch. | With completions under way the two sets are seldom equal, so a busy holder would always list. |
| State changes, and have the ledger forget an ended lease once it has named it. | The answer may be lost, or go to a late copy of the request (`NAMES_ONCE`). |
| **State changes in numbered rounds, and name an ended lease until the holder drops it.** | Chosen. The group is a function of the holder's own statements, so there is nothing to acknowledge. |

A lease joins when its first renewal is due, so the many short queries never do. A member has no deadline of its own. Whatever else happens to it takes it out of the group, with
the group's deadline, and the holder then renews it by itself to learn why. So endings, resumes, replacements and `max_run_s` kept their rules, and the answer needs no reasons.

The ledger may dissolve a group at any time, and does so once half of it is gone. That bounds the memory for a holder that never drops, and the new start costs no more than those changes did.

## Loans, and what is down

The ledger knows neither the terms, which are on the leader's clock, nor what is down.

| option | verdict |
| --- | --- |
| Promise the group the least of all the cell's terms. | One lost cell would end every lease. |
| Log the doubtful resources, and have the ledger eject their leases. | It is a second copy of the rule for promises, and each flap costs every replica a walk. |
| Name a lease with a site down as not renewed. | An overloaded leader takes many sites for silent, and would bring the single renewals back just then. So such a lease is renewed, and the answer says what is down. |
| **The leader keeps each group's suspects, and looks at all members only when more is wrong than before.** | Chosen. A suspect's promise goes through the same code as a single renewal's. |

A new leader has no terms, so every borrowed lease would be named. It waits up to 1.5 s for them, as a single renewal does, and logs the round again.

## What it gains

Other work kept the machine at a load average of about 45 on 32 cores, so these are counts and threads' CPU. Old and new ran alternately, three times each.

`testing/benchmarks/stand-in small slow=0 settle=1 seconds=3`, with `groups=0` and `groups=1`. The busiest cell decides 6,400 a second.

| each second | one by one | in groups |
| --- | --- | --- |
| requests and records that renew | 11,530 | 19, with 5,300 IDs |
| records a decision | 3.44 | 1.63 |
| the log, MB | 1.64 | 1.54 |
| the leader's thread taking renewals, ms | 9.7, 10.5, 10.3 | 0.2, 0.3, 0.3 |
| the leader's thread applying all outcomes, ms | 43, 52, 46 | 39, 42, 32 |
| the ledger's thread, ms | 95, 106, 101 | 88, 89, 73 |

The first column already has the cheaper single answer: one comparison while all terms are fresh, and a look at a placement's sites before its links. A trial of that alone took a leader's renewals from 61 to 26 ms a second.

On real processes, three replicas and three agents shared four cores with `load`, which held 37,000 leases of 12 s. The first column is the same client with groups turned off.
CPU was read over 8 s with no new queries, 8 s after the last one. The nodes' figure includes their compilers and all fixed costs.

| CPU, ms a second | one by one | in groups |
| --- | --- | --- |
| all nodes | 810, 881, 870 | 418, 457, 497 |
| `load`, with its audit | 241, 242, 225 | 52, 51, 53 |

The leader was then killed. Neither way lost a lease at this size, here or in the stand-in, so only the large estate can show that the backlog's losses are gone.
In the stand-in, waits were normal after 5 s either way.

## Wrong guesses

- **That the log would halve.** Its records did. Its bytes fell by 6%, since a packed renewal is little more than its ID, and admissions are most of the log.
- **That keeping the suspects made a dead site cheap.** The first version worked out what was down for each suspect in each round. A busy group has ten rounds in the time of one renewal, and that
  took 244 ms of the leaders' CPU in the 8 s after a loss, in one profile. Each member's list is now kept until the down resources change, which takes 64.
- **That random seeds would surely show a member promised past its term.** Few members lived to the end of a long outage. With longer lives, a leader that ignores terms fails 4 of 160 seeds, and `GroupsTest` scripts the case.

## The checks

`testing/spin/groups` holds with two leases and three rounds, in 2.3 million states with a loan and late requests, and 2.4 million with a second group. It rejects nine variants.
It showed one limit. A holder that changes a round which it repeats gets 409, and so does one that skips a round. One that does both in the same round is not noticed.
The model leaves out tenants, whose groups have separate names (`SecurityTest`), and resumes and `max_run_s`, which are further ways of leaving.

The simulation shows each answer to the existing checks as one renewal for each member. `GroupsRenewWhatIsStated` checks that nothing else is kept alive.
The Java client records a stay in a group as its last renewal, which implies the earlier ones, so the audit needed no new kind of line.

## What stands in the way

- A lease of over 60 s is renewed by itself, since it may need a pin each time. So is a resumed one, one without an `@SITE`, and one that follows speeds, whose node reads its lease anyway.
- A group has at most 2,000 members, which bounds one record's work and one answer's size. So an idle holder costs a record for each 2,000 leases.
- Every answer lists all members that have something down, and each new failure costs one look at every member. Only changes could be sent, but they would need acknowledging.
- A lease that outlives a third of its length still costs its ID twice, once to add it and once to drop it. That is the 5,300 above.
- The clients look at each member in each round, to find what is no longer kept.
