# FT1. faults starved-leader fails, and loses healthy leases

Status: open

On 0.6.0, `tollgate faults starved-leader` lost 100 of 300 healthy leases, on 12 cores that the host often held back. A renewal had no answer for 5 s. See also [NEW3940](bug-NEW3940-starved-leader-among-busy-machines.md).
