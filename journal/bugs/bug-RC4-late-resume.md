# RC4. A late copy of a resume took the lease back from the next holder

Status: fixed

Found by a tester that was a model. B's resume was stuck behind a cut, and its client repeated it elsewhere. B ran, and handed over to C. When the cut healed, the first copy made B the holder again, and nobody ran.

**Cause.** The ledger knew a repeat only by the last holder's name.

**Fix.** From `Capability.KNOWN_HOLDERS` on, a lease keeps a digest of each superseded resume's name, and a resume under one of them is only a read.
It keeps 32, since a lease's memory needs a bound. A copy would have to outlast that many handovers.

**What lost.** A number for each holding, which the resume would have to quote. Released clients send none, and a resume may be sent before the query is decided.

**Cost.** A process cannot take a lease back under the name that it lost it with. The manual has always asked for a new name.

**Test.** `SupersededPromisesTest`, in the rows about late resumes.

**Cost in formats.** From level 4, each resumed lease stores up to 32 digests of names.
