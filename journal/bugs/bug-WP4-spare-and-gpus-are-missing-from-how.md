# WP4. Spare and GPUs are missing from how full a site looks

Status: open

**Found by** a model tester, in a browser, on 0.6.0.

**Steps.** Run a preemptible query on 146 spare cores. Or take all of a site's GPUs.

**Got.** Its tenant has "cores now 0". The site that refuses queries for GPUs is drawn at 23%, in the coolest colour.

**Expected.** A heading that says what it counts, and a site's fullest resource.
