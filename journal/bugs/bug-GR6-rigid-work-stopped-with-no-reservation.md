# GR6. Rigid work is stopped though nothing was reserved

Status: fixed

Only rigid preemptible jobs ran, from submitters in other regions. 3 of 379 were stopped 0.3 to 1.4 s after they had started. Found by a tester that was a model.

**Cause.** Not proved. The site may grant the same cores again before it hears that a distant holder has started.

**Proved.** A site took a grant back when a better rank arrived, though the holder may have been told to start. Its claim that it ran then found the cores taken.

**Fix.** A site keeps a grant until the node that answers the holder gives it up. That node knows whether it has said 1, and ignores the site's earlier answers from then on.

**Test.** `RigidWorkTest.aGrantThatItsHolderMayHaveHeardIsNotGivenToABetterRank`, and `NoNeedlessStops` in the simulation.
