# NEW3521. An idle estate refused a small query with whole GPUs

Status: fixed

Two sites had 3 GPUs with 512 GB, and 1 GPU with 32 GB. A query had two inputs of 2 GPUs each, with 32 and 128 GB. It got `no_capacity` however long it waited, and was admitted with its inputs swapped.
A tester that was a model found it. No release had this bug.

**Cause.** Rounding never moved a unit that the flow had placed whole, and its only other try put each input at one site.

**Fix.** If both fail, each unit becomes an unsplittable input of its own, and the search for unsplittable work packs them. Of 1,000 planted placements of two or three inputs, 124 were missed, and now none is.
That search is made for up to 64 units and other inputs. A larger query can still be missed, and its refusal says that it was not proved.

**Test.** `WholeUnitsTest`.
