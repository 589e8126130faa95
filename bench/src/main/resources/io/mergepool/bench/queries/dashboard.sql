-- Dashboard and analyst queries on the TPC-H tables. Each order leaves no ties.

-- name: expression_sum
SELECT sum(l_extendedprice * (1 - l_discount) + {1..999}), avg(l_tax) FROM lineitem;

-- name: or_filter
SELECT count(*), sum(l_quantity) FROM lineitem WHERE l_shipmode = 'AIR' OR l_extendedprice > {80000..90000} OR l_discount = 0;

-- name: top_descending
SELECT * FROM lineitem WHERE l_suppkey <> {1..999} ORDER BY l_extendedprice DESC, l_orderkey, l_linenumber LIMIT 20;

-- name: latest_orders
SELECT * FROM orders WHERE o_totalprice > {1000..9000} ORDER BY o_orderkey DESC LIMIT 50;

-- name: monthly_revenue
SELECT CAST(date_trunc('month', l_shipdate) AS DATE) AS ship_month, count(*), sum(l_extendedprice) FROM lineitem
WHERE l_extendedprice > {1000..2000} GROUP BY 1 ORDER BY 1;

-- name: conditional_counts
SELECT l_shipmode, count(*) FILTER (WHERE l_returnflag = 'R'), sum(CASE WHEN l_extendedprice > {40000..50000} THEN l_quantity ELSE 0 END)
FROM lineitem GROUP BY l_shipmode ORDER BY l_shipmode;

-- name: distinct_parts
SELECT count(DISTINCT l_partkey) FROM lineitem WHERE l_extendedprice > {1000..2000};

-- name: distinct_customers_by_priority
SELECT o_orderpriority, count(DISTINCT o_custkey), count(*) FROM orders WHERE o_totalprice > {1000..9000} GROUP BY 1 ORDER BY 1;

-- name: top_parts
SELECT l_partkey, sum(l_extendedprice) AS revenue FROM lineitem WHERE l_extendedprice > {1000..2000}
GROUP BY l_partkey ORDER BY revenue DESC, l_partkey LIMIT 10;

-- name: top_comments
SELECT l_comment, count(*) AS line_count FROM lineitem WHERE l_extendedprice > {50000..51000}
GROUP BY l_comment ORDER BY line_count DESC, l_comment LIMIT 10;

-- name: text_search
SELECT count(*) FROM lineitem WHERE l_comment LIKE '%{special|pending|unusual|express}%' AND l_suppkey <> {1..999};

-- name: price_percentiles
SELECT l_shipmode, median(CAST(l_extendedprice AS DOUBLE)), percentile_cont(0.95) WITHIN GROUP (ORDER BY CAST(l_quantity AS DOUBLE))
FROM lineitem WHERE l_extendedprice > {1000..2000} GROUP BY l_shipmode ORDER BY l_shipmode;

-- name: delivery_delay
SELECT l_shipinstruct, avg(l_receiptdate - l_shipdate), stddev_samp(l_extendedprice), max(l_receiptdate) FROM lineitem
WHERE l_extendedprice > {1000..2000} GROUP BY 1 ORDER BY 1;

-- name: price_histogram
SELECT floor(l_extendedprice / {5000..6000}) AS bucket, count(*) FROM lineitem GROUP BY 1 ORDER BY 1;

-- name: status_rollup
SELECT l_returnflag, l_shipmode, sum(l_quantity) FROM lineitem WHERE l_extendedprice > {1000..2000}
GROUP BY ROLLUP (l_returnflag, l_shipmode) ORDER BY 1, 2;

-- name: fact_join
SELECT o_orderpriority, sum(l_extendedprice + {1..999}), count(*) FROM lineitem JOIN orders ON l_orderkey = o_orderkey GROUP BY 1 ORDER BY 1;

-- name: star_join
SELECT p_mfgr, n_name, sum(l_extendedprice) FROM lineitem JOIN part ON l_partkey = p_partkey JOIN supplier ON l_suppkey = s_suppkey
  JOIN nation ON s_nationkey = n_nationkey WHERE p_size <> {1..50} GROUP BY 1, 2 ORDER BY 1, 2;

-- name: running_total
SELECT o_orderdate, sum(sum(o_totalprice)) OVER (ORDER BY o_orderdate), avg(count(*)) OVER (ORDER BY o_orderdate ROWS 6 PRECEDING)
FROM orders WHERE o_totalprice > {1000..9000} GROUP BY o_orderdate ORDER BY o_orderdate;

-- name: largest_order_per_customer
SELECT count(*), sum(o_totalprice) FROM (SELECT o_totalprice, row_number() OVER (PARTITION BY o_custkey ORDER BY o_totalprice DESC) AS price_rank
  FROM orders WHERE o_totalprice > {1000..9000}) AS ranked WHERE price_rank = 1;

-- name: days_between_orders
SELECT avg(o_orderdate - previous_date) FROM (SELECT o_orderdate, lag(o_orderdate) OVER (PARTITION BY o_custkey ORDER BY o_orderdate) AS previous_date
  FROM orders WHERE o_totalprice > {1000..9000}) AS successive;

-- name: deep_page
SELECT o_orderkey, o_totalprice FROM orders ORDER BY o_totalprice, o_orderkey LIMIT 10 OFFSET {500000..600000};

-- name: lapsed_customers
SELECT count(*) FROM (SELECT o_custkey FROM orders WHERE o_orderdate < DATE '1995-0{1..9}-{10..28}'
  EXCEPT SELECT o_custkey FROM orders WHERE o_orderdate > DATE '1997-0{1..9}-{10..28}') AS lapsed;
