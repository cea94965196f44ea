# AX6. A request ID makes the router retry a wrong password each time

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

- **Rank:** 3. It can lock accounts.
- **Promise:** a password "that only some clusters take is retried every 10 s while in use" (trino.md, T21).
- **Steps:** `fra` takes the password, and `iad` refuses it. Run statements that each have their own `X-Request-Id`, as load balancers add.
- **Expected:** one try at `iad` every 10 s. **Got:** one for each statement.
- **Repeats:** 2 of 2, one of them by hand: 20 tries for 20 statements in 34 s. Without the header, 3 in 30 s.
- **Cause:** `Analyst.digest` covers every header that is not known to be unrelated, and `SignIns` keeps its checks under that.
- **Cure to try:** keep a cluster's refusal of a password under the `Authorization` header and the site alone.
- **Script:** `trino_sign_in.py retries`
