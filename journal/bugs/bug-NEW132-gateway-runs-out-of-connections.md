# NEW132. Twenty waiting Trino statements held up all others

Status: fixed

**Found by.** A developer that was a model, on the real gateway and Trino, while it tested [J12](bug-J12-flood-crowds-out.md) with a larger flood.

**How it showed.** While 60 threads posted statements that never started, twelve others of twelve got HTTP 500 after 30 s.

**Cause.** By default the gateway has 20 connections to the router, and a statement keeps one while it waits, for its turn or for room. All further posts queued inside the gateway, where the router could not put them in order.
Each also keeps one of the gateway's 200 threads.

**Fix.** The example's `gateway.yaml` allows 2,000 connections and 2,200 threads, which is above the 1,000 that may wait at the router's gate. The router cannot set or read these.

**Test.** `TrinoTrial.postsThatWaitDoNotUseUpTheGateway`, on the real gateway, fails without the fix. CI does not run that trial.

**The first case again.** All twelve got the router's answer.

**Cost.** A gateway that is already set up needs the two lines. Each waiting statement is a thread there.
