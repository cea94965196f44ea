package dev.tollgate.sparktrial;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/** The statements that {@link FarOverload} sends, and when. */
enum OverloadMix {
    /** Dashboards of one scan, and ETL that joins two large tables. Each kind comes at a nearly even rate. */
    STEADY {
        @Override
        String draw(Kind kind, Random random) {
            if (kind == Kind.ETL) {
                return "SELECT /*+ MERGE(orders) */ o_orderdate, sum(l_extendedprice * (1 - l_discount)) AS revenue,"
                        + " max(o_custkey) AS customer FROM lineitem JOIN orders ON l_orderkey = o_orderkey"
                        + " WHERE l_quantity > " + random.nextInt(10, 16) + " GROUP BY 1";
            }
            return random.nextBoolean()
                    ? "SELECT sum(l_extendedprice * l_discount) FROM lineitem WHERE l_quantity < 24"
                            + " AND year(l_shipdate) = " + random.nextInt(1993, 1998)
                    : "SELECT o_orderpriority, count(*) FROM orders WHERE o_totalprice > " + random.nextInt(1000, 9000)
                            + " GROUP BY 1";
        }

        @Override
        double gap(Random random) {
            return random.nextDouble(0.5, 1.5);
        }
    },

    /** Dashboards of uneven sizes and popularity, some with a small table or a subquery, and ETL that computes. All come in bursts. */
    BURSTY {
        @Override
        String draw(Kind kind, Random random) {
            if (kind == Kind.ETL) {
                return "SELECT l_shipmode, sum(crc32(sha2(sha2(concat(l_comment, '" + random.nextInt(10, 14)
                        + "'), 256), 256))) AS total FROM lineitem GROUP BY 1";
            }
            int year = random.nextInt(1993, 1998);
            double which = random.nextDouble();
            if (which < 0.55) {
                return "SELECT l_returnflag, l_linestatus, sum(l_quantity), count(*) FROM lineitem"
                        + " WHERE year(l_shipdate) = " + year + " GROUP BY 1, 2 ORDER BY 1, 2";
            }
            if (which < 0.75) {
                return "SELECT max(o_totalprice) FROM orders WHERE site = 'sin' AND year(o_orderdate) = " + year;
            }
            return which < 0.9
                    ? "SELECT c_mktsegment, count(*) FROM orders JOIN customer ON o_custkey = c_custkey"
                            + " WHERE c_nationkey = " + year % 25 + " GROUP BY 1"
                    : "SELECT count(*) FROM orders WHERE o_totalprice >"
                            + " (SELECT avg(o_totalprice) FROM orders WHERE year(o_orderdate) = " + year + ")";
        }

        @Override
        double gap(Random random) {
            return random.nextExponential() * (random.nextInt(5) == 0 ? 4 : 0.25);
        }
    };

    enum Kind {
        DASHBOARDS(3, 15, 5, 10),
        ETL(0.4, 60, 1, 40);

        final double perS;
        final int dueS;
        final int value;
        final int maxWaitS;

        Kind(double perS, int dueS, int value, int maxWaitS) {
            this.perS = Double.parseDouble(FarTrial.option(name() + "_PER_S", perS));
            this.dueS = dueS;
            this.value = value;
            this.maxWaitS = maxWaitS;
        }
    }

    record Arrival(double atS, Kind kind, String query) {}

    /** An ETL's output is small, since plain Spark writes from any site for nothing. */
    abstract String draw(Kind kind, Random random);

    /** Between two arrivals of a kind. Its mean is 1. */
    abstract double gap(Random random);

    List<Arrival> arrivals(long seed, double seconds) {
        Random random = new Random(seed);
        List<Arrival> arrivals = new ArrayList<>();
        for (Kind kind : Kind.values()) {
            for (double atS = random.nextDouble() / kind.perS; atS < seconds; atS += gap(random) / kind.perS) {
                arrivals.add(new Arrival(atS, kind, draw(kind, random)));
            }
        }
        arrivals.sort(Comparator.comparingDouble(Arrival::atS));
        return arrivals;
    }
}
