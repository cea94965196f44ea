-- The first line of each is its name. ? stands for a day from 2 to 7. The short form runs those with a *.

-- * three-site aggregate
SELECT origin, status, count(*) AS shipments, sum(weight_kg) AS kg FROM shipments GROUP BY origin, status ORDER BY 1, 2;

-- pruned filter
SELECT id, carrier, weight_kg FROM shipments WHERE day = ? AND origin = 'iad' AND weight_kg > 995 ORDER BY id;

-- * top ten
SELECT shipment_id, day, celsius FROM readings WHERE day <= ? ORDER BY celsius DESC, shipment_id, seq LIMIT 10;

-- distinct count
SELECT carrier, count(DISTINCT customer_id) AS customers FROM shipments WHERE day >= ? GROUP BY carrier ORDER BY 1;

-- * broadcast join
SELECT c.segment, count(*) AS shipments, max(s.weight_kg) AS heaviest
FROM shipments s JOIN customers c ON s.customer_id = c.id WHERE s.day < ? GROUP BY c.segment ORDER BY 1;

-- * large join
SELECT s.carrier, count(*) AS readings, max(r.celsius) AS hottest
FROM shipments s JOIN readings r ON s.id = r.shipment_id WHERE s.day = ? AND r.day = ? GROUP BY s.carrier ORDER BY 1;

-- outer join of three tables
SELECT c.segment, count(*) AS n, count(r.seq) AS readings
FROM shipments s LEFT JOIN readings r ON s.id = r.shipment_id AND r.day = ? AND r.celsius > 20
JOIN customers c ON s.customer_id = c.id WHERE s.day = ? GROUP BY c.segment ORDER BY 1;

-- anti join
SELECT count(*) AS shipments FROM shipments WHERE day = ?
AND customer_id NOT IN (SELECT id FROM customers WHERE segment = 'retail');

-- scalar subquery
SELECT origin, count(*) AS warm FROM readings
WHERE day = ? AND celsius > (SELECT avg(celsius) FROM readings WHERE day = 1) GROUP BY origin ORDER BY 1;

-- window
SELECT * FROM (
  SELECT carrier, id, weight_kg, row_number() OVER (PARTITION BY carrier ORDER BY weight_kg DESC, id) AS place
  FROM shipments WHERE day = ?) WHERE place <= 2 ORDER BY carrier, place;

-- rollup and union
SELECT origin, day, count(*) AS n FROM shipments WHERE day > ? GROUP BY ROLLUP (origin, day)
UNION ALL SELECT origin, 0, count(*) FROM readings GROUP BY origin ORDER BY 1, 2, 3;

-- * an aggregate that outgrows its reservation
SELECT count(*) AS trips, max(n) AS most FROM (
  SELECT shipment_id, count(*) AS n FROM readings WHERE day <= ? GROUP BY shipment_id);

-- nothing to read
SELECT count(*) AS n, max(id) AS last FROM shipments WHERE day = 99;

-- file names
SELECT regexp_extract(s.file, 'origin=(\\w+)') AS site, count(*) AS n
FROM (SELECT id, _metadata.file_path AS file FROM shipments WHERE day = ?) s
JOIN readings r ON s.id = r.shipment_id AND r.day = ? GROUP BY 1 ORDER BY 1;

-- * write
INSERT OVERWRITE heavy SELECT id, customer_id, weight_kg, carrier FROM shipments WHERE weight_kg > 950 AND day <= ?;

-- * read what was written
SELECT carrier, count(*) AS n, sum(id) AS ids FROM heavy GROUP BY carrier ORDER BY 1;
