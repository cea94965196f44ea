# RD7. A move with a stale version got 400, and not 409

Status: fixed

A model tester found it in a recorded load. It is [NEW3850](bug-NEW3850-stale-move-gets-400.md), which has the cause, the fix and the test.
