# FT2. faults flood fails, and loses healthy leases

Status: open

On 0.6.0, `tollgate faults flood` lost 100 of 300 healthy leases, on 12 cores that the host often held back. The leader's rehearsal shared its one core throughout.
