# An agent of a copied cluster stopped the first one's cell

Status: fixed

Listed by a model's review, and shown by a tester that was a model, on real processes. The cell stayed stopped until all its nodes were restarted.

**Cause.** The copy has the same cluster ID and names. So its agent's memory of another log looked like proof that the cell had been founded anew.

**Fix.** Only their addresses tell the two apart. A caller's word of another generation, or of a later override, now counts only once it is heard again on a connection that this node has dialled. That covers
witnesses, requests, hints and gossip, which now names its sender's log. It also covers a drill that was restored from a backup, whose generation is the same.

**Tests.** `AddressingTest.onlyItsOwnClustersMemoryOfAnotherGenerationIsHeldAgainstACell` and `aRequestFromARestoredCopyOfTheClusterIsDeclinedAndNotHeldAgainstTheCell`, and `StrayMessagesTest.theGossipOfACopyWithTheSameIdIsDropped`.

**Cost.** A cell that really was founded anew stops one round trip later, and only for a witness that it can dial. It serves that witness nothing meanwhile. Gossip's header has one more field, which 0.4.0 skips.
