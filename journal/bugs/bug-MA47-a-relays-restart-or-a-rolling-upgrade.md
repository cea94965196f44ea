# MA47. A relay's restart or a rolling upgrade fails running reads

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

A reader's relay that restarts, as in a Kubernetes drain, answers 402 to every query that it had claimed, and the replacement pays again for unread bytes. Until the level is 5, every replacement with credit gets 402.

**Where it was admitted.** `docs/relay.md` (Allowances, During an upgrade), `journal/claimed-allowances.md` (What it costs)

**The code.** Code read. `runtime/relay/src/main/java/dev/tollgate/relay/Claim.java:19,66-72`, `core/admission/src/main/java/dev/tollgate/admission/requests/AllowanceClaims.java:252-253`.

**It takes** an ordinary fault.

**A cure to try.** Have a relay that stops cleanly log its counts, so that its successor can go on from them.
