# NEW3160. Bytes that a relay sends again are on no bill

Status: open

**Found by** a model, while it built [claims](../claimed-allowances.md). It is the stated cost of [KN44](bug-KN44-honest-retry-gets-402.md), and of the allowance for faults.

A query reads its file, and then asks for it again from the second byte. The relay takes that for a resumed read, and sends up to one allowance again for nothing.
Reads that a fault breaks add up to one allowance and 32 MiB to each link. The reader gains no data by either, but the links carry bytes that no budget sees.

**Cause.** A relay cannot tell how much of what it sent has reached its reader, and an honest retry must not be refused.

**Weighed,** by argument. To bill this in the first claim would more than double every query's bill, for bytes that few send. A second claim at the first fault would do that to every query that meets one.
A claim for just the bytes of each retry would be right for resumed reads, at a commit each. For faults it needs the senders' counts, and a sender has no token.

**Expected failure.** `AllowanceAfterFaultsTest.bytesThatAreSentTwiceFitWhatWasBilled`.
