# Splitting what every feature touches

## The problem

Every planned feature would have changed the same few files. `Ledger.apply` had 32 `instanceof` tests, `Snapshot` 17 positional fields, and `Query` 13, with dozens of calls of its constructor.
`Leader` listed each part by hand in four places. Planners changed the leader's live state and then undid it, so no two could run at once if either supposed anything.

## What was chosen

| what | choice | what lost |
| --- | --- | --- |
| Applying a record | Four managers register handlers by class. The ledger refuses to start if a type has none. | A visitor, which the compiler would check. It needs a method in the record, in the interface and in a dispatcher for each type. Java 17 has no exhaustive `switch` over types. |
| The snapshot | A record for each section, unwrapped by Jackson, so the stored names are the same. | Unwrapping the leases too. Jackson buffers all that it unwraps, and there may be two million. A second, flat record for storage would need every field written twice. |
| Supposing that claims have ended | `Overlay`, which holds altered copies of those resources. A change to a copy throws. | An interface with only the getters. `ResourceState`'s index, rule and owner are fields that many files read, so a plan can still reach a live resource's setters. |
| The leader's parts | Each registers its requests and duties with `Parts`. | Registering in their constructors. The order of a sweep would then follow from the order of construction, where nobody would look for it. |
| Feature levels | `Capability` names each behaviour. A leader decides nothing below the last release's level, so its rules for level 1 are gone. | Raising old data straight to the newest level, as before. Nodes of the last release may still run beside it. |

## How we know that nothing changed

`ctc` with deadlines missed 1.752% after the overlays, where the patch had given 1.75%. Forty seeds of the simulation have one fingerprint before and after the leader's parts.
The stored clusters of all three releases open, from their checkpoints and from their logs. The cost in speed was not measured.

## Coverage of the simulation

Counting the records that ledgers applied showed that 1,400 seeds never made a `Resume` or a `Problems`, and made 7 shrinks. `WentBack` was made, but no watcher could see it.
A campaign now fails if any type of record is too rare. The list comes from `Entry` itself, so a new type cannot be forgotten.

## Not done

A move still renumbers a resource. Giving it a stable ID outside the ledger and loans was not begun.
