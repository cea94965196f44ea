# When a superseded promise ends

## The problem

A replacement or a resume takes a lease from a holder that may be cut off and still running. Level 2 guessed when that holder had heard.
A renewal of the replacement counted as proof, and a query with no holder's label counted as one that nobody ran. Five patches covered the exceptions:

| patch | for |
| --- | --- |
| `mayBePolled` in the admission | a renewal that is a poll ([NEW85](bugs/bug-NEW85-poll-frees-the-old-room.md)) |
| a time on the line of replacements, until which no request counts | a renewal by a holder that has resumed ([NEW43](bugs/bug-NEW43-old-holder-ends-successor.md)) |
| setting that time also when the resume is refused | [NEW110](bugs/bug-NEW110-resumer-speaks-for-old-holder.md) |
| `hadHolder` | not waiting for a plain submit |
| a rule in the docs never to poll with a renewal | what was left |

Two wrong answers remained: [NEW215](bugs/bug-NEW215-poll-of-a-replacement-that-may-not-wait.md) and [W6](bugs/bug-W6-resume-of-a-plain-submit.md).

## The rule

A superseded promise ends when its holder completes or cancels the query, or when its time runs out. It is `Capability.SUPERSEDED_PROMISES`.
The old rule is in `LevelTwoPromises`, for old logs and for the time of an upgrade.

The rule also made a resume quicker. It used to wait out a holder that had long since stopped. Now that holder's ending, which was passed over, ends the wait.

## Options

All were argued, not measured.

| option | why not |
| --- | --- |
| A renewal that says which admission its caller has seen | A new field for every caller, to say what `complete` on the old ID already says. |
| Only time ends a superseded promise | A shrink would give nothing back for up to a day. |
| A list of every earlier holder of a resumed lease | It needs a bound. Only the last is kept by name, and the others' time must run out. |
| Keeping the room of a lease that its new holder ends while it waits | It needs a kept room with no successor. That ending is passed over instead, and the lease expires, which takes about as long. |
| Taking any name for a replaced query's holder | A process whose resume came too late would free the room on its way out. |
| Taking only the old query's own name | Both clients name each query anew, and the released Python client completes the old one under the new name. |
| A replacement by another process waits, as a resume does | The ledger cannot tell it from the holder's own, for the same reason. A line of replacements stays one holder's. |

An ending with no name still spoke for every holder, since an operator's cancellation must work. [Level 5 keeps the room then too](confirmed-endings.md).

## The cost

A caller that replaces a query and never completes the old ID keeps the old room for the rest of that lease. `replay` was such a caller.
A resume of a plain submit waits up to `lease_s`.

## How it is checked

The simulation's checks had shared the ledger's guess: they too took a renewal for having heard, which is why they never found NEW215.
`JobProcess` now states until when it believes that it may run, and the checks go by that. On seeds that begin at level 2 they find both bugs (`JobsTest`).
Their first 200 seeds at level 3 also found [NEW420](bugs/bug-NEW420-resume-told-to-wait-after-a-rejection.md). The audit had the same guess: [NEW421](bugs/bug-NEW421-audit-guessed-what-holders-heard.md).
No Spin model covers replacements or resumes.
