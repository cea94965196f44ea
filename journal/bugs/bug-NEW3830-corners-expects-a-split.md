# NEW3830. `testing/spark/run corners` fails with "the scan was not split"

Status: not a bug

The trial took 9 of a site's 12 cores, so that a scan would have to be split over sites. Since 7d646924 a step asks for at most a quarter of the smallest site, as the manual says. That is 3 cores, so the scan fitted beside its data, and rightly stayed.

The trial now leaves one core fewer than the scan asks for. Its check is stricter too. It had counted the sites with cores in any stage, which a scan that moved whole would have passed. It now also counts the sites of the scan's own input.
