# KJ6. A refused Job is billed every minute until the budget is gone

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

- **Promise.** KU8: a `Refused` Job "is tried again … every 10 minutes". And a wrong refusal of the tenant's other Jobs.
- **Steps** (`billed_twice.py refused`). The tenant has `max_run_s: 60`, as in tenants.md, and $35 a day. Create a Job with a grace of 60 s and a transfer of $10. After 135 s, create a sound Job of $10.
- **Expected:** the first costs nothing, and the second runs. **Got:** one `Refused` event, three bills of $10 with no pod, and the sound Job waits as `over_budget`.
- **Repeats.** 2 of 2. The control holds.
- **Cause.** `JobKeeper.hear` checks `cannotStart` only after the admission, and retries after `AFTER_FAULT`. `resume` does the same when Kubernetes refuses the write, as another admission policy may (read, not run).
- **Cure.** Compare the grace with `max_run_s` before asking, and try the resume with `dryRun` first.

**Since 0.7.0** its script holds. By reading, a Job whose resume Kubernetes refuses is still billed each minute, and no test shows that yet.
