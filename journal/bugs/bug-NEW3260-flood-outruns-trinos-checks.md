# NEW3260. A flood that outruns Trino's checks crowds out its own address

Status: open

Posts with bad credentials come from a real user's own address, under her name or ever new ones, faster than Trino can refuse them. Her first try then fails after 10 s, and so can every try to start a transaction.
None of them is admitted or billed. Her second try goes first, and other addresses are not held up.

**Found by** the model that fixed [J12](bug-J12-flood-crowds-out.md), by reading its own change. It was part of [NEW2381](bug-NEW2381-credentials-that-cannot-be-tried.md).

**Cause.** Checks take turns, by the sender's name and address. Until Trino has answered, nothing else tells her post from the flood's.

**What was weighed.** More checks at once would only move the line into Trino and its directory. To shut out an address that fails often would shut her out too.

**Expected failure.** `SignInsTest.aFloodThatOutrunsTrinosChecksDoesNotHoldUpItsOwnAddress`.
