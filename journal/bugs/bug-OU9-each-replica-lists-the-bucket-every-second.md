# OU9. Each replica lists the bucket every second

Status: open

**Found by** a model, which read the code of 0.6.0 against what its libraries and stores document.

**Rank 3. Confirmed** in the code. The price is from memory.

- **The code.** `Archiver.lookForMark` asks for `closed` each second. It is normally missing, and `S3Store.head` follows each miss with a listing (139-142). `journal/grace.md` counts one listing a minute, and "What it costs" counts no requests.
- **Outside.** Amazon prices a listing like a put, at about $0.005 for 1,000.
- **Consequence.** An idle cell of three makes about 300,000 listings a day, or $45 a month. That is more than storing the manual's 1.2 TB.
- **Cure.** Use a GET, whose error tells `NoSuchKey` from `NoSuchBucket`.
