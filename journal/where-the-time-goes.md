# Where the time goes at 300 sites

## The question for real machines

The stand-in leaves out Raft, HTTP, TLS, collectors and compilers, and the last run on real machines did not measure the phases of a wait.
With all of those in, at 100,000 decisions a second: where does a query's wait go, what do the machines do meanwhile, and why are the last ones last?
One machine cannot say, since the estate has 420 processes and keeps about 350 cores busy.
