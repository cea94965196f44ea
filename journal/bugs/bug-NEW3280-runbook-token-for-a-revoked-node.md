# NEW3280. The runbook's script sent the operator's token to a revoked node

Status: fixed

Found by a model, reading [KV10](bug-KV10-token-for-a-revoked-node.md)'s fix, of which it is the rest.

**Cause.** `roll` calls each node with `curl`, which reads no `revoked.json`. Whoever had a node's revoked key, and answered at its address, got the token.

**Fix.** If the kit has that list, `api` first fetches the node's certificate, and checks it against the authority and the list. It then pins that key in `curl`, so the node cannot show another for the real request.

**Not chosen.** Pinning the key that the kit holds is shorter, but a renewal makes a new key, and the old one stays good until the files are copied. The commands read the list, but none sends a bare quote to one node's own cell.

**Test.** `RunbookRevocationsTest`, whose three refusals failed without the fix.
