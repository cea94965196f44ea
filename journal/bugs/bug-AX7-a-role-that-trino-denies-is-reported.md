# AX7. A role that Trino denies is reported as 'Try again'

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

- **Rank:** 3.
- **Promise:** if the credentials work nowhere, "the analyst gets Trino's own answer" (trino.md, T20).
- **Steps:** post with a right password and `X-Trino-Role: system=ROLE{admin}`.
- **Expected:** Trino's "Access Denied: Cannot set role admin". **Got:** "The cluster at fra did not check your credentials. Try again."
- **Repeats:** 2 of 2, one of them by hand. A wrong password gets Trino's own answer.
- **Cause:** Trino gives that denial with HTTP 500, and `AnalystProbes.takes` counts only 4xx as a refusal.
- **Cure to try:** count a 500 with `AccessDeniedException` as a refusal, or pass on its first line.
- **Script:** `trino_sign_in.py role`
